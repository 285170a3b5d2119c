package io.relaymem.engine;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares searches with the reference where the passes exclude most slots, and where they exclude few, amid forgets. */
final class SearchGeometryTest {
    private static final int ID_COUNT = 600;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest(name = "dimension {0}, {1} clusters, spread {2}")
    @CsvSource({
        "64, 32, 0.5",
        "64, 1, 1000",
        "64, 1, 0.01",
        "64, 1, 0.0001",
        "64, 8, 0.01",
        "128, 1, 1000",
        "129, 4, 0.3",
        "384, 1, 1000",
        "1600, 8, 0.5",
        "3, 2, 0.1"
    })
    void matchesReferenceWhileNamespaceGrowsAndShrinks(int dimension, int clusterCount, double spread) {
        EngineOptions options = EngineDriver.createOptions(dimension);
        ReferenceEngine reference = new ReferenceEngine(options);
        try (EngineDriver driver = new EngineDriver(options)) {
            for (int step = 0; step < 4 * ID_COUNT; step++) {
                String id = "m" + random.nextInt(ID_COUNT);
                Operation operation = random.nextInt(10) < (step < 2 * ID_COUNT ? 1 : 9)
                        ? Requests.createForget(id)
                        : Requests.createRemember(id, "", nextVector(dimension, clusterCount, spread));
                WriteRequest write = Requests.createWrite("n", "r" + step, operation);
                reference.applyWrite(EngineDriver.EPOCH, driver.getNextIndex(), driver.nowMs, write);
                driver.applyWrite(write);
                if (step % 20 == 0) {
                    RecallRequest search = Requests.createSearch(
                            "n", nextVector(dimension, clusterCount, spread), random.nextInt(1, 30));
                    ReferenceRecalls.checkResult(reference.copyNamespaces(), search, driver.recall(search));
                }
            }
        }
    }

    /** Such a namespace gets its vector index only after many more than 32 memories. */
    @Test
    void matchesReferenceWhenFewMemoriesHaveALongVector() {
        EngineOptions options = EngineDriver.createOptions(1536);
        ReferenceEngine reference = new ReferenceEngine(options);
        try (EngineDriver driver = new EngineDriver(options)) {
            for (int id = 0; id < ID_COUNT; id++) {
                float[] vector = id % 40 == 0 ? nextVector(1536, 2, 0.5) : null;
                WriteRequest write = Requests.createWrite("n", "r" + id, Requests.createRemember("m" + id, "", vector));
                reference.applyWrite(EngineDriver.EPOCH, driver.getNextIndex(), driver.nowMs, write);
                driver.applyWrite(write);
                if (id % 20 == 0) {
                    RecallRequest search = Requests.createSearch("n", nextVector(1536, 2, 0.5), 20);
                    ReferenceRecalls.checkResult(reference.copyNamespaces(), search, driver.recall(search));
                }
            }
        }
    }

    private float[] nextVector(int dimension, int clusterCount, double spread) {
        SplittableRandom center = new SplittableRandom(random.nextInt(clusterCount));
        float[] vector = new float[dimension];
        for (int i = 0; i < dimension; i++) {
            vector[i] = (float) random.nextGaussian(center.nextGaussian(), spread);
        }
        return vector;
    }
}
