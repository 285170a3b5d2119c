package io.relaymem.engine;

import static io.relaymem.engine.Requests.createForget;
import static io.relaymem.engine.Requests.createWrite;
import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.Operation;
import io.relaymem.api.RequestIds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** From cluster version 2 on, max-memory bounds the native memory, however small the memories and namespaces are. */
final class OverheadTest {
    private static final int DIMENSION = 64;
    private static final long MAX_MEMORY_BYTES = 16 << 20;
    private static final EngineOptions OPTIONS =
            EngineOptions.of(DIMENSION, MAX_MEMORY_BYTES).withHashSeed(1);

    /** The overhead that is free, and the schedules of all hash slots. */
    private static final long FIXED_BYTES = 3 << 20;

    private static final long MAX_NATIVE_BYTES = MAX_MEMORY_BYTES * 14 / 10 + FIXED_BYTES;
    private static final long TTL_MS = 3_600_000;

    @AutoClose
    private final EngineDriver driver = new EngineDriver(OPTIONS);

    private final SplittableRandom random = new SplittableRandom(1);

    private record Shape(int memoriesPerNamespace, int textBytes, int tagCount, boolean hasVector, boolean hasTtl) {}

    @ParameterizedTest(name = "{0} memories a namespace, {1} bytes of text, {2} tags, vector {3}, TTL {4}")
    @CsvSource({
        "1, 3, 0, false, false",
        "1, 3, 0, false, true",
        "4, 3, 0, false, true",
        "14, 3, 0, false, true",
        "100, 3, 0, false, true",
        "65, 3, 0, false, false",
        "1000000, 3, 0, false, false",
        "1000000, 3, 0, false, true",
        "1000, 3, 64, false, false",
        "50, 220, 2, true, false",
        "1000, 3, 0, true, true"
    })
    void fullStateStaysWithinThePlannedFactor(
            int memoriesPerNamespace, int textBytes, int tagCount, boolean hasVector, boolean hasTtl) {
        raiseClusterVersion(driver);

        fillState(new Shape(memoriesPerNamespace, textBytes, tagCount, hasVector, hasTtl));

        EngineStatistics full = driver.engine.getStatistics();
        assertThat(full.logicalBytes()).isBetween(MAX_MEMORY_BYTES * 99 / 100, MAX_MEMORY_BYTES);
        assertThat(full.offHeapBytes() - full.requestIdBytes()).isBetween(MAX_MEMORY_BYTES, MAX_NATIVE_BYTES);
    }

    @Test
    @ExpectedToFail(value = "Cluster version 1 counts only the content", withExceptions = AssertionError.class)
    void smallNamespacesStayWithinThePlannedFactorAtVersion1() {
        fillState(new Shape(1, 3, 0, /* hasVector= */ false, /* hasTtl= */ true));

        EngineStatistics full = driver.engine.getStatistics();
        assertThat(full.offHeapBytes() - full.requestIdBytes()).isLessThanOrEqualTo(MAX_NATIVE_BYTES);
    }

    @Test
    void smallNamespacesGrowNativeMemoryByThePlannedFactor() {
        try (EngineDriver node = new EngineDriver(EngineDriver.createOptions(2))) {
            raiseClusterVersion(node);
            long initialBytes = node.engine.getStatistics().offHeapBytes();
            IntStream.range(0, 100_000)
                    .forEach(number -> node.applyOperations("n" + number, Requests.createRemember("m", "tea", null)));

            EngineStatistics statistics = node.engine.getStatistics();
            assertThat(statistics.memoryCount()).isEqualTo(100_000);
            assertThat(statistics.offHeapBytes() - initialBytes)
                    .isLessThan((statistics.logicalBytes() + statistics.fingerprintBytes()) * 3 / 2);
        }
    }

    @Test
    void namespacesWithOneLongVectorStayWithinThePlannedFactor() {
        float[] vector = new float[1_536];
        vector[0] = 1;
        Operation[] batch = IntStream.range(0, 32)
                .mapToObj(id -> Requests.createRemember("m" + id, "tea", id == 0 ? vector : null))
                .toArray(Operation[]::new);
        try (EngineDriver node = new EngineDriver(EngineOptions.of(vector.length, MAX_MEMORY_BYTES))) {
            raiseClusterVersion(node);
            int namespaceCount = 0;
            while (node.applyOperations("n" + namespaceCount, batch) == WriteStatus.OK) {
                namespaceCount++;
            }

            assertThat(node.engine.getStatistics().offHeapBytes()).isLessThan(MAX_NATIVE_BYTES);
        }
    }

    @Test
    void typicalMemoriesCountEquallyAtBothVersions() {
        fillState(new Shape(10, 220, 2, /* hasVector= */ true, /* hasTtl= */ false));
        long logicalBytes = driver.engine.getStatistics().logicalBytes();

        raiseClusterVersion(driver);

        assertThat(driver.engine.getStatistics().logicalBytes()).isEqualTo(logicalBytes);
    }

