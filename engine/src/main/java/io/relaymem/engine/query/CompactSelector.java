package io.relaymem.engine.query;

import io.relaymem.api.vector.VectorEncoding;
import io.relaymem.api.vector.VectorType;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.vector.QueryVector;
import io.relaymem.engine.vector.UpperBounds;
import io.relaymem.engine.vector.VectorBlock;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Like a {@link CandidateSelector}, for float16 and int8 vectors. They have no index, which would take half as much memory
 * again, so it bounds their scores in the records. One thread reuses an instance.
 */
final class CompactSelector {
    static final int MAX_RECORD_COUNT = VectorSlotRange.MAX_SLOT_COUNT;

    private static final int BATCH_SIZE = 32;

    private final UpperBounds bounds = new UpperBounds(MAX_RECORD_COUNT);
    private final long[] records = new long[MAX_RECORD_COUNT];
    private final int[] indexes = new int[MAX_RECORD_COUNT + UpperBounds.INDEX_PADDING];
    private final long[] batchVectors = new long[BATCH_SIZE];
    private final float[] batchBounds = new float[BATCH_SIZE];
    private final Prefetcher prefetcher = new Prefetcher();
    private int recordCount;
    private int batchCount;
    private VectorType batchType = VectorType.INT8;

    /** Ignores the records of {@code found} that have no compact vector. */
    void computeBounds(LongArrayList found, QueryVector query) {
        recordCount = 0;
        batchCount = 0;
        MemoryRecord.prefetchHeaders(found, prefetcher);
        for (int i = 0; i < found.size(); i++) {
            long record = found.getLong(i);
            if (MemoryRecord.hasCompactVector(record)) {
                addRecord(record, query);
            }
        }
        finishBatch(query);
        bounds.setSize(recordCount);
    }

    /** See {@link CandidateSelector#selectRecords}. */
    float selectRecords(float cutoff, int targetCount, LongArrayList selected) {
        float threshold = bounds.findThreshold(cutoff, targetCount, targetCount);
        int count = bounds.collectAtLeast(threshold, indexes);
        for (int i = 0; i < count; i++) {
            bounds.getValues()[indexes[i]] = VectorBlock.EXCLUDED;
            selected.add(records[indexes[i]]);
        }
        return threshold;
    }

    private void addRecord(long record, QueryVector query) {
        VectorType type = MemoryRecord.getVectorType(record);
        if (batchCount == BATCH_SIZE || type != batchType) {
            finishBatch(query);
            batchType = type;
        }
        batchVectors[batchCount++] = MemoryRecord.getVectorAddress(record);
        records[recordCount++] = record;
    }

    private void finishBatch(QueryVector query) {
        if (batchCount > 0) {
            prefetcher.loadRanges(
                    batchVectors, batchCount, VectorEncoding.getByteCount(batchType, query.getDimension()));
            query.getCompactWeights(batchType).computeUpperBounds(batchVectors, batchCount, batchBounds);
            System.arraycopy(batchBounds, 0, bounds.getValues(), recordCount - batchCount, batchCount);
            batchCount = 0;
        }
    }
}
