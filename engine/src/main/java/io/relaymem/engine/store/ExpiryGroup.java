package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.Prefetcher;

/**
 * The off-heap layout of a set of memories whose totals expire through one {@link ExpiryTree}. A group is its address. Each hash
 * slot has a <i>shared</i> group, whose tree's items are namespaces. A namespace with many expiring memories has a
 * <i>dedicated</i> one, which uses the namespace's own tree.
 */
final class ExpiryGroup {
    private static final int TREE_FIELD = 0;
    private static final int NEXT_EXPIRY = TREE_FIELD + Long.BYTES;
    private static final int WRITE_TIME = NEXT_EXPIRY + Long.BYTES;
    private static final int NAMESPACE = WRITE_TIME + Long.BYTES;
    private static final int SHARED_TREE = NAMESPACE + Long.BYTES;
    private static final int POSITION = SHARED_TREE + Long.BYTES;
    private static final int BYTES = POSITION + Integer.BYTES;

    private ExpiryGroup() {}

    /** Creates the dedicated group of {@code namespace}, or a shared one if that is null. */
    static long create(Allocator allocator, long namespace) {
        long group = allocator.allocateZeroed(BYTES);
        long treeField = namespace == NULL
                ? group + SHARED_TREE
                : ExpiryHeader.getTreeField(Namespace.getExpiryHeader(namespace));
        putLong(group + TREE_FIELD, treeField);
        putLong(group + NAMESPACE, namespace);
        setNextExpiryMs(group, MemoryRecord.NO_EXPIRY);
        setWriteTimeMs(group, Expiry.NOTHING_EXPIRED);
        return group;
    }

    static boolean isDedicated(long group) {
        return getNamespace(group) != NULL;
    }

    /** Returns the namespace of a dedicated group, or null. */
    static long getNamespace(long group) {
        return getLong(group + NAMESPACE);
    }

    /** Returns the tree, which includes what has expired and is still stored. */
    static long getTree(long group) {
        return getLong(getLong(group + TREE_FIELD));
    }

    static void setTree(long group, long tree) {
        putLong(getLong(group + TREE_FIELD), tree);
    }

    /** Returns the earliest time in the tree that has not expired. All earlier ones have. */
    static long getNextExpiryMs(long group) {
        return getLong(group + NEXT_EXPIRY);
    }

    static void setNextExpiryMs(long group, long timeMs) {
        putLong(group + NEXT_EXPIRY, timeMs);
    }

    static boolean hasExpiredEntry(long group) {
        return ExpiryTree.findFirstTimeMs(getTree(group)) < getNextExpiryMs(group);
    }

    /** Returns the time up to which a write has expired a dedicated group. It may be ahead of the slot's time. */
    static long getWriteTimeMs(long group) {
        return getLong(group + WRITE_TIME);
    }

    static void setWriteTimeMs(long group, long timeMs) {
        putLong(group + WRITE_TIME, timeMs);
    }

    /** Returns the address of the group's position in the heap of its slot. */
    static long getPositionField(long group) {
        return group + POSITION;
    }

    static void prefetchFields(long group, Prefetcher prefetcher) {
        prefetcher.addRange(group, BYTES);
    }
}
