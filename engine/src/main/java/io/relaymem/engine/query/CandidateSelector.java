package io.relaymem.engine.query;

import static io.relaymem.engine.vector.VectorBlock.LANE_COUNT;

import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.VectorIndex;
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
    static final int MAX_SLOT_COUNT = 2048;

    /** Refining a slot costs less than the bisection steps that would avoid it. */
    private static final int MAX_REFINED_PER_RESULT = 5;

    /** A score rarely lies further below its bound than this multiple of the bound's margin. */
    private static final float MARGIN_FACTOR = 1.25f;

    private static final int REFINEMENT_BATCH_SIZE = 96;

    private final UpperBounds coarseBounds = new UpperBounds(MAX_SLOT_COUNT);
    private final UpperBounds poolBounds = new UpperBounds(MAX_SLOT_COUNT);

    /** For each slot in the pool, a value that its score probably reaches. It affects speed, but no result. */
    private final UpperBounds poolEstimates = new UpperBounds(MAX_SLOT_COUNT);

    private final long[] poolEntries = new long[MAX_SLOT_COUNT];
    private final int[] indexes = new int[MAX_SLOT_COUNT + UpperBounds.INDEX_PADDING];
    private final int[] sums = new int[MAX_SLOT_COUNT];
    private final long[] blocks = new long[MAX_SLOT_COUNT / LANE_COUNT];
    private final Prefetcher prefetcher = new Prefetcher();

    /** The slots of one step. {@code startSlot} starts a block. */
    record SlotRange(VectorIndex vectors, long namespace, int startSlot, int slotCount, QueryWeights query) {}

    /** Runs the first pass, and excludes the slots whose signature lacks a bit of {@code tagSignature}. */
    void computeBounds(SlotRange range, int tagSignature) {
        float[] bounds = coarseBounds.getValues();
        int blockCount = Math.ceilDiv(range.slotCount, LANE_COUNT);
        for (int i = 0; i < blockCount; i++) {
            blocks[i] = range.vectors.getBlock(range.namespace, range.startSlot + i * LANE_COUNT);
            if (tagSignature != 0) {
                range.vectors.prefetchSignatures(range.namespace, range.startSlot + i * LANE_COUNT, prefetcher);
            }
        }
        prefetcher.loadLines();
        loadBlocks(blockCount, range.vectors.getBlockBytes());
        VectorBlock.computeUpperBounds(blocks, blockCount, range.query, sums, bounds);
        if (tagSignature != 0) {
            range.vectors.excludeMismatches(range.namespace, range.startSlot, range.slotCount, tagSignature, bounds);
        }
        coarseBounds.setSize(range.slotCount);
        poolBounds.setSize(0);
    }

    /**
     * Adds to {@code records} those that may be among the best {@code targetCount} and may reach {@code cutoff}, unless they
     * were selected before. Returns a value above the score of every record that is still not selected.
     */
    float selectRecords(SlotRange range, float cutoff, int targetCount, LongArrayList records) {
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
            records.add(FineCodes.getRecord(poolEntries[indexes[i]]));
        }
        return threshold;
    }

    /** Loads each run of adjacent blocks in one loop. */
    private void loadBlocks(int blockCount, int blockBytes) {
        int first = 0;
        for (int i = 1; i <= blockCount; i++) {
            if (i == blockCount || blocks[i] != blocks[i - 1] + blockBytes) {
                prefetcher.loadRange(blocks[first], (i - first) * blockBytes);
                first = i;
            }
        }
    }

    /** Moves the first {@code count} slots of {@link #indexes} to the pool. */
    private void refineSlots(SlotRange range, int count) {
        int poolSize = poolBounds.getSize();
        for (int first = 0; first < count; first += REFINEMENT_BATCH_SIZE) {
            int end = Math.min(count, first + REFINEMENT_BATCH_SIZE);
            for (int i = first; i < end; i++) {
                poolEntries[poolSize + i] = range.vectors.getFineEntry(range.namespace, range.startSlot + indexes[i]);
                range.vectors.prefetchFineEntry(poolEntries[poolSize + i], prefetcher);
            }
            prefetcher.loadLines();
            for (int i = first; i < end; i++) {
                refineSlot(range.query, indexes[i], poolSize + i);
            }
        }
        poolBounds.setSize(poolSize + count);
        poolEstimates.setSize(poolSize + count);
    }

    private void refineSlot(QueryWeights query, int index, int poolIndex) {
        long entry = poolEntries[poolIndex];
        long column = VectorBlock.getColumn(blocks, index);
        float bound = FineCodes.refineBound(entry, column, query, coarseBounds.getValues()[index]);
        coarseBounds.getValues()[index] = VectorBlock.EXCLUDED;
        poolBounds.getValues()[poolIndex] = bound;
        poolEstimates.getValues()[poolIndex] = bound - MARGIN_FACTOR * FineCodes.computeMargin(entry, column, query);
    }
}
