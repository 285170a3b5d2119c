package io.relaymem.engine.query;

import io.relaymem.engine.store.VectorIndex;
import io.relaymem.engine.vector.QueryWeights;
import io.relaymem.engine.vector.VectorBlock;

/** The vector slots of one step of a search. {@code startSlot} starts a block. */
record VectorSlotRange(VectorIndex vectors, long namespace, int startSlot, int slotCount, QueryWeights query) {
    static final int MAX_SLOT_COUNT = VectorBlock.MAX_SCANNED_LANE_COUNT;
}
