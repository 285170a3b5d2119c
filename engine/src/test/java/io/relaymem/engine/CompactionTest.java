package io.relaymem.engine;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Replaces small memories by large ones, which fit the gaps only if the records between them move. */
final class CompactionTest {
    private static final int NAMESPACE_COUNT = 100;
    private static final int SMALL_MEMORY_COUNT = 100 * NAMESPACE_COUNT;
    private static final EngineOptions OPTIONS = EngineDriver.createOptions(4);

    private final ReferenceEngine reference = new ReferenceEngine(OPTIONS);
    private final SplittableRandom random = new SplittableRandom(1);
    private final RequestGenerator generator = new RequestGenerator(random, 4, NAMESPACE_COUNT, 100);

    @AutoClose
    private final EngineDriver driver = new EngineDriver(OPTIONS);

    @Test
    void indexesAndOpenSnapshotStayValidWhileRecordsMove() {
        for (int number = 0; number < SMALL_MEMORY_COUNT; number++) {
            applyWrite("n" + number % NAMESPACE_COUNT, createRemember("m" + number / NAMESPACE_COUNT, 200));
        }
        for (int count = 0; count < SMALL_MEMORY_COUNT; count++) {
            applyWrite(generator.nextNamespace(), Requests.createForget("m" + random.nextInt(100)));
        }
        Map<String, Map<String, StoredMemory>> capturedNamespaces = reference.copyNamespaces();
        SnapshotCopy snapshot = new SnapshotCopy(driver.engine, null);
        while (snapshot.getWrittenBytes() < 1_000) {
            snapshot.readChunk(500);
        }
        for (int number = 0; number < 1_000; number++) {
            applyWrite("n" + number % 3, createRemember("m" + number, 4_000));
        }

        driver.nowMs += 100;
        reference.applyExpiry(driver.nowMs, reference.findDueSlots(driver.nowMs));
        driver.expireDueSlots();
        driver.freeAllGarbage();
        driver.checkNamespaces(reference.copyNamespaces());
        for (int count = 0; count < 1_000; count++) {
            RecallRequest request = generator.nextRecall();
            ReferenceRecalls.checkResult(reference.copyNamespaces(), request, driver.recall(request));
        }
        snapshot.readAll().restoreInto(driver.engine, 10_000);
        driver.checkNamespaces(capturedNamespaces);
    }

    private Operation createRemember(String id, int textLength) {
        return new Operation.Remember(
                Requests.toBytes(id),
                new byte[textLength],
                List.of(),
                generator.nextVector(),
                null,
                random.nextInt(1, 1_000),
                Operation.ANY_VERSION);
    }

    private void applyWrite(String namespace, Operation operation) {
        WriteRequest write = Requests.createWrite(namespace, "r" + driver.getNextIndex(), operation);
        reference.applyWrite(EngineDriver.EPOCH, driver.getNextIndex(), driver.nowMs, write);
        driver.applyWrite(write);
    }
}
