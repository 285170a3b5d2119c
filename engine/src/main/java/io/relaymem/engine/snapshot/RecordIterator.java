package io.relaymem.engine.snapshot;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.Pin;
import io.relaymem.engine.store.RecordKey;
import io.relaymem.engine.store.VersionIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparator;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;

/**
 * Iterates over a pinned namespace's records above a version, in the version index's order. It merges the records that
 * are still in the index with those that the writer has removed, and holds the lock only to copy a batch of addresses.
 */
final class RecordIterator {
    private static final int BATCH_SIZE = 256;
    private static final int PREFETCHED_RECORD_COUNT = 16;
    private static final LongComparator ORDER = MemoryRecord::compareVersionOrder;

    private final Pin pin;
    private final RecordKey firstKey;
    private final LongArrayList batch = new LongArrayList();
    private final LongHeapPriorityQueue removedRecords = new LongHeapPriorityQueue(ORDER);
    private int batchPosition;
    private int knownRemovalCount;
    private boolean isLastBatch;

    /** Iterates over the records that a snapshot at {@code baseIndex} lacks. */
    RecordIterator(Pin pin, long baseIndex) {
        this.pin = pin;
        this.firstKey = pin.getFirstKeyAfter(baseIndex);
    }

    /** Returns the next record, or null after the last. */
    long nextRecord() {
        if (batchPosition == batch.size() && !isLastBatch) {
            fetchBatch();
        }
        boolean hasIndexed = batchPosition < batch.size();
        if (hasIndexed
                && (removedRecords.isEmpty()
                        || ORDER.compare(batch.getLong(batchPosition), removedRecords.firstLong()) < 0)) {
            if (batchPosition % PREFETCHED_RECORD_COUNT == 0) {
                prefetchRecords();
            }
            return batch.getLong(batchPosition++);
        }
        return removedRecords.isEmpty() ? NULL : removedRecords.dequeueLong();
    }

    private void prefetchRecords() {
        Prefetcher prefetcher = Prefetcher.getForCurrentThread();
        int end = Math.min(batch.size(), batchPosition + PREFETCHED_RECORD_COUNT);
        for (int position = batchPosition; position < end; position++) {
            prefetcher.loadTwelveLines(batch.getLong(position));
        }
    }

    private void fetchBatch() {
        long lastFetched = batch.isEmpty() ? NULL : batch.topLong();
        long[] removals;
        pin.getShard().lockRead();
        try {
            copyRecordsAfter(lastFetched);
            LongArrayList allRemovals = pin.getRemovedRecords();
            removals = Arrays.copyOfRange(allRemovals.elements(), knownRemovalCount, allRemovals.size());
        } finally {
            pin.getShard().unlockRead();
        }
        knownRemovalCount += removals.length;
        for (long record : removals) {
            // A record up to lastFetched was in an earlier batch before the writer removed it.
            if (lastFetched == NULL ? !firstKey.follows(record) : ORDER.compare(record, lastFetched) > 0) {
                removedRecords.enqueue(record);
            }
        }
    }

    private void copyRecordsAfter(long lastFetched) {
        long namespace = pin.getNamespace();
        long lastPosition = pin.getEndKey().findPreviousPosition(namespace);
        long position = lastFetched == NULL
                ? firstKey.findPreviousPosition(namespace)
                : VersionIndex.findPositionAtOrBefore(namespace, lastFetched);
        batch.clear();
        batchPosition = 0;
        while (position < lastPosition && batch.size() < BATCH_SIZE) {
            position = VersionIndex.getNextPosition(namespace, position);
            batch.add(VersionIndex.getRecord(namespace, position));
        }
        isLastBatch = position >= lastPosition;
    }
}
