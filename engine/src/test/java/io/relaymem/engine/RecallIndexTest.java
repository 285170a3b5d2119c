package io.relaymem.engine;

import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.filter.Filter;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A recall that overlaps an entry returns exactly the state at the index that it reports. */
final class RecallIndexTest {
    private static final int PERMANENT_COUNT = 200;

    @AutoClose
    private final EngineDriver driver = new EngineDriver(EngineDriver.createOptions(2));

    private final MemoryEngine engine = driver.engine;

    @ParameterizedTest(name = "tag {0}")
    @CsvSource({"absent, 200", "t0, 100", "common, 0"})
    void expiryByAnUnfinishedForgetIsNotVisibleAtAnEarlierIndex(String tag, int expectedCount) {
        driver.applyOperations(
                "n",
                IntStream.range(0, PERMANENT_COUNT)
                        .mapToObj(id -> Requests.createRemember("m" + id, "text", null, "t" + id % 2, "common"))
                        .toArray(Operation[]::new));
        rememberWithTtl(1);
        driver.nowMs++;
        submitWrite(3, new Operation.ForgetMatching(Filter.ALL.withAllTags(Requests.toTags(tag))));

        for (engine.pollEntries(); engine.getPendingBytes() > 0; engine.pollEntries()) {
            engine.runApplyStep(0, 4_000);
            RecallResult result = new RecallResult();
            if (result.tryRecall(engine, Requests.createList("n", 1_000, null))) {
                assertThat(result.memories.size()).isEqualTo(result.index == 2 ? PERMANENT_COUNT + 1 : expectedCount);
            }
        }

        assertThat(driver.listAll("n", 1_000)).hasSize(expectedCount);
    }

    /** A concurrent recall can read the older published index and then an empty queue, so indexes could decrease. */
    @Test
    void indexDoesNotAdvanceOverUnpublishedEntries() {
        submitWrite(1, Requests.createForget("a"));
        engine.applyPendingEntries();
        byte[] command = WriteCodec.encode(Requests.createWrite("other", "r", Requests.createForget("a")));
        engine.submitWrite(EngineDriver.EPOCH, 2, driver.nowMs, ByteBuffer.wrap(command), 0, command.length, null);
        submitWrite(3, Requests.createForget("a"));

        assertThat(driver.recall(Requests.createGet("n", "a")).index).isEqualTo(1);
    }

    @Test
    void expiryTimeHasTheWallOffsetOfItsIndex() {
        rememberWithTtl(1_000);
        AtomicBoolean isDone = new AtomicBoolean();
        CompletableFuture<?> submitter = CompletableFuture.runAsync(() -> {
            for (long index = 2; !isDone.get(); index++) {
                engine.applyWallOffset(index, driver.nowMs, index - 1);
                LockSupport.parkNanos(1);
            }
        });

        try {
            for (int count = 0; count < 200_000; count++) {
                RecallResult result = driver.recall(Requests.createGet("n", "expiring"));
                assertThat(result.memories.getFirst().expiresAtMs()).isEqualTo(driver.nowMs + 1_000 + result.index - 1);
            }
        } finally {
            isDone.set(true);
            submitter.join();
        }
    }

    private void rememberWithTtl(long ttlMs) {
        driver.applyOperations(
                "n",
                new Operation.Remember(
                        toBytes("expiring"),
                        toBytes("text"),
                        Requests.toTags(),
                        null,
                        null,
                        ttlMs,
                        Operation.ANY_VERSION));
    }

    private void submitWrite(long index, Operation operation) {
        byte[] command = WriteCodec.encode(Requests.createWrite("n", "r" + index, operation));
        engine.submitWrite(EngineDriver.EPOCH, index, driver.nowMs, ByteBuffer.wrap(command), 0, command.length, null);
    }
}
