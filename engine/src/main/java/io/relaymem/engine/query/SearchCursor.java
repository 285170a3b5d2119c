package io.relaymem.engine.query;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.vector.VectorBlock.LANE_COUNT;

import io.relaymem.engine.store.Namespace;
import io.relaymem.engine.store.VectorIndex;
import io.relaymem.engine.store.VersionIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * What a search has yet to scan: first the records with compact vectors, newest first, and then the slots of the vector index,
 * highest first. Each thread of a search claims a part and scans it under one acquisition of the shard's lock. So whenever the
 * writer runs, everything that was claimed has been scanned.
 */
final class SearchCursor {
    /** The pages that one claim may read, however few of their records have the tags. */
    private static final int MAX_PAGE_COUNT = 256;

    /** The newest record that is not claimed, or null. The pin keeps it readable. */
    private long resumeRecord;

    private int remainingRecordCount;
    private int endSlot;

    /** The slots from {@code start} on. */
    record Slots(int start, int count) {}

    SearchCursor(long namespace) {
        endSlot = VectorIndex.getSlotCount(namespace);
        if (VectorIndex.mayHaveCompactVectors(namespace)) {
            resumeRecord = VersionIndex.getRecord(namespace, VersionIndex.getLastPosition(namespace));
            remainingRecordCount = Namespace.getMemoryCount(namespace);
        }
    }

    static int roundUpToBlock(int slotCount) {
        return Math.ceilDiv(slotCount, LANE_COUNT) * LANE_COUNT;
    }

    /** Adds up to {@code maxCount} records whose tag signature matches to {@code records}. Returns false if all were claimed before. */
    synchronized boolean claimRecords(long namespace, int signature, int maxCount, LongArrayList records) {
        if (resumeRecord == NULL) {
            return false;
        }
        long position = VersionIndex.findPositionAtOrBefore(namespace, resumeRecord);
        for (int pageCount = 0;
                position != VersionIndex.NO_POSITION && records.size() < maxCount && pageCount < MAX_PAGE_COUNT;
                pageCount++) {
            position =
                    VersionIndex.collectBackwards(namespace, position, signature, maxCount - records.size(), records);
        }
        resumeRecord = position == VersionIndex.NO_POSITION ? NULL : VersionIndex.getRecord(namespace, position);
        remainingRecordCount = resumeRecord == NULL ? 0 : remainingRecordCount - records.size();
        return true;
    }

    /** {@code maxCount} is a whole number of blocks. The result is empty if all slots were claimed before. */
    synchronized Slots claimSlots(long namespace, int maxCount) {
        int end = Math.min(endSlot, VectorIndex.getSlotCount(namespace));
        endSlot = Math.max(0, roundUpToBlock(end) - maxCount);
        return new Slots(endSlot, end - endSlot);
    }

    /** Returns an upper bound of the records and slots that are not claimed. It is 0 only if none remains. */
    synchronized long countRemaining() {
        return (long) remainingRecordCount + endSlot;
    }
}
