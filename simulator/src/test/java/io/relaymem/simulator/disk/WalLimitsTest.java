package io.relaymem.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.DiskGenerations;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.DigestVerdict;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.WriteAheadLog;
import io.relaymem.storage.DataDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Group commit, the conditions for releasing segments, and the bounds on disk and memory. */
class WalLimitsTest {
    private final StorageFixture fixture = new StorageFixture(1);
    private final StorageProcess process = fixture.restartProcess();

    @Test
    void oneFsyncServesAllWaitingRequests() {
        long operationCount = fixture.disk.getOperationCount();
        for (int syncId = 1; syncId <= 2; syncId++) {
            process.storage.getWal().appendHardState(HardState.INITIAL);
            process.storage.getWal().requestSync(syncId);
        }
        process.runTask();

        assertThat(fixture.disk.getOperationCount() - operationCount)
                .as("write, fsync and witness")
                .isEqualTo(3);
        process.runUntilIdle();
        assertThat(process.durableSyncId).isEqualTo(2);
    }

    @Test
    void allHardStateFieldsSurviveARestart() {
        HardState expected = new HardState(
                7,
                9,
                3,
                -5,
                true,
                DiskStatus.UNVERIFIED,
                DiskStatus.STALE,
                Generations.INITIAL.merge(7, new Generation(2, "host 1 2 3")),
                DiskGenerations.INITIAL.withGeneration(3, 1L << 33),
                new DigestVerdict(11, true),
                ByteBuffer.wrap(new byte[] {1, 2}),
                2);
        process.storage.getWal().appendHardState(expected);
        process.syncWal();

        assertThat(fixture.restartProcess().hardState).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"LEGACY, 30, 60, 0", "LEGACY, 60, 30, 60", "RAFT, 60, 60, 30"})
    void releaseStopsAtTheMarkAndAtEachLayersIndex(Layer layer, int markIndex, long legacyIndex, long raftIndex) {
        WriteAheadLog wal = process.storage.getWal();
        long mark = 0;
        for (int index = 1; index <= 60; index++) {
            wal.appendEntries(new Position(layer, 1, index - 1), 0, new EntryBatch(1, ByteBuffer.allocate(300)));
            mark = index == markIndex ? wal.createMark() : mark;
            process.syncWal();
            process.runUntilIdle();
        }
        process.createSnapshot(60);

        wal.releasePrefix(mark, legacyIndex, raftIndex);
        process.runUntilIdle();

        // A full segment holds five of these records.
        assertThat(fixture.restartProcess().entries.firstKey()).isBetween(27L, 31L);
    }

    @Test
    void diskUseStaysBoundedAcrossCompactionsAndRestarts() {
        for (int restart = 0; restart < 50; restart++) {
            StorageProcess current = fixture.restartProcess();
            fixture.workload.runRounds(current, 5);
            current.runUntilIdle();

            assertThat(fixture.disk.getUsedBytes()).isLessThan(12L * SimulatedDisk.TINY_LIMITS.maxSegmentBytes());
        }
    }

    @ParameterizedTest
    @EnumSource
    void undeletableFileKeepsNoLaterOne(DataDirectory.Series series) throws IOException {
        fixture.disk.failDeletions(fixture.directory.resolve(series.getFileName(1)));
        fixture.workload.appendBatches(process, 100);
        fixture.workload.runRounds(process, 30);
        process.runUntilIdle();

        assertThat(fixture.directory.listNumbers(series)).contains(1L).hasSizeLessThan(12);
    }

    @Test
    void switchesToCleanSegmentsRetainNoUnusedSpace() {
        fixture.workload.appendBatches(process, 20);
        process.runUntilIdle();
        long usedBytes = fixture.disk.getUsedBytes();
        for (int count = 0; count < 10; count++) {
            assertThat(process.<Boolean>awaitResult(process.storage.getCompaction()::startCleanSegments))
                    .isTrue();
        }

        assertThat(fixture.disk.getUsedBytes())
                .isLessThan(usedBytes + 2L * SimulatedDisk.TINY_LIMITS.maxSegmentBytes());
    }

    @Test
    void segmentThatDoesNotFitTheDiskIsDeleted() throws IOException {
        List<String> expectedNames = fixture.listSegments();
        fixture.disk.setFull(true);

        assertThat(process.<Boolean>awaitResult(process.storage.getCompaction()::startCleanSegments))
                .isFalse();

        assertThat(fixture.listSegments()).isEqualTo(expectedNames);
    }

    @Test
    void stalledDiskStopsTheNodeAtTheBufferLimit() {
        EntryBatch entries =
                new EntryBatch(1, ByteBuffer.allocate((int) SimulatedDisk.TINY_LIMITS.maxPendingBytes() / 4));
        for (int count = 0; count < 4; count++) {
            assertThat(process.fatalErrors).isEmpty();
            process.storage.getWal().appendEntries(Position.ORIGIN, 0, entries);
        }

        assertThat(process.fatalErrors.getFirst()).hasMessageContaining("the disk is stalled");
    }
}
