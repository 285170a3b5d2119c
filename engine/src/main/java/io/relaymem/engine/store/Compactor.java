package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;

import io.relaymem.engine.offheap.Allocator;

/**
 * Defragments the records' memory in bounded steps. If much of it is free but only in small gaps, as after small
 * records gave way to large ones, it slides records down over the gaps, which merges them into one block. Records that
 * a pin can refer to stay where they are.
 */
final class Compactor {
    /** The cost of moving a record, relative to that of skipping one. */
    private static final int MOVE_COST = 16;

    private static final int MIN_BUDGET = 4 * MOVE_COST;
    private static final int MAX_BUDGET = 8_192 * MOVE_COST;

    private final Allocator recordAllocator;
    private final NamespaceTable namespaces;
    private final RecordIndexes indexes;
    private final ExpiryAccounting expiries;

    Compactor(Allocator recordAllocator, NamespaceTable namespaces, RecordIndexes indexes, ExpiryAccounting expiries) {
        this.expiries = expiries;
        this.recordAllocator = recordAllocator;
        this.namespaces = namespaces;
        this.indexes = indexes;
    }

    /** Does work in proportion to the {@code byteCount} about to be written. The caller holds no record's address. */
    void compactForWrite(int byteCount) {
        // The second limit keeps a large write from cycling through a small store whose gaps cannot merge.
        long maxBudget = Math.min(MAX_BUDGET, recordAllocator.getAllocatedBytes() / 256);
        for (long budget = MIN_BUDGET + Math.min(maxBudget, byteCount / 2);
                budget > 0 && recordAllocator.isFragmented(byteCount);
                budget--) {
            long record = recordAllocator.advanceCompaction();
            if (record != NULL && MemoryRecord.getNamespace(record) != NULL) {
                moveRecord(MemoryRecord.getNamespace(record), record);
                budget -= MOVE_COST;
            }
        }
    }

    private void moveRecord(long namespace, long record) {
        namespaces.lockShardOf(namespace);
        if (namespaces.getShardOf(namespace).getPins(namespace).isEmpty()) {
            long moved = recordAllocator.slideBlock(record);
            indexes.relocateRecord(namespace, record, moved);
            if (MemoryRecord.hasExpiry(moved) && !Namespace.isDropped(namespace)) {
                expiries.relocateRecord(namespace, record, moved);
            }
        }
        namespaces.unlockShards();
    }
}
