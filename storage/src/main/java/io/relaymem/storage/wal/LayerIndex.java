package io.relaymem.storage.wal;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Locates the entries of one layer in the WAL's segments. It covers only the records since the log was last truncated or
 * restarted, so no record that it names has been superseded. It is confined to the replica's thread.
 */
final class LayerIndex {
    private static final long NO_INDEX = Long.MAX_VALUE;

    private final int maxRangeBytes;

    /** The written batches by the index of their last entry. */
    private final TreeMap<Long, BatchRange> rangesByEndIndex = new TreeMap<>();

    private long baseIndex = NO_INDEX;
    private long appendedIndex = NO_INDEX;

    /** The mark of the first record that this index may cover. */
    private long firstMark;

    LayerIndex(int maxRangeBytes) {
        this.maxRangeBytes = maxRangeBytes;
    }

    long getBaseIndex() {
        return baseIndex;
    }

    /** Notes the record {@code mark}, which holds the entries after {@code previousIndex} through {@code endIndex}. */
    void recordAppend(long mark, long previousIndex, long endIndex) {
        if (previousIndex != appendedIndex) {
            restartAfter(previousIndex, mark);
        }
        appendedIndex = endIndex;
    }

    /** Forgets all records before {@code nextMark}. */
    void clear(long nextMark) {
        restartAfter(appendedIndex, nextMark);
    }

    /** Notes that {@code batch} is written. Its last record of this layer is {@code mark}, and ends at {@code endIndex}. */
    void recordWrite(long mark, long endIndex, BatchRange batch) {
        Map.Entry<Long, BatchRange> last = rangesByEndIndex.lastEntry();
        if (mark < firstMark || endIndex <= (last == null ? baseIndex : last.getKey())) {
            return;
        }
        long startOffset = batch.startOffset();
        if (last != null
                && last.getValue().segmentNumber() == batch.segmentNumber()
                && batch.endOffset() - last.getValue().startOffset() <= maxRangeBytes) {
            startOffset = rangesByEndIndex.pollLastEntry().getValue().startOffset();
        }
        rangesByEndIndex.put(endIndex, new BatchRange(batch.segmentNumber(), startOffset, batch.endOffset()));
    }

    /** Returns the batches that hold the entry after {@code previousIndex}, or null if it is dropped or not written yet. */
    @Nullable
    BatchRange findRange(long previousIndex) {
        Map.Entry<Long, BatchRange> entry = rangesByEndIndex.higherEntry(previousIndex);
        return previousIndex < baseIndex || entry == null ? null : entry.getValue();
    }

    void dropSegmentsBefore(long segmentNumber) {
        while (!rangesByEndIndex.isEmpty()
                && rangesByEndIndex.firstEntry().getValue().segmentNumber() < segmentNumber) {
            baseIndex = rangesByEndIndex.pollFirstEntry().getKey();
        }
    }

    /** Raises the base index above the entries of {@code range}. */
    void dropThrough(BatchRange range) {
        dropSegmentsBefore(range.segmentNumber());
        while (!rangesByEndIndex.isEmpty()
                && rangesByEndIndex.firstEntry().getValue().segmentNumber() == range.segmentNumber()
                && rangesByEndIndex.firstEntry().getValue().startOffset() <= range.startOffset()) {
            baseIndex = rangesByEndIndex.pollFirstEntry().getKey();
        }
    }

    private void restartAfter(long index, long mark) {
        rangesByEndIndex.clear();
        baseIndex = index;
        firstMark = mark;
    }
}
