package io.relaymem.engine;

import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.HashSlots;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.engine.store.EngineState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Interleaves the steps of the partitions and of recalls on one thread, so that each failure can be repeated. */
final class InterleavingTest {
    private static final int ENTRY_COUNT = 1_200;
    private static final Operation FORGET_HALF =
            new Operation.ForgetMatching(JsonRequestParser.parseFilter(toBytes("{\"tags\":{\"all\":[\"t0\"]}}")));

    @ParameterizedTest(name = "seed {0}, {1} namespaces, {2} ids, max-memory {3}, mass expiry {4}, one partition {5}")
    @CsvSource({
        "1, 40, 3, 100000000, false, false",
        "2, 60, 1, 100000000, true, false",
        "3, 30, 8, 12000, false, false",
        "4, 9, 200, 60000, true, false",
        "5, 12, 100, 100000000, false, true",
        "6, 12, 100, 100000000, true, true",
        "7, 3, 150, 100000000, false, true",
        "8, 2, 60, 100000000, false, true"
    })
    void resultsAndDigestsEqualThoseOfSequentialApplying(
            long seed,
            int namespaceCount,
            int idCount,
            long maxMemoryBytes,
            boolean hasMassExpiry,
            boolean hasOnePartition) {
        SplittableRandom random = new SplittableRandom(seed);
        RequestGenerator generator = new RequestGenerator(random, 2, namespaceCount, idCount);
        if (hasOnePartition) {
            generator.useOnePartition();
        }
        if (hasMassExpiry) {
            generator.enableMassExpiry();
        }
        EngineOptions options = EngineOptions.of(2, maxMemoryBytes).withHashSeed(seed);
        ReferenceHistory history = new ReferenceHistory(options, generator, ENTRY_COUNT);
        try (MemoryEngine engine = new MemoryEngine(options)) {
            for (int index = 1; index <= ENTRY_COUNT; index++) {
                history.submitEntry(engine, index);
                for (int count = random.nextInt(4); count > 0; count--) {
                    runRandomStep(engine, random);
                }
                RecallRequest request = generator.nextRecall();
                RecallResult result = new RecallResult() {
                    @Override
                    public void checkDeadline() {
                        if (random.nextInt(50) == 0) {
                            runRandomStep(engine, random);
                        }
                    }
                };
                if (result.tryRecall(engine, request)) {
                    history.checkRecall(request, result);
                }
                if (index % 200 == 0) {
                    engine.applyPendingEntries();
                    history.checkIdleEngine(engine, index);
                }
            }
        }
    }

    @Test
    void limitOfRequestIdsRefusesTheLastWritesInLogOrder() {
        try (MemoryEngine engine =
                new MemoryEngine(EngineDriver.createOptions(2).withMaxRequestIdCount(20))) {
            List<ApplyResult> results = new ArrayList<>();
            for (int index = 1; index <= 40; index++) {
                submitWrite(engine, index, "n" + index, Requests.createForget("a"), results);
            }
            engine.applyPendingEntries();
            assertThat(results)
                    .hasSize(40)
                    .allMatch(result -> (result.status() == WriteStatus.OVERLOADED.getCode()) == (result.index() > 20));
        }
    }

    @Test
    void slotOfPendingExpiryIsNotDueAgain() {
        try (EngineDriver driver = new EngineDriver(EngineDriver.createOptions(2))) {
            driver.applyOperations(
                    "n",
                    new Operation.Remember(
                            toBytes("a"), toBytes("text"), List.of(), null, null, 1, Operation.ANY_VERSION));
            int[] slots = driver.engine.findDueSlots(++driver.nowMs);
            assertThat(slots).hasSize(1);
            driver.engine.submitExpiry(2, driver.nowMs, slots);
            assertThat(driver.engine.findDueSlots(driver.nowMs)).isEmpty();
        }
    }

