package io.relaymem.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.EntryFormat;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.StoredLog;
import io.relaymem.storage.wal.GroupCommitWal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Reading the WAL by index for a lagging peer, and the bounds on the segments that are retained for it. */
class StoredLogTest {
    private static final Layer LAYER = Layer.LEGACY;
    private static final int MAX_READ_BYTES = 400;
    private static final int EPOCH_OFFSET = 5;

    private final StorageFixture fixture = new StorageFixture(1);
    private final StorageProcess process = fixture.restartProcess();
    private final GroupCommitWal wal = process.storage.getWal();
    private final StoredLog stored = wal.getStoredLog();
    private final Map<Layer, List<ByteBuffer>> logs =
            new EnumMap<>(Map.of(Layer.LEGACY, new ArrayList<>(), Layer.RAFT, new ArrayList<>()));
    private long epoch = 1;

    private record Read(Position previous, EntryBatch entries) {}

    @Test
    void readsReturnTheCurrentLogAcrossTruncationsReleasesAndUnwrittenRecords() {
        int readCount = 0;
        for (int step = 0; step < 20_000; step++) {
            Layer layer = Layer.values()[fixture.random.nextInt(2)];
            List<ByteBuffer> log = logs.get(layer);
            int choice = fixture.random.nextInt(100);
            if (choice < 2) {
                log.subList(Math.max(0, log.size() - fixture.random.nextInt(8)), log.size())
                        .clear();
                epoch++;
                appendEntries(layer, fixture.random.nextInt(3));
            } else if (choice < 4) {
                stored.retainAfter(layer, log.size() - fixture.random.nextInt(100));
                wal.releasePrefix(wal.createMark(), Long.MAX_VALUE, Long.MAX_VALUE);
            } else if (choice < 40) {
                appendEntries(layer, fixture.random.nextInt(4));
            } else if (choice < 50) {
                process.syncWal();
            } else if (choice < 90) {
                process.runTask();
            } else if (stored.getBaseIndex(layer) < log.size()) {
                readCount +=
                        verifyRead(layer, fixture.random.nextLong(stored.getBaseIndex(layer), log.size())) > 0 ? 1 : 0;
            }
        }

        assertThat(readCount).isGreaterThan(1_000);
    }

    @Test
    void retentionFollowsThePeerAndEndsWithIt() throws IOException {
        stored.retainAfter(LAYER, 0);
        appendAndRelease(300);
        long fullByteCount = stored.getByteCount(LAYER, 0);
        int fullSegmentCount = fixture.listSegments().size();
        verifyReadsAfter(0);

        stored.retainAfter(LAYER, 150);
        process.runUntilIdle();
        assertThat(stored.getBaseIndex(LAYER)).isBetween(100L, 150L);
        assertThat(stored.getByteCount(LAYER, 150)).isBetween(fullByteCount / 3, fullByteCount * 2 / 3);
        assertThat(fixture.listSegments()).hasSizeLessThan(fullSegmentCount * 3 / 4);
        verifyReadsAfter(150);

        stored.retainAfter(LAYER, Long.MAX_VALUE);
        process.runUntilIdle();
        assertThat(fixture.listSegments()).hasSizeLessThan(6);
    }

    @Test
    void retentionYieldsToALackOfDiskSpace() throws IOException {
        stored.retainAfter(LAYER, 0);
        fixture.disk.setFreeBytes(0);

        appendAndRelease(300);

        assertThat(stored.getBaseIndex(LAYER)).isGreaterThan(250);
        assertThat(fixture.listSegments()).hasSizeLessThan(6);
    }

    @Test
    void retentionYieldsToACompaction() throws IOException {
        stored.retainAfter(LAYER, 0);
        appendAndRelease(300);

        assertThat(process.<Boolean>awaitResult(process.storage.getCompaction()::startCleanSegments))
                .isTrue();
        assertThat(process.<Boolean>awaitResult(process.storage.getCompaction()::deleteObsoleteFiles))
                .isTrue();

        assertThat(stored.getBaseIndex(LAYER)).isEqualTo(300);
        assertThat(fixture.listSegments()).hasSize(1);
        appendAndRelease(50);
        verifyReadsAfter(300);
    }

    @Test
    void aStartNeitherReplaysNorKeepsRetainedSegments() throws IOException {
        stored.retainAfter(LAYER, 0);
        appendAndRelease(300);
        process.createSnapshot(300);

        StorageProcess restarted = fixture.restartProcess();
        restarted.runUntilIdle();

        assertThat(restarted.entries.firstKey()).isGreaterThan(250);
        assertThat(fixture.listSegments()).hasSizeLessThan(6);
    }

