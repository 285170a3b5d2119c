package io.relaymem.engine;

import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.RoundedVectors.roundVector;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.vector.VectorType;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.Settings;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Tests float16 and int8 vectors. {@link PinnedScanTest} interleaves their searches with writes. */
final class VectorTypeTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void float16HoldsTheNearestHalfPrecisionValues() {
        float[] vector = drawVector(100, 1);
        float[] rounded = roundVector(VectorType.FLOAT16, vector);
        for (int i = 0; i < vector.length; i++) {
            assertThat(rounded[i]).isEqualTo(Float.float16ToFloat(Float.floatToFloat16(vector[i])));
        }
    }

    @Test
    void largeInt8ComponentCostsOnlyItsOwnBlockItsPrecision() {
        float[] vector = drawVector(130, 1);
        vector[3] = 100;
        float[] rounded = roundVector(VectorType.INT8, vector);
        for (int i = 0; i < vector.length; i++) {
            assertThat(rounded[i]).isCloseTo(vector[i], within((i < 64 ? 100 : 1) / 254f));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"FLOAT16", "INT8"})
    void roundingIsIdempotentAndKeepsTheDirectionAtEveryMagnitude(VectorType type) {
        for (int exponent = -120; exponent <= 127; exponent++) {
            float[] vector = drawVector(70, Math.scalb(1f, exponent));
            vector[0] = Math.scalb(Math.nextDown(2f), exponent);
            float[] rounded = roundVector(type, vector);

            assertThat(rounded).containsExactly(vector, within(vector[0] / 250));
            assertThat(roundVector(type, rounded))
                    .containsExactly(rounded, within(type == VectorType.INT8 ? 0 : vector[0] / 1e7f));
        }
        assertThat(roundVector(type, new float[] {0, Float.MIN_VALUE})).containsExactly(0, Float.MIN_VALUE);
    }

    @Test
    void int8KeepsSubnormalVectorsWithinOneCodeAndRoundsThemOnce() {
        for (float magnitude = Float.MIN_VALUE; magnitude < 1.4e-36f; magnitude = Math.nextUp(magnitude * 1.01f)) {
            float[] vector = {magnitude, -magnitude / 3};
            float[] rounded = roundVector(VectorType.INT8, vector);

            for (int i = 0; i < vector.length; i++) {
                assertThat((double) rounded[i]).isCloseTo(vector[i], within(magnitude / 127.0));
            }
            assertThat(roundVector(VectorType.INT8, rounded)).containsExactly(rounded);
        }
    }

    @ParameterizedTest(name = "{0}, dimension {1}, {2} ids")
    @CsvSource({
        "INT8, 1, 100",
        "INT8, 65, 3000",
        "INT8, 1537, 200",
        "FLOAT16, 3, 500",
        "FLOAT16, 384, 300",
        ", 33, 400",
        ", 133, 400"
    })
    void matchesReferenceEngineAcrossRestores(VectorType fixedType, int dimension, int idCount) {
        EngineOptions options = EngineDriver.createOptions(dimension);
        ReferenceEngine reference = new ReferenceEngine(options);
        RequestGenerator generator = new RequestGenerator(random, dimension, 2, idCount);
        try (EngineDriver driver = new EngineDriver(options)) {
            SnapshotCopy snapshot = null;
            for (int step = 1; step <= 300; step++) {
                VectorType type = fixedType == null ? VectorType.fromOrdinal(random.nextInt(3)) : fixedType;
                WriteRequest write = generator.nextWrite(reference.copyNamespaces());
                driver.nowMs += 5;
                reference.applyWrite(1, driver.getNextIndex(), driver.nowMs, RoundedVectors.roundWrite(type, write));
                driver.applyCommand(WriteCodec.encode(write, type));
                if (step % 60 == 0) {
                    snapshot = new SnapshotCopy(driver.engine, snapshot).readAll();
                    snapshot.restoreInto(driver.engine, 50_000);
                }
                RecallRequest recall = generator.nextRecall();
                ReferenceRecalls.checkResult(reference.copyNamespaces(), recall, driver.recall(recall));
            }
        }
    }

    /** The bounds of the first pass must hold for subnormal float16 values, and for norms beyond float32's range. */
    @ParameterizedTest
    @EnumSource(names = {"FLOAT16", "INT8"})
    void searchIsExactForNearDuplicatesOfEveryMagnitude(VectorType type) {
        int dimension = 200;
        EngineOptions options = EngineDriver.createOptions(dimension);
        ReferenceEngine reference = new ReferenceEngine(options);
        try (EngineDriver driver = new EngineDriver(options)) {
            for (int i = 0; i < 500; i++) {
                float magnitude = Math.scalb(1f, i % 2 == 0 ? -6 : random.nextInt(-135, 128));
                float[] vector = drawVector(dimension, magnitude / 200);
                vector[0] = magnitude;
                WriteRequest write = Requests.createWrite("n", "r" + i, createRemember("m" + i, "", vector));
                reference.applyWrite(1, driver.getNextIndex(), driver.nowMs, RoundedVectors.roundWrite(type, write));
                driver.applyCommand(WriteCodec.encode(write, type));
            }
            for (int i = 0; i < 50; i++) {
                RecallRequest search = Requests.createSearch("n", drawVector(dimension, 1), 10);
                ReferenceRecalls.checkResult(reference.copyNamespaces(), search, driver.recall(search));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"FLOAT16, 2500", "INT8, 1500"})
    void memoryHasNoSecondCopyOfItsVector(VectorType type, int maxBytes) {
        try (EngineDriver driver = new EngineDriver(EngineDriver.createOptions(1024))) {
            for (int i = 0; i < 2_000; i++) {
                byte[] command = WriteCodec.encode(
                        Requests.createWrite(
                                "n", "r" + i, createRemember("m" + i, "x".repeat(220), drawVector(1024, 1))),
                        type);
                assertThat(command.length).isLessThan(maxBytes);
                driver.applyCommand(command);
            }

            assertThat(driver.engine.getStatistics().offHeapBytes() / 2_000).isLessThan(maxBytes + 100);
        }
    }

    @Test
    void retryWithAnotherTypeIsARepeat() {
        WriteRequest write = Requests.createWrite("n", "r", createRemember("m", "", drawVector(4, 1)));
        try (EngineDriver driver = new EngineDriver(EngineDriver.createOptions(4))) {
            ApplyResult first = driver.applyWrite(write);

            assertThat(driver.applyCommand(WriteCodec.encode(write, VectorType.INT8)))
                    .isEqualTo(first);
        }
    }

    @Test
    void settingNeedsVersion2AndSurvivesOtherChanges() {
        Settings proposed =
                EngineDriver.createOptions(4).withVectorType(VectorType.INT8).toSettings();
        assertThat(proposed.getWriteVectorType()).isEqualTo(VectorType.FLOAT32);
        assertThat(proposed.encode())
                .isEqualTo(EngineDriver.createOptions(4).toSettings().encode());

        Settings settings =
                proposed.applyEntry(Buffers.wrap(proposed.withClusterVersion(2).encode()), true);
        // This change is from a node that has applied nothing.
        settings = settings.applyEntry(Buffers.wrap(proposed.encodeChange(5L, null)), false);
        settings = settings.applyEntry(Buffers.wrap(settings.encodeChange(6L, null)), false);
        assertThat(settings.getWriteVectorType()).isEqualTo(VectorType.INT8);

        settings =
                settings.applyEntry(Buffers.wrap(settings.encodeChange(null, null, VectorType.FLOAT16, null)), false);
        assertThat(settings.getWriteVectorType()).isEqualTo(VectorType.FLOAT16);
        assertThat(settings.maxMemoryBytes()).isEqualTo(6);
    }

    private float[] drawVector(int dimension, float maxMagnitude) {
        float[] vector = new float[dimension];
        for (int i = 0; i < dimension; i++) {
            vector[i] = random.nextFloat(-1, 1) * maxMagnitude;
        }
        return vector;
    }
}