    @Test
    void longForgetByFilterDelaysNoOtherSlotAndIsNeverVisibleInPart() {
        try (EngineDriver driver = new EngineDriver(EngineDriver.createOptions(2))) {
            MemoryEngine engine = driver.engine;
            int partition = EngineState.computePartition(toBytes("large"));
            String neighbor = findNamespace(partition);
            String other = findNamespace((partition + 1) % EngineState.PARTITION_COUNT);
            driver.applyOperations(neighbor, Requests.createRemember("a", "text", null));
            rememberLargeNamespace(driver);
            List<ApplyResult> results = new ArrayList<>();
            submitWrite(engine, 3, "large", FORGET_HALF, results);
            submitWrite(engine, 4, other, Requests.createRemember("a", "text", null), results);
            submitWrite(engine, 5, neighbor, Requests.createRemember("b", "text", null), results);
            submitWrite(engine, 6, "large", Requests.createForget("m0"), results);
            while (engine.getStatistics().memoryCount() > 900) {
                engine.runApplyStep(EngineState.computePartition(toBytes(other)), 1_000);
                engine.pollEntries();
            }

            assertThat(results).extracting(ApplyResult::index).containsExactly(4L, 5L);
            assertThat(engine.getAppliedIndex()).isEqualTo(2);
            assertThat(engine.getAppliedIndex(HashSlots.computeSlot(toBytes(other))))
                    .isEqualTo(6);
            assertThat(engine.getAppliedIndex(HashSlots.computeSlot(toBytes("large"))))
                    .isEqualTo(2);
            assertThat(driver.recall(Requests.createGet(neighbor, "b")).memories)
                    .hasSize(1);
            assertThat(driver.isExpensive(Requests.createGet("large", "m1"))).isTrue();
            assertThatThrownBy(() -> driver.recall(Requests.createGet("large", "m1")))
                    .hasMessageContaining("forget by filter");

            engine.applyPendingEntries();
            assertThat(results).extracting(ApplyResult::count).containsExactly(1, 1, 500, 0);
            assertThat(driver.listAll("large", 1_000)).hasSize(500);
            assertThat(driver.isExpensive(Requests.createGet("large", "m1"))).isFalse();
        }
    }

    @Test
    @ExpectedToFail(
            value = "A retry waits for the forget, and its partition too",
            withExceptions = AssertionError.class)
    void retryBehindALongForgetByFilterDelaysNoOtherSlot() {
        try (EngineDriver driver = new EngineDriver(EngineDriver.createOptions(2))) {
            rememberLargeNamespace(driver);
            List<ApplyResult> results = new ArrayList<>();
            submitWrite(driver.engine, 2, "large", FORGET_HALF, results);
            submitWrite(driver.engine, 3, "r2", "large", FORGET_HALF, results);
            String neighbor = findNamespace(EngineState.computePartition(toBytes("large")));
            submitWrite(driver.engine, 4, neighbor, Requests.createForget("a"), results);

            applyUntilFirstResult(driver.engine, results);

            assertThat(results.getFirst().index()).isEqualTo(4);
        }
    }

    @Test
    @ExpectedToFail(value = "A write near max-memory waits for all earlier ones", withExceptions = AssertionError.class)
    void longForgetByFilterInAFullClusterDelaysNoOtherPartition() {
        try (EngineDriver driver = new EngineDriver(EngineOptions.of(2, 100_000).withHashSeed(1))) {
            rememberLargeNamespace(driver);
            Operation large = Requests.createRemember("a", "x".repeat(60_000), null);
            List<ApplyResult> results = new ArrayList<>();
            submitWrite(driver.engine, 2, "large", FORGET_HALF, results);
            submitWrite(driver.engine, 3, "large", large, results);
            int partition = (EngineState.computePartition(toBytes("large")) + 1) % EngineState.PARTITION_COUNT;
            submitWrite(driver.engine, 4, findNamespace(partition), Requests.createForget("a"), results);

            applyUntilFirstResult(driver.engine, results);

            assertThat(results.getFirst().index()).isEqualTo(4);
        }
    }

    private static void applyUntilFirstResult(MemoryEngine engine, List<ApplyResult> results) {
        for (int step = 0; step < 10_000 && results.isEmpty(); step++) {
            engine.runApplyStep(step % EngineState.PARTITION_COUNT, 1_000);
            engine.pollEntries();
        }
    }

    /** Stores 1,000 memories, half of which {@link #FORGET_HALF} matches. */
    private static void rememberLargeNamespace(EngineDriver driver) {
        driver.applyOperations(
                "large",
                IntStream.range(0, 1_000)
                        .mapToObj(id -> Requests.createRemember("m" + id, "text", null, "t" + id % 2))
                        .toArray(Operation[]::new));
    }

    private static String findNamespace(int partition) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "n" + number)
                .filter(name -> EngineState.computePartition(toBytes(name)) == partition)
                .findFirst()
                .orElseThrow();
    }

    private static void submitWrite(
            MemoryEngine engine, int index, String namespace, Operation operation, List<ApplyResult> results) {
        submitWrite(engine, index, "r" + index, namespace, operation, results);
    }

    private static void submitWrite(
            MemoryEngine engine,
            int index,
            String requestId,
            String namespace,
            Operation operation,
            List<ApplyResult> results) {
        byte[] command = WriteCodec.encode(Requests.createWrite(namespace, requestId, operation));
        engine.submitWrite(
                EngineDriver.EPOCH,
                index,
                EngineDriver.START_MS,
                ByteBuffer.wrap(command),
                0,
                command.length,
                results::add);
    }

    static void runRandomStep(MemoryEngine engine, SplittableRandom random) {
        switch (random.nextInt(6)) {
            case 0 -> engine.pollEntries();
            case 1 -> engine.freeGarbage();
            default -> engine.runApplyStep(random.nextInt(EngineState.PARTITION_COUNT), 1 << random.nextInt(11));
        }
    }
}