    @Test
    void damageRaisesTheBaseIndexAndStopsNothing() throws IOException {
        stored.retainAfter(LAYER, 0);
        appendAndRelease(100);
        fixture.flipBit(fixture.listSegments().get(2), 100);

        long index = 0;
        for (int entryCount = 1; entryCount > 0; index += entryCount) {
            entryCount = verifyRead(LAYER, index);
        }

        assertThat(stored.getBaseIndex(LAYER)).isBetween(index + 1, index + 10);
        verifyReadsAfter(stored.getBaseIndex(LAYER));
        assertThat(process.fatalErrors).isEmpty();
    }

    @Test
    void anInstalledSnapshotHidesTheEarlierHistoryAtTheSameIndex() {
        appendEntries(LAYER, 3);
        process.createSnapshot(3);

        wal.appendEntries(new Position(LAYER, epoch + 1, 3), 3, EntryBatch.EMPTY);
        process.storage.getSnapshots().loadSnapshot(() -> {});

        assertThat(stored.getBaseIndex(LAYER)).isEqualTo(3);
    }

    private void appendAndRelease(int entryCount) {
        for (int count = 1; count <= entryCount; count++) {
            appendEntries(LAYER, 1);
            process.syncWal();
            if (count % 25 == 0) {
                wal.releasePrefix(wal.createMark(), Long.MAX_VALUE, Long.MAX_VALUE);
            }
            process.runUntilIdle();
        }
    }

    private void appendEntries(Layer layer, int entryCount) {
        List<ByteBuffer> log = logs.get(layer);
        int previousIndex = log.size();
        for (int count = 0; count < entryCount; count++) {
            byte[] bytes = new byte[EntryFormat.HEADER_BYTES + fixture.random.nextInt(count == 2 ? 600 : 150)];
            fixture.random.nextBytes(bytes);
            log.add(ByteBuffer.wrap(bytes)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(0, bytes.length)
                    .putLong(EPOCH_OFFSET, epoch));
        }
        wal.appendEntries(
                getPosition(layer, previousIndex),
                0,
                new EntryBatch(entryCount, joinEntries(layer, previousIndex, entryCount)));
    }

    private void verifyReadsAfter(long startIndex) {
        for (long index = startIndex; index < logs.get(LAYER).size(); ) {
            int entryCount = verifyRead(LAYER, index);
            assertThat(entryCount).as("the entries after index %d", index).isPositive();
            index += entryCount;
        }
    }

    /** Returns the number of entries that the read yields, or 0 if they are unavailable. */
    private int verifyRead(Layer layer, long previousIndex) {
        long lastIndex = fixture.random.nextLong(previousIndex, logs.get(layer).size()) + 1;
        Optional<Read> result = process.awaitResult(callback ->
                stored.readEntries(layer, previousIndex, lastIndex, MAX_READ_BYTES, new StoredLog.Reader() {
                    @Override
                    public void onEntries(Position previous, EntryBatch entries) {
                        callback.accept(Optional.of(new Read(previous, entries)));
                    }

                    @Override
                    public void onUnavailable() {
                        callback.accept(Optional.empty());
                    }
                }));
        if (result.isEmpty()) {
            return 0;
        }
        EntryBatch entries = result.get().entries();
        assertThat(result.get().previous()).isEqualTo(getPosition(layer, (int) previousIndex));
        assertThat((long) entries.entryCount()).isBetween(1L, lastIndex - previousIndex);
        assertThat(entries.bytes()).isEqualTo(joinEntries(layer, (int) previousIndex, entries.entryCount()));
        assertThat(entries.entryCount() == 1 || entries.getByteCount() <= MAX_READ_BYTES)
                .isTrue();
        return entries.entryCount();
    }

    private Position getPosition(Layer layer, int index) {
        return new Position(
                layer, index == 0 ? 0 : EntryFormat.getEpoch(logs.get(layer).get(index - 1), 0), index);
    }

    private ByteBuffer joinEntries(Layer layer, int previousIndex, int entryCount) {
        List<ByteBuffer> entries = logs.get(layer).subList(previousIndex, previousIndex + entryCount);
        ByteBuffer bytes =
                ByteBuffer.allocate(entries.stream().mapToInt(ByteBuffer::limit).sum());
        entries.forEach(entry -> bytes.put(entry.duplicate()));
        return bytes.flip();
    }
}
