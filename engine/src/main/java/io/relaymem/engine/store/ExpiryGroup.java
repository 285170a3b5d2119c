package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedByte;
import static io.relaymem.engine.offheap.NativeMemory.putByte;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

import io.relaymem.engine.offheap.Allocator;

/**
 * The off-heap layout of a set of memories whose totals expire through one {@link TotalsTree}. A group is its address.
 * Each hash slot has a <i>shared</i> group. A namespace with many expiring memories has a <i>dedicated</i> one.
 */
final class ExpiryGroup {
    private static final int TREE = 0;
    private static final int NEXT_EXPIRY = TREE + Long.BYTES;
    private static final int WRITE_TIME = NEXT_EXPIRY + Long.BYTES;
    private static final int EXPIRED_TOTALS = WRITE_TIME + Long.BYTES;
    private static final int POSITION = EXPIRED_TOTALS + Totals.BYTES;
    private static final int DEDICATED = POSITION + Integer.BYTES;
    private static final int BYTES = DEDICATED + 1;

    private ExpiryGroup() {}

    static long create(Allocator allocator, boolean isDedicated) {
        long group = allocator.allocateZeroed(BYTES);
        setNextExpiryMs(group, MemoryRecord.NO_EXPIRY);
        setWriteTimeMs(group, Expiry.NOTHING_EXPIRED);
        putByte(group + DEDICATED, isDedicated ? 1 : 0);
        return group;
    }

    static boolean isDedicated(long group) {
        return getUnsignedByte(group + DEDICATED) != 0;
    }

    /** Returns the tree of the totals that have not expired. */
    static long getTree(long group) {
        return getLong(group + TREE);
    }

    static void setTree(long group, long tree) {
        putLong(group + TREE, tree);
    }

    /** Returns the earliest time in the tree. */
    static long getNextExpiryMs(long group) {
        return getLong(group + NEXT_EXPIRY);
    }

    static void setNextExpiryMs(long group, long timeMs) {
        putLong(group + NEXT_EXPIRY, timeMs);
    }

    /** Returns the time up to which a write has expired a dedicated group. It may be ahead of the slot's time. */
    static long getWriteTimeMs(long group) {
        return getLong(group + WRITE_TIME);
    }

    static void setWriteTimeMs(long group, long timeMs) {
        putLong(group + WRITE_TIME, timeMs);
    }

    /** Returns the totals of a dedicated group's records that have expired and are still stored. */
    static Totals getExpiredTotals(long group) {
        return Totals.readFrom(group + EXPIRED_TOTALS);
    }

    /** Has no effect on a shared group. */
    static void addExpiredTotals(long group, Totals change) {
        if (isDedicated(group)) {
            getExpiredTotals(group).plus(change).writeTo(group + EXPIRED_TOTALS);
        }
    }

    /** Returns the address of the group's position in the heap of its slot. */
    static long getPositionField(long group) {
        return group + POSITION;
    }
}
