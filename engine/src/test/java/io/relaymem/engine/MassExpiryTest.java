package io.relaymem.engine;

import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.toBytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.engine.compat.CommandRules;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.NamespaceTable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One entry expires any number of memories, and freeing them afterwards is invisible. */
final class MassExpiryTest {
    private static final int MEMORY_COUNT = 30_000;
    private static final int TTL_MS = 100_000;
    private static final String TEXT = "a text that expires";
    private static final EngineOptions OPTIONS = EngineDriver.createOptions(2);

    @AutoClose
    private final EngineDriver driver = new EngineDriver(OPTIONS);

    @ParameterizedTest(name = "{1} namespaces with the prefix {0}")
    @CsvSource({"n, 1", "n, 200", "n, 30000", "{slot}n, 30000"})
    void oneEntryExpiresEverythingAndFreeingFollowsInSmallSteps(String prefix, int namespaceCount) {
        driver.applyOperations(prefix + 0, createRemember("kept", "text", null));
        EngineStatistics permanent = driver.engine.getStatistics();
        loadMemories(prefix, namespaceCount);
        long loadedBytes = getMemoryBytes();

        expireAllMemories();

        assertThat(getMemoryBytes()).isEqualTo(loadedBytes);
        assertThat(driver.engine.getStatistics())
                .extracting(
                        EngineStatistics::memoryCount, EngineStatistics::namespaceCount, EngineStatistics::logicalBytes)
                .containsExactly(1L, 1L, permanent.logicalBytes());
        assertThat(driver.recall(new RecallRequest.Count(toBytes(prefix + 0), List.of(), null, 0)).matchCount)
                .isEqualTo(1);
        assertThat(driver.listAll(prefix + 0, 10)).map(StoredMemory::id).containsExactly("kept");
        assertThat(driver.recall(new RecallRequest.ListNamespaces(new byte[0], 10, null, 0)).namespaces)
                .containsExactly(prefix + 0);
        assertThat(new SnapshotCopy(driver.engine, null).readAll().parts.values())
                .noneMatch(part -> new String(part, ISO_8859_1).contains(TEXT));
        long digest = driver.engine.getDigest();
        while (driver.engine.hasGarbage()) {
            long previousBytes = getMemoryBytes();
            driver.engine.freeGarbage();
            assertThat(previousBytes - getMemoryBytes()).isLessThan(200 << 10);
        }
        assertThat(driver.engine.getDigest()).isEqualTo(digest);
        assertThat(getMemoryBytes()).isLessThan(loadedBytes / 4);
    }

    /** The simulator needs that. One engine has freed blocks first, so its addresses have another order. */
    @ParameterizedTest
    @ValueSource(ints = {1, 300})
    void deltaAfterFreeingDoesNotDependOnAddresses(int namespaceCount) {
        List<byte[]> deltas = new ArrayList<>();
        for (boolean isAscending : List.of(true, false)) {
            try (EngineDriver node = new EngineDriver(OPTIONS)) {
                node.applyOperations("{s}kept", createRemember("kept", "x".repeat(60_000), null));
                for (int number = 0; number < 1_200; number++) {
                    node.applyOperations(
                            "{s}n" + number % 600, createRemember("m" + (1_000 + number), TEXT + "12345678", null));
                }
                for (int number = 0; number < 600; number += 2) {
                    node.applyOperations("{s}n" + (isAscending ? number : 598 - number), new Operation.ForgetAll());
                }
                node.freeAllGarbage();
                for (int number = 0; number < 300; number++) {
                    String namespace = "{s}e" + number % namespaceCount;
                    node.applyOperations(
                            namespace, createRemember("kept", "text", null), createExpiring("m" + number, 1));
                }
                SnapshotCopy base = new SnapshotCopy(node.engine, null).readAll();
                node.nowMs++;
                node.expireDueSlots();
                node.freeAllGarbage();
                deltas.add(List.copyOf(new SnapshotCopy(node.engine, base)
                                .readAll()
                                .parts
                                .values())
                        .getLast());
            }
        }
        assertThat(deltas.getFirst()).hasSizeGreaterThan(200).isEqualTo(deltas.getLast());
    }

    @Test
    void listingSkipsExpiredNamespacesWithoutVisitingThem() {
        driver.applyOperations("n77", createRemember("kept", "text", null));
        loadMemories("n", MEMORY_COUNT);
        expireAllMemories();
        AtomicInteger stepCount = new AtomicInteger();
        RecallResult result = new RecallResult() {
            @Override
            public void checkDeadline() {
                stepCount.incrementAndGet();
            }
        };

        driver.engine.recall(new RecallRequest.ListNamespaces(new byte[0], 10, null, 0), result);

        assertThat(result.namespaces).containsExactly("n77");
        assertThat(stepCount).hasValueLessThanOrEqualTo(EngineState.PARTITION_COUNT * NamespaceTable.SHARD_COUNT);
    }

    @Test
    void writesAloneKeepExpiredMemoriesFromAccumulating() {
        driver.applyOperations("first0", createRemember("kept", "text", null));
        loadMemories("first", 1);
        long loadedBytes = getMemoryBytes();
        expireAllMemories();

        loadMemories("second", 1);

        assertThat(getMemoryBytes()).isLessThan(loadedBytes * 6 / 5);
    }

    @Test
    void listIsExpensiveOnlyWhileItWouldSkipManyExpiredRecords() {
        driver.applyOperations("n0", createRemember("kept", "text", null));
        driver.applyOperations("other", createRemember("kept", "text", null));
        loadMemories("n", 1);
        expireAllMemories();

        assertThat(driver.isExpensive(Requests.createList("n0", 10, null))).isTrue();
        assertThat(driver.isExpensive(Requests.createList("other", 10, null))).isFalse();
        driver.freeAllGarbage();
        assertThat(driver.isExpensive(Requests.createList("n0", 10, null))).isFalse();
    }

    @Test
    void commandOfTheEarlierReleaseKeepsItsResultOnADueMemory() {
        driver.applyOperations("n", createExpiring("m", 1));
        driver.nowMs++;
        Operation update = new Operation.Update(toBytes("m"), null, null, null, null, TTL_MS, Operation.ANY_VERSION);
        byte[] command = WriteCodec.encode(Requests.createWrite("n", "r", update));

        assertThat(driver.applyCommand(toReleased(command)).status()).isEqualTo(WriteStatus.OK.getCode());
        driver.nowMs += TTL_MS;
        assertThat(driver.applyOperations("n", update)).isEqualTo(WriteStatus.NOT_FOUND);
    }

    private void loadMemories(String prefix, int namespaceCount) {
        for (int number = 0; number < MEMORY_COUNT; number++) {
            driver.applyOperations(prefix + number % namespaceCount, createExpiring("m" + number, TTL_MS - number));
        }
    }

    private void expireAllMemories() {
        driver.nowMs += TTL_MS;
        driver.expireDueSlots();
    }

    /** Returns the native bytes in use, without those of the request ids. */
    private long getMemoryBytes() {
        EngineStatistics statistics = driver.engine.getStatistics();
        return statistics.offHeapBytes() - statistics.requestIdBytes();
    }

    private static byte[] toReleased(byte[] command) {
        command[0] = CommandRules.VERSION_2;
        return command;
    }

    private static Operation createExpiring(String id, long ttlMs) {
        return new Operation.Remember(toBytes(id), toBytes(TEXT), List.of(), null, null, ttlMs, Operation.ANY_VERSION);
    }
}
