package io.relaymem.engine.query;

import static io.relaymem.engine.query.VectorSlotRange.MAX_SLOT_COUNT;
import static io.relaymem.engine.vector.VectorBlock.LANE_COUNT;

import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.VectorIndex;
import io.relaymem.engine.vector.VectorBlock;
import java.util.Arrays;

/** The first pass of a search, which bounds the scores of a range of slots by their coarse codes. One thread reuses an instance. */
final class CoarseScan {
    private static final int ALL_LANES = (1 << LANE_COUNT) - 1;

    /** The codes of a batch stay in the second-level cache until they are multiplied. */
    private static final int BATCH_SIZE = 32;

    private final long[] blocks = new long[MAX_SLOT_COUNT / LANE_COUNT];

    /** For each block, the lanes whose tag signature matches. */
    private final int[] laneMasks = new int[blocks.length];

    private final int[] sums = new int[MAX_SLOT_COUNT];
    private final long[] batchCodes = new long[BATCH_SIZE + LANE_COUNT];
    private final int[] batchIndexes = new int[batchCodes.length];
    private final int[] batchSums = new int[batchCodes.length];
    private final Prefetcher prefetcher = new Prefetcher();

    /** Writes the bound of each slot. Those whose signature lacks a bit of {@code tagSignature} are excluded. */
    void computeBounds(VectorSlotRange range, int tagSignature, float[] bounds) {
        int blockCount = Math.ceilDiv(range.slotCount(), LANE_COUNT);
        findBlocks(range, blockCount, tagSignature);
        if (VectorBlock.isInterleaved(range.vectors().getDimension())) {
            range.query().computeInterleavedSums(blocks, blockCount, sums);
        } else {
            computeContiguousSums(range, blockCount, tagSignature != 0);
        }
        range.query().computeUpperBounds(blocks, blockCount, sums, bounds);
        if (tagSignature != 0) {
            excludeMismatches(blockCount, bounds);
        }
    }

    /** Returns the column of the slot at {@code index} in the last range. */
    long getColumn(int index) {
        return VectorBlock.getColumn(blocks, index);
    }

    private void findBlocks(VectorSlotRange range, int blockCount, int tagSignature) {
        VectorIndex vectors = range.vectors();
        vectors.findBlocks(range.namespace(), range.startSlot(), blockCount, blocks);
        if (tagSignature == 0) {
            Arrays.fill(laneMasks, 0, blockCount, ALL_LANES);
            return;
        }
        for (int i = 0; i < blockCount; i++) {
            vectors.prefetchSignatures(range.namespace(), range.startSlot() + i * LANE_COUNT, prefetcher);
            prefetcher.addRange(blocks[i], VectorBlock.HEADER_BYTES);
        }
        prefetcher.loadLines();
        for (int i = 0; i < blockCount; i++) {
            laneMasks[i] = vectors.matchSignatures(range.namespace(), range.startSlot() + i * LANE_COUNT, tagSignature);
        }
    }

    private void computeContiguousSums(VectorSlotRange range, int blockCount, boolean isSparse) {
        int dimension = range.vectors().getDimension();
        int count = 0;
        for (int block = 0; block < blockCount; block++) {
            for (int mask = laneMasks[block]; mask != 0; mask &= mask - 1) {
                int lane = Integer.numberOfTrailingZeros(mask);
                batchCodes[count] = VectorBlock.getCodes(blocks[block], lane, dimension);
                batchIndexes[count++] = block * LANE_COUNT + lane;
            }
            if (count >= BATCH_SIZE || block == blockCount - 1) {
                // The hardware prefetches adjacent codes, and that overlaps with the arithmetic.
                if (isSparse) {
                    prefetcher.loadRanges(batchCodes, count, VectorBlock.getCodeBytes(dimension));
                }
                range.query().computeContiguousSums(batchCodes, count, batchSums);
                for (int i = 0; i < count; i++) {
                    sums[batchIndexes[i]] = batchSums[i];
                }
                count = 0;
            }
        }
    }

    private void excludeMismatches(int blockCount, float[] bounds) {
        for (int block = 0; block < blockCount; block++) {
            for (int mask = laneMasks[block] ^ ALL_LANES; mask != 0; mask &= mask - 1) {
                bounds[block * LANE_COUNT + Integer.numberOfTrailingZeros(mask)] = VectorBlock.EXCLUDED;
            }
        }
    }
}
