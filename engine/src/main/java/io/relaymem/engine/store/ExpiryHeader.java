package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsigned48;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putShort;
import static io.relaymem.engine.offheap.NativeMemory.putUnsigned48;

import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.Prefetcher;

/** The off-heap layout of the fields that a {@link Namespace} has only while it stores a record with an expiry time. */
public final class ExpiryHeader {
    private static final int FIRST_EXPIRY = 0;
    private static final int NAMESPACE_EXPIRY = FIRST_EXPIRY + Long.BYTES;
    private static final int TREE = NAMESPACE_EXPIRY + Long.BYTES;
    private static final int GROUP = TREE + Long.BYTES;
    private static final int SLOT = GROUP + 6;
    private static final int RECORD_COUNT = SLOT + Short.BYTES;
    private static final int BYTES = RECORD_COUNT + Integer.BYTES;

    private ExpiryHeader() {}

    static long create(Allocator allocator, int slot, long group) {
        long header = allocator.allocateZeroed(BYTES);
        putShort(header + SLOT, slot);
        setGroup(header, group);
        setFirstExpiryMs(header, MemoryRecord.NO_EXPIRY);
        setNamespaceExpiryMs(header, MemoryRecord.NO_EXPIRY);
        return header;
    }

    static int getSlot(long header) {
        return getUnsignedShort(header + SLOT);
    }

    /** Returns the namespace's own {@link ExpiryTree}. Its items are the stored records with an expiry time, expired or not. */
    public static long getTree(long header) {
        return getLong(header + TREE);
    }

    static void setTree(long header, long tree) {
        putLong(header + TREE, tree);
    }

    static long getTreeField(long header) {
        return header + TREE;
    }

    /** Returns the number of records in the tree. */
    static int getRecordCount(long header) {
        return getInt(header + RECORD_COUNT);
    }

    static void setRecordCount(long header, int count) {
        putInt(header + RECORD_COUNT, count);
    }

    /** Returns the {@link ExpiryGroup} through which the records expire. */
    static long getGroup(long header) {
        return getUnsigned48(header + GROUP);
    }

    static void setGroup(long header, long group) {
        putUnsigned48(header + GROUP, group);
    }

    /** Returns the earliest time in the tree. */
    static long getFirstExpiryMs(long header) {
        return getLong(header + FIRST_EXPIRY);
    }

    static void setFirstExpiryMs(long header, long timeMs) {
        putLong(header + FIRST_EXPIRY, timeMs);
    }

    /** Returns when the namespace's last memory expires, or {@link MemoryRecord#NO_EXPIRY} if one is permanent. */
    static long getNamespaceExpiryMs(long header) {
        return getLong(header + NAMESPACE_EXPIRY);
    }

    static void setNamespaceExpiryMs(long header, long timeMs) {
        putLong(header + NAMESPACE_EXPIRY, timeMs);
    }

    static void prefetchFields(long header, Prefetcher prefetcher) {
        prefetcher.addRange(header, BYTES);
    }
}
