package io.relaymem.engine;

import static io.relaymem.engine.Requests.createForget;
import static io.relaymem.engine.Requests.createGet;
import static io.relaymem.engine.Requests.createRemember;
import static io.relaymem.engine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.Operation;
import io.relaymem.api.WriteRequest;
import io.relaymem.engine.snapshot.NamespaceFrames;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sizes, life cycle and validation of snapshots. {@link ModelTest} covers their content during writes. */
final class SnapshotTest {
    @AutoClose
    private final EngineDriver driver = new EngineDriver(EngineDriver.createOptions(2));

    @Test
    void writesOnlyChangesSincePreviousSnapshotAlsoAfterRestore() {
        writeMemories(1_000);
        SnapshotCopy base = new SnapshotCopy(driver.engine, null).readAll();
        base.restoreInto(driver.engine, 1_000);
        writeMemories(5);
        driver.applyOperations("n", createForget("m999"));
        SnapshotCopy delta = new SnapshotCopy(driver.engine, base).readAll();

        assertThat(delta.getWrittenBytes()).isLessThan(base.getWrittenBytes() / 100);
        delta.restoreInto(driver.engine, 1_000);
        assertThat(driver.engine.getStatistics().memoryCount()).isEqualTo(999);
        assertThat(driver.engine.getStatistics().requestIdCount()).isEqualTo(1_006);
    }

    @ParameterizedTest
    @CsvSource({"100, 40", "1, 600"})
    void boundsStoredBytesAndPartCount(int writesPerSnapshot, int snapshotCount) {
        writeMemories(500);
        SnapshotCopy latest = null;
        for (int i = 0; i < snapshotCount; i++) {
            writeMemories(writesPerSnapshot);
            latest = new SnapshotCopy(driver.engine, latest).readAll();
            EngineStatistics statistics = driver.engine.getStatistics();
            assertThat(latest.getTotalBytes())
                    .isLessThan(statistics.logicalBytes() * 21 / 10 + statistics.requestIdBytes());
            assertThat(latest.parts).hasSizeLessThanOrEqualTo(513);
        }
        long expectedDigest = driver.engine.getDigest();
        latest.restoreInto(driver.engine, 1_000);
        assertThat(driver.engine.getDigest()).isEqualTo(expectedDigest);
    }

    /** A load thread owns some partitions, and can buffer only a few megabytes. */
    @Test
    void partitionsAlternateInABaseAndADeltaAndLoadEqually() {
        SnapshotCopy latest = null;
        for (int round = 0; round < 2; round++) {
            for (int number = 0; number < (2_000 >> round); number++) {
                Operation remember = new Operation.Remember(
                        toBytes("m" + number / 2),
                        new byte[1_000],
                        List.of(),
                        null,
                        null,
                        1_000L + number,
                        Operation.ANY_VERSION);
                driver.applyOperations(number % 2 == 0 ? "a" : "b", remember);
            }
            driver.nowMs += 1_100;
            driver.expireDueSlots();
            long expectedDigest = driver.engine.getDigest();
            latest = new SnapshotCopy(driver.engine, latest).readAll();
            StringBuilder names = new StringBuilder();
            new NamespaceFrames(name -> names.append(Requests.toText(name)))
                    .parseBytes(
                            ByteBuffer.wrap(List.copyOf(latest.parts.values()).getLast()));

            assertThat(names).contains("ababababab");
            try (MemoryEngine loaded = new MemoryEngine(EngineDriver.createOptions(2))) {
                latest.restoreInto(loaded, 10_000);
                assertThat(loaded.getDigest()).isEqualTo(expectedDigest);
            }
        }
    }

    @Test
    void nodesWriteNewBasesAtDifferentTimes() {
        Set<Integer> deltaCounts = new HashSet<>();
        for (int nodeId = 0; nodeId < 5; nodeId++) {
            try (EngineDriver node =
                    new EngineDriver(EngineDriver.createOptions(2).withStaggeredRewrites(nodeId, 5))) {
                IntStream.range(100, 200)
                        .forEach(id -> node.applyOperations("n", createRemember("m" + id, "text", null)));
                SnapshotCopy latest = new SnapshotCopy(node.engine, null).readAll();
                long baseId = List.copyOf(latest.parts.keySet()).getLast();
                int deltaCount = 0;
                for (; latest.parts.containsKey(baseId); deltaCount++) {
                    node.applyOperations("n", createRemember("m100", "text", null));
                    latest = new SnapshotCopy(node.engine, latest).readAll();
                }
                deltaCounts.add(deltaCount);
            }
        }
        assertThat(deltaCounts).hasSize(5).allMatch(count -> count > 70 && count <= 101);
    }

