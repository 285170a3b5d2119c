package io.relaymem.engine.query;

import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.vector.FineCodes;
import io.relaymem.engine.vector.QueryWeights;
import io.relaymem.engine.vector.UpperBounds;
import io.relaymem.engine.vector.VectorBlock;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Finds the few records in a range of vector slots that a search must score exactly. The first pass bounds all scores by
 * the coarse codes. The most promising slots then move to a pool, with tighter bounds from their fine codes. Each slot is
 * in one of the two lists of bounds until it is selected. One thread reuses an instance.
 */
final class CandidateSelector {
    private static final int MAX_SLOT_COUNT = VectorSlotRange.MAX_SLOT_COUNT;

    /** Refining a slot costs less than the bisection steps that would avoid it. */
    private static final int MAX_REFINED_PER_RESULT = 5;

    private static final int REFINEMENT_BATCH_SIZE = 64;

    private final UpperBounds coarseBounds = new UpperBounds(MAX_SLOT_COUNT);
    private final UpperBounds poolBounds = new UpperBounds(MAX_SLOT_COUNT);

    /** For each slot in the pool, a value that its score probably reaches. It affects speed, but no result. */
    private final UpperBounds poolEstimates = new UpperBounds(MAX_SLOT_COUNT);

    private final long[] poolRecords = new long[MAX_SLOT_COUNT];
    private final int[] indexes = new int[MAX_SLOT_COUNT + UpperBounds.INDEX_PADDING];
    private final long[] entries = new long[REFINEMENT_BATCH_SIZE];
    private final int[] sums = new int[REFINEMENT_BATCH_SIZE];
    private final CoarseScan coarseScan = new CoarseScan();
    private final Prefetcher prefetcher = new Prefetcher();

    /** Runs the first pass, and excludes the slots whose signature lacks a bit of {@code tagSignature}. */
    void computeBounds(VectorSlotRange range, int tagSignature) {
        coarseScan.computeBounds(range, tagSignature, coarseBounds.getValues());
        coarseBounds.setSize(range.slotCount());
        poolBounds.setSize(0);
    }

    /**
     * Adds to {@code records} those that may be among the best {@code targetCount} and may reach {@code cutoff}, unless they
     * were selected before. Returns a value above the score of every record that is still not selected.
     */
    float selectRecords(VectorSlotRange range, float cutoff, int targetCount, LongArrayList records) {
        float refinedThreshold;
        float threshold = coarseBounds.findThreshold(cutoff, targetCount, MAX_REFINED_PER_RESULT * targetCount);
        // More slots in the pool never lower its threshold, so there are at most two iterations.
        float minThreshold = cutoff;
        do {
            refinedThreshold = threshold;
            refineSlots(range, coarseBounds.collectAtLeast(threshold, indexes));
            threshold = poolEstimates.findThreshold(minThreshold, targetCount, targetCount);
            minThreshold = threshold;
        } while (threshold < refinedThreshold);
        int count = poolBounds.collectAtLeast(threshold, indexes);
        for (int i = 0; i < count; i++) {
            poolBounds.getValues()[indexes[i]] = VectorBlock.EXCLUDED;
            records.add(poolRecords[indexes[i]]);
        }
        return threshold;
    }

    /** Moves the first {@code count} slots of {@link #indexes} to the pool. */
    private void refineSlots(VectorSlotRange range, int count) {
        int poolSize = poolBounds.getSize();
        for (int first = 0; first < count; first += REFINEMENT_BATCH_SIZE) {
            int batchSize = Math.min(count - first, REFINEMENT_BATCH_SIZE);
            for (int i = 0; i < batchSize; i++) {
                entries[i] = range.vectors().getFineEntry(range.namespace(), range.startSlot() + indexes[first + i]);
            }
            // The hardware prefetches adjacent entries, and that overlaps with the arithmetic.
            if (2 * count < range.slotCount()) {
                prefetcher.loadRanges(entries, batchSize, range.query().getFineEntryReadBytes());
            }
            range.query().computeFineSums(entries, batchSize, sums);
            for (int i = 0; i < batchSize; i++) {
                refineSlot(range.query(), entries[i], sums[i], indexes[first + i], poolSize + first + i);
            }
        }
        poolBounds.setSize(poolSize + count);
        poolEstimates.setSize(poolSize + count);
    }

    private void refineSlot(QueryWeights query, long entry, int sum, int index, int poolIndex) {
        long column = coarseScan.getColumn(index);
        float bound =
                FineCodes.refineBound(entry, column, query, sum, coarseBounds.getValues()[index]);
        coarseBounds.getValues()[index] = VectorBlock.EXCLUDED;
        poolRecords[poolIndex] = FineCodes.getRecord(entry);
        poolBounds.getValues()[poolIndex] = bound;
        poolEstimates.getValues()[poolIndex] =
                bound - query.getMarginFactor() * FineCodes.computeMargin(entry, column, query);
    }
}