    @Test
    void stateThatTheUpgradeMakesFullKeepsItsMemoriesAndCanShrink() {
        Shape shape = new Shape(1, 3, 1, /* hasVector= */ false, /* hasTtl= */ true);
        for (int number = 0; number < 60_000; number++) {
            assertThat(applyWrite("n" + number, createMemory(shape, 0))).isEqualTo(WriteStatus.OK);
        }

        raiseClusterVersion(driver);

        assertThat(driver.engine.getStatistics().logicalBytes()).isGreaterThan(MAX_MEMORY_BYTES);
        assertThat(applyWrite("new", createMemory(shape, 0))).isEqualTo(WriteStatus.MEMORY_FULL);
        assertThat(applyWrite("n0", createMemory(shape, 0))).isEqualTo(WriteStatus.OK);
        assertThat(applyWrite("n1", createForget("0"))).isEqualTo(WriteStatus.OK);
        EngineStatistics full = driver.engine.getStatistics();
        new SnapshotCopy(driver.engine, null).readAll().restoreInto(driver.engine, 1 << 20);
        assertThat(driver.engine.getStatistics())
                .extracting(EngineStatistics::memoryCount, EngineStatistics::logicalBytes)
                .containsExactly(59_999L, full.logicalBytes());
        driver.nowMs += 2 * TTL_MS;
        driver.expireDueSlots();
        assertThat(driver.engine.getStatistics().logicalBytes()).isZero();
        assertThat(applyWrite("new", createMemory(shape, 0))).isEqualTo(WriteStatus.OK);
    }

    /** The other engine applies large backlogs, frees at other times, and loads a snapshot, which counts everything anew. */
    @Test
    void backlogAndSnapshotRefuseTheSameWritesAsSequentialApplying() {
        EngineOptions options = EngineOptions.of(DIMENSION, 400_000).withHashSeed(1);
        try (EngineDriver sequential = new EngineDriver(options);
                EngineDriver batched = new EngineDriver(options)) {
            raiseClusterVersion(sequential);
            raiseClusterVersion(batched);
            List<ApplyResult> expected = new ArrayList<>();
            List<ApplyResult> actual = new ArrayList<>();
            SnapshotCopy snapshot = null;
            for (int number = 1; number <= 16_000; number++) {
                long nowMs = ++sequential.nowMs;
                byte[] command = WriteCodec.encode(createWrite(
                        "n" + random.nextInt(number % 4 == 0 ? 3 : 20_000),
                        RequestIds.generateId(nowMs, random),
                        createRandomOperations()));
                ApplyResult result = sequential.applyCommand(command);
                expected.add(result);
                batched.engine.submitWrite(
                        result.epoch(),
                        result.index(),
                        nowMs,
                        ByteBuffer.wrap(command),
                        0,
                        command.length,
                        actual::add);
                if (number % 1_000 == 0) {
                    batched.nowMs = nowMs;
                    batched.engine.applyPendingEntries();
                    sequential.expireDueSlots();
                    batched.expireDueSlots();
                    snapshot = new SnapshotCopy(batched.engine, snapshot).readAll();
                    snapshot.restoreInto(batched.engine, 1 << 20);
                }
            }
            assertThat(expected).anyMatch(result -> result.status() == WriteStatus.MEMORY_FULL.getCode());
            assertThat(actual.stream()
                            .sorted(Comparator.comparingLong(ApplyResult::index))
                            .toList())
                    .isEqualTo(expected);
            assertThat(batched.engine.getStatistics().logicalBytes())
                    .isEqualTo(sequential.engine.getStatistics().logicalBytes());
        }
    }

    private Operation[] createRandomOperations() {
        List<byte[]> tags = createTags(random.nextInt(4));
        long ttlMs = random.nextBoolean() ? Operation.NO_TTL : random.nextLong(1, 20_000);
        byte[] id = toBytes(Integer.toString(random.nextInt(400)));
        Operation remember = new Operation.Remember(id, id, tags, null, null, ttlMs, Operation.ANY_VERSION);
        Operation update = new Operation.Update(
                id, null, createTags(random.nextInt(4)), null, null, random.nextLong(1, 20_000), Operation.ANY_VERSION);
        int choice = random.nextInt(1_000);
        if (choice < 100) {
            return new Operation[] {
                choice == 0 ? new Operation.ForgetAll() : new Operation.Forget(id, Operation.ANY_VERSION)
            };
        }
        return choice < 300 ? new Operation[] {remember, update} : new Operation[] {remember};
    }

    private void fillState(Shape shape) {
        int batchSize = Math.min(shape.memoriesPerNamespace(), 100);
        for (int number = 0; ; number += batchSize) {
            Operation[] batch = IntStream.range(number, number + batchSize)
                    .mapToObj(key -> createMemory(shape, key % shape.memoriesPerNamespace()))
                    .toArray(Operation[]::new);
            if (applyWrite("n" + number / shape.memoriesPerNamespace(), batch) == WriteStatus.MEMORY_FULL) {
                return;
            }
        }
    }

    private Operation createMemory(Shape shape, int id) {
        float[] vector = new float[DIMENSION];
        vector[id % DIMENSION] = 1;
        return new Operation.Remember(
                toBytes(Integer.toString(id, Character.MAX_RADIX)),
                new byte[shape.textBytes()],
                createTags(shape.tagCount()),
                shape.hasVector() ? vector : null,
                null,
                shape.hasTtl() ? TTL_MS + random.nextLong(TTL_MS) : Operation.NO_TTL,
                Operation.ANY_VERSION);
    }

    private WriteStatus applyWrite(String namespace, Operation... operations) {
        String requestId = RequestIds.generateId(driver.nowMs, random);
        return WriteStatus.fromCode(
                driver.applyWrite(createWrite(namespace, requestId, operations)).status());
    }

    private static List<byte[]> createTags(int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> new byte[] {(byte) ('0' + number)})
                .toList();
    }

    private static void raiseClusterVersion(EngineDriver target) {
        byte[] settings = target.engine.getSettings().withClusterVersion(2).encode();
        target.engine.applySettings(target.getNextIndex(), ByteBuffer.wrap(settings), 0, settings.length);
    }
}
