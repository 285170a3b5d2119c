package io.relaymem.engine.copy;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.compat.Version2IdExport;
import io.relaymem.engine.copy.PendingChanges.Changes;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.Expiry;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.RecordKey;
import io.relaymem.engine.store.RequestIdExport;
import io.relaymem.engine.store.VersionIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Produces the chunks that make another cluster's copy of some slots equal to one partition of this node, while the partition
 * keeps changing. It sends stored records, not commands, so the target decides nothing. It pins nothing and outlives no process.
 */
public final class PartitionExport {
    /** With names and ids of 40 bytes, the changes of all partitions then take up to about 100 MB of heap. */
    private static final int MAX_PENDING_ITEM_COUNT = 1 << 15;

    private static final int NAMES_PER_SCAN_STEP = 16;
    private static final int SCAN_COST_BYTES = 128 * NAMES_PER_SCAN_STEP;
    private static final int PREFETCHED_RECORD_COUNT = 16;

    private final MemoryStore memories;
    private final BitSet slots;
    private final NameScan scan;
    private final PendingChanges pending;
    private final RequestIdExport requestIds;

    /** Null except in the first partition. */
    private final @Nullable Version2IdExport version2Ids;

    private final LongArrayList records = new LongArrayList();
    private boolean hasExpiringMemory;

    /** Replaces any earlier export of the partition. {@link #close} must follow. */
    public PartitionExport(EngineState state, int partition, BitSet slots) {
        this.memories = state.getStores().get(partition);
        this.slots = slots;
        this.scan = new NameScan(memories, slots);
        this.pending = new PendingChanges(slots, scan, MAX_PENDING_ITEM_COUNT);
        this.requestIds = new RequestIdExport(state.getRequestIds(), partition, slots);
        this.version2Ids = partition == 0 ? new Version2IdExport(state.getRequestIds()) : null;
        memories.getChangeListener().set(pending);
    }

    /** Returns about {@code budgetBytes} of changes. The caller is the partition's writer, between two entries. */
    public ExportedChunk exportChunk(int budgetBytes, long sourceIndex) {
        if (pending.hasOverflowed()
                || !pending.equals(memories.getChangeListener().get())) {
            throw new ExportInterruptedException("the copy fell too far behind the writes");
        }
        FrameWriter output = new FrameWriter(budgetBytes + budgetBytes / 4);
        boolean isComplete = exportVersion2Ids(budgetBytes, output)
                && exportMemories(budgetBytes, output)
                && requestIds.exportIds(Math.max(1, budgetBytes - output.getByteCount()), output);
        return new ExportedChunk(
                output.getFrames(),
                sourceIndex,
                isComplete ? Long.valueOf(memories.getSlotTotals().sumDigests(slots)) : null,
                hasExpiringMemory);
    }

    /** Any thread may call this. */
    public void close() {
        memories.getChangeListener().compareAndSet(pending, null);
    }

    /** Returns false if the chunk must end. */
    private boolean exportVersion2Ids(int budgetBytes, FrameWriter output) {
        if (version2Ids == null || version2Ids.isComplete()) {
            return true;
        }
        byte[] exported = version2Ids.exportIds(Math.max(1, budgetBytes));
        if (exported.length > 0) {
            output.addFrame(ExportFrameType.VERSION_2_IDS, exported);
        }
        return exported.length == 0 && version2Ids.isComplete();
    }

    /** The scan goes first, so that a busy namespace is not sent again and again meanwhile. Returns whether nothing remains. */
    private boolean exportMemories(int budgetBytes, FrameWriter output) {
        for (int maxBytes = budgetBytes; output.getByteCount() < maxBytes; ) {
            Changes first = pending.peekFirst();
            boolean canWait =
                    first == null || (!first.isScanned && pending.getItemCount() < MAX_PENDING_ITEM_COUNT / 4);
            if (canWait && !scan.isComplete()) {
                scan.scanNames(NAMES_PER_SCAN_STEP).forEach(pending::addScannedName);
                maxBytes -= SCAN_COST_BYTES;
            } else if (first == null) {
                return true;
            } else if (exportChanges(first, maxBytes, output)) {
                pending.removeFirst();
            }
        }
        return false;
    }

    /** Returns whether all of {@code changes} fit. It adds at least one. */
    private boolean exportChanges(Changes changes, int maxBytes, FrameWriter output) {
        output.addFrame(ExportFrameType.NAMESPACE, changes.name);
        if (changes.isReset) {
            output.addFrame(ExportFrameType.RESET, new byte[0]);
            changes.isReset = false;
        }
        while (!changes.deletedIds.isEmpty()) {
            output.addFrame(ExportFrameType.DELETION, pending.removeDeletedId(changes));
            if (output.getByteCount() >= maxBytes) {
                return false;
            }
        }
        long namespace = memories.findNamespace(changes.name);
        if (changes.firstKey == null || namespace == NULL) {
            return true;
        }
        Namespace.verifyName(namespace);
        long nextRecord = exportRecords(namespace, changes.firstKey, maxBytes, output);
        changes.firstKey = nextRecord == NULL ? null : RecordKey.of(nextRecord);
        return nextRecord == NULL;
    }

    /** Returns the first record that did not fit, or null. */
    private long exportRecords(long namespace, RecordKey firstKey, int maxBytes, FrameWriter output) {
        long expiryTimeMs = memories.getExpiryTimeMs(namespace);
        long position = VersionIndex.getNextPosition(namespace, firstKey.findPreviousPosition(namespace));
        for (boolean isFirst = true; position != VersionIndex.NO_POSITION; ) {
            records.clear();
            for (;
                    position != VersionIndex.NO_POSITION && records.size() < PREFETCHED_RECORD_COUNT;
                    position = VersionIndex.getNextPosition(namespace, position)) {
                records.add(VersionIndex.getRecord(namespace, position));
            }
            MemoryRecord.prefetchRecords(records, Prefetcher.getForCurrentThread());
            for (int i = 0; i < records.size(); i++, isFirst = false) {
                if (!isFirst && output.getByteCount() >= maxBytes) {
                    return records.getLong(i);
                }
                exportRecord(records.getLong(i), expiryTimeMs, output);
            }
        }
        return NULL;
    }

    private void exportRecord(long record, long expiryTimeMs, FrameWriter output) {
        if (Expiry.isRecordExpired(record, expiryTimeMs)) {
            // It may have replaced a record that the copy has.
            output.addFrame(ExportFrameType.DELETION, MemoryRecord.copyId(record));
        } else {
            output.addFrame(
                    ExportFrameType.RECORD, MemoryRecord.getImageAddress(record), MemoryRecord.getImageLength(record));
            hasExpiringMemory |= MemoryRecord.hasExpiry(record);
        }
        MemoryRecord.verifyChecksum(record);
    }
}
