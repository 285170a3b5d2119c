package io.relaymem.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.WriteAheadLog;
import io.relaymem.storage.StorageLimits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Appends, snapshots and compacts as a replica does, and records what storage has reported as durable. */
final class StorageWorkload {
    private final RandomGenerator random;
    private final int maxRecordBytes;
    private final List<ByteBuffer> entries = new ArrayList<>();
    private final Map<Long, Map<Long, String>> snapshotsByIndex = new HashMap<>(Map.of(0L, Map.of()));
    private long epoch;
    private long durableEpoch;
    private long durableIndex;
    private long durableSnapshotIndex;

    StorageWorkload(RandomGenerator random, StorageLimits limits) {
        this.random = random;
        this.maxRecordBytes = limits.batchBytes() * 3 / 2;
    }

    /** Each round appends, takes a snapshot, releases the WAL before it and appends again. */
    void runRounds(StorageProcess process, int roundCount) {
        WriteAheadLog wal = process.storage.getWal();
        for (int round = 0; round < roundCount; round++) {
            appendBatches(process, 5);
            long index = entries.size();
            process.content.mutate(random);
            snapshotsByIndex.put(index, new LinkedHashMap<>(process.content.parts));
            if (process.createSnapshot(index) != null) {
                durableSnapshotIndex = index;
                long mark = wal.createMark();
                wal.appendHardState(process.hardState.withEpoch(Layer.LEGACY, ++epoch));
                wal.releasePrefix(mark, index, 0);
            }
            appendBatches(process, 1);
        }
    }

    void appendBatches(StorageProcess process, int syncCount) {
        for (int sync = 0; sync < syncCount; sync++) {
            for (int recordCount = random.nextInt(1, 4); recordCount > 0; recordCount--) {
                byte[] bytes = new byte[random.nextInt(1 + random.nextInt(maxRecordBytes))];
                random.nextBytes(bytes);
                Position previous = new Position(Layer.LEGACY, 1, entries.size());
                entries.add(ByteBuffer.wrap(bytes));
                process.storage.getWal().appendEntries(previous, durableIndex, new EntryBatch(1, entries.getLast()));
            }
            process.syncWal();
            durableIndex = entries.size();
            durableEpoch = epoch;
        }
    }

    /** Returns whether {@code process} recovered all that was reported as durable. */
    boolean isComplete(StorageProcess process) {
        return process.getLastIndex() >= durableIndex && process.hardState.legacyEpoch() >= durableEpoch;
    }

    /** Asserts that {@code process} recovered a gapless prefix of what was written. */
    void assertValidPrefix(StorageProcess process) {
        process.entries.forEach((index, bytes) -> assertThat(bytes).isEqualTo(entries.get((int) (index - 1))));
        assertThat(process.entries.tailMap(process.getSnapshotIndex(), false))
                .hasSize((int) (process.getLastIndex() - process.getSnapshotIndex()));
        assertThat(List.copyOf(process.content.parts.entrySet()))
                .isEqualTo(List.copyOf(
                        snapshotsByIndex.get(process.getSnapshotIndex()).entrySet()));
    }

    /** Asserts that nothing durable was lost. All that was recovered is durable from now on, as a replica assumes. */
    void verifyAndResume(StorageProcess process) {
        assertValidPrefix(process);
        assertThat(process.getLastIndex()).isGreaterThanOrEqualTo(durableIndex);
        assertThat(process.getSnapshotIndex()).isGreaterThanOrEqualTo(durableSnapshotIndex);
        assertThat(process.hardState.legacyEpoch()).isBetween(durableEpoch, epoch);
        durableIndex = process.getLastIndex();
        durableSnapshotIndex = process.getSnapshotIndex();
        durableEpoch = process.hardState.legacyEpoch();
        epoch = durableEpoch;
        entries.subList((int) durableIndex, entries.size()).clear();
    }
}
