package io.relaymem.engine;

import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.HashSlots;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.filter.Filter;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.Settings;
import io.relaymem.engine.store.EngineState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The bounds of work and memory. */
final class ResourceLimitTest {
    @AutoClose
    private final EngineDriver driver = new EngineDriver(EngineDriver.createOptions(2));

    private final List<ApplyResult> results = new ArrayList<>();

    @Test
    void finiteRetentionFreesSpaceForTheNextWrite() {
        try (RequestIdDriver ids = new RequestIdDriver(EngineOptions.of(2, 16_000))) {
            byte[] change = Settings.decode(Buffers.wrap(ids.log.engine.encodeSettings()))
                    .encodeChange(16_000L, RequestIdDriver.DAY_MS);
            ids.log.engine.applySettings(ids.log.getNextIndex(), ByteBuffer.wrap(change), 0, change.length);
            IntStream.range(0, 2_000).forEach(number -> ids.applyForget("r" + number));
            ids.log.nowMs += 3 * RequestIdDriver.DAY_MS;
            assertThat(ids.applyWrite("new", createRemember("m", "x".repeat(1_000), null)))
                    .isEqualTo(WriteStatus.OK);
        }
    }

    @Test
    void finiteRetentionFreesSpaceInOtherPartitions() {
        try (RequestIdDriver ids = new RequestIdDriver(EngineOptions.of(2, 16_000))) {
            byte[] change = Settings.decode(Buffers.wrap(ids.log.engine.encodeSettings()))
                    .encodeChange(16_000L, RequestIdDriver.DAY_MS);
            ids.log.engine.applySettings(ids.log.getNextIndex(), ByteBuffer.wrap(change), 0, change.length);
            IntStream.range(0, 2_000).forEach(number -> ids.applyForget("r" + number));
            assertThat(EngineState.computePartition(toBytes("other")))
                    .isNotEqualTo(EngineState.computePartition(toBytes("n")));
            Operation remember = createRemember("m", "x".repeat(10_000), null);
            assertThat(ids.log
                            .applyWrite(Requests.createWrite("other", "early", remember))
                            .status())
                    .isEqualTo(WriteStatus.MEMORY_FULL.getCode());

            ids.log.nowMs += 3 * RequestIdDriver.DAY_MS;

            assertThat(ids.log
                            .applyWrite(Requests.createWrite("other", "late", remember))
                            .status())
                    .isEqualTo(WriteStatus.OK.getCode());
        }
    }

    @Test
    void expiryThatOvertakesAWaitingWriteDoesNotHideItsMemory() {
        String neighbor = findNeighbor();
        IntStream.range(0, 500)
                .forEach(number -> driver.applyOperations("large", createRemember("m" + number, "tea", null, "t")));
        submitWrite("large", new Operation.ForgetMatching(Filter.ALL.withAllTags(Requests.toTags("t"))));
        submitWrite(
                "large",
                new Operation.Remember(toBytes("m"), toBytes("tea"), List.of(), null, null, 1, Operation.ANY_VERSION));
        driver.engine.submitExpiry(driver.engine.getSubmittedIndex() + 1, driver.nowMs + 10, new int[] {
            HashSlots.computeSlot(toBytes(neighbor))
        });
        for (driver.engine.pollEntries(); driver.engine.getPendingBytes() > 0; driver.engine.pollEntries()) {
            driver.engine.runApplyStep(0, 1_000);
        }

        assertThat(driver.recall(new RecallRequest.ListNamespaces(new byte[0], 10, null, 0)).namespaces)
                .containsExactly("large");
    }

    @Test
    void otherSlotOvertakesAWriteThatWaitsForAForgetByFilter() {
        String neighbor = findNeighbor();
        IntStream.range(0, 5_000)
                .forEach(number -> driver.applyOperations("large", createRemember("m" + number, "tea", null, "t")));
        submitWrite("large", new Operation.ForgetMatching(Filter.ALL.withAllTags(Requests.toTags("t"))));
        submitWrite("large", Requests.createForget("m0"));
        submitWrite(neighbor, createRemember("m", "tea", null));
        while (results.size() < 3) {
            driver.engine.runApplyStep(0, 1_000);
            driver.engine.pollEntries();
        }
        assertThat(results.getFirst().index()).isEqualTo(driver.engine.getSubmittedIndex());
    }

    @Test
    void listSkipsExpiredMemoriesWithoutVisitingThem() {
        driver.applyOperations("n", createRemember("kept", "tea", null));
        for (int i = 0; i < 100_000; i++) {
            driver.applyOperations(
                    "n",
                    new Operation.Remember(
                            toBytes("m" + i), toBytes("tea"), List.of(), null, null, 1, Operation.ANY_VERSION));
        }
        driver.nowMs += 60_000;
        driver.expireDueSlots();
        AtomicInteger stepCount = new AtomicInteger();
        driver.engine.recall(Requests.createList("n", 10, null), new RecallResult() {
            @Override
            public void checkDeadline() {
                stepCount.incrementAndGet();
            }
        });
        assertThat(stepCount).hasValueLessThan(5);
    }

    /** Returns a namespace in the partition of the namespace {@code large}. */
    private static String findNeighbor() {
        return IntStream.range(0, 1_000)
                .mapToObj(number -> "n" + number)
                .filter(name ->
                        EngineState.computePartition(toBytes(name)) == EngineState.computePartition(toBytes("large")))
                .findFirst()
                .orElseThrow();
    }

    private void submitWrite(String namespace, Operation... operations) {
        long index = driver.engine.getSubmittedIndex() + 1;
        byte[] command = WriteCodec.encode(Requests.createWrite(namespace, "r" + index, operations));
        driver.engine.submitWrite(
                EngineDriver.EPOCH, index, driver.nowMs, ByteBuffer.wrap(command), 0, command.length, results::add);
    }
}