    @Test
    void restoresRequestIdsThatAreEvictedDuringAndBetweenSnapshots() {
        try (EngineDriver source = new EngineDriver(EngineOptions.of(2, 8_900).withRequestIdRetentionMs(100_000))) {
            SnapshotCopy latest = null;
            for (int round = 0; round < 30; round++) {
                latest = new SnapshotCopy(source.engine, latest);
                long expectedDigest = source.engine.getDigest();
                for (int i = 0; i < 37; i++) {
                    source.nowMs += 1_000;
                    source.applyOperations("n", createForget("m"));
                }
                latest.readAll().restoreInto(driver.engine, 100);
                assertThat(driver.engine.getDigest()).isEqualTo(expectedDigest);
            }
            assertThat(driver.engine.getStatistics().requestIdCount()).isEqualTo(101);
            assertThat(latest.getTotalBytes())
                    .isLessThan(150 * 40 + driver.engine.getStatistics().fingerprintBytes());
        }
    }

    @Test
    void everyRestoredRequestIdReturnsItsFirstResult() {
        List<WriteRequest> writes = IntStream.range(0, 5_000)
                .mapToObj(number -> Requests.createWrite("n", "r" + number, createForget("m")))
                .toList();
        List<ApplyResult> expected = writes.stream().map(driver::applyWrite).toList();

        new SnapshotCopy(driver.engine, null).readAll().restoreInto(driver.engine, 1_000);

        assertThat(writes.stream().map(driver::applyWrite)).isEqualTo(expected);
    }

    @Test
    void refusesRecallsUntilRestoreFinishes() {
        writeMemories(1);
        SnapshotCopy snapshot = new SnapshotCopy(driver.engine, null).readAll();
        EngineRestore abandoned = driver.engine.beginRestore(2);
        assertThatThrownBy(() -> driver.recall(createGet("n", "m0")))
                .hasFieldOrPropertyWithValue("code", ErrorCode.RECOVERING);

        snapshot.restoreInto(driver.engine, 1);
        assertThatThrownBy(abandoned::finish).isInstanceOf(IllegalStateException.class);
        assertThat(driver.recall(createGet("n", "m0")).getIds()).containsExactly("m0");
    }

    @Test
    void stagedRestoreReplacesTheStateOnlyWhenItFinishes() {
        writeMemories(1);
        SnapshotCopy snapshot = new SnapshotCopy(driver.engine, null).readAll();
        driver.engine.beginStagedRestore(2).cancel();
        EngineRestore restore = driver.engine.beginStagedRestore(2);
        snapshot.parts.forEach((id, bytes) -> {
            restore.beginPart(id);
            restore.write(ByteBuffer.wrap(bytes));
        });
        driver.applyOperations("n", createRemember("later", "x", null));
        assertThat(driver.listAll("n", 10)).hasSize(2);

        restore.finish();
        restore.cancel();

        assertThat(driver.listAll("n", 10)).hasSize(1);
    }

    @Test
    void closeEndsOpenSnapshot() {
        writeMemories(10);
        SnapshotCopy copy = new SnapshotCopy(driver.engine, null);
        writeMemories(10);
        driver.engine.close();

        assertThatThrownBy(copy::readAll).isInstanceOf(IllegalStateException.class);
        assertThat(driver.engine.getStatistics().offHeapBytes()).isZero();
    }

    @Test
    void corruptSnapshotIsRefusedOrYieldsSameMemories() {
        for (int i = 0; i < 40; i++) {
            driver.applyOperations("n", createRemember("m" + i, "x", new float[] {1, i}, "a"));
        }
        SnapshotCopy base = new SnapshotCopy(driver.engine, null).readAll();
        driver.applyOperations("n", createForget("m1"), createRemember("m2", "y", null));
        SnapshotCopy snapshot = new SnapshotCopy(driver.engine, base).readAll();
        List<StoredMemory> expected = driver.listAll("n", 100);
        SplittableRandom random = new SplittableRandom(1);
        long refusalCount = 0;
        for (byte[] part : snapshot.parts.values()) {
            for (int offset = 0; offset < part.length; offset++) {
                byte flippedBit = (byte) (1 << random.nextInt(Byte.SIZE));
                part[offset] ^= flippedBit;
                try {
                    snapshot.restoreInto(driver.engine, 1_000);
                    assertThat(driver.listAll("n", 100)).isEqualTo(expected);
                } catch (IllegalArgumentException refused) {
                    refusalCount++;
                }
                part[offset] ^= flippedBit;
            }
        }
        // The digest does not cover records that the delta supersedes. Storage checksums do.
        assertThat(refusalCount).isGreaterThan(snapshot.getTotalBytes() * 95 / 100);
    }

    private void writeMemories(int count) {
        for (int i = 0; i < count; i++) {
            driver.applyOperations("n", createRemember("m" + i, "x".repeat(500), null));
        }
    }
}
