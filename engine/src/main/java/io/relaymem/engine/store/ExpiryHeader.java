package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedByte;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;
import static io.relaymem.engine.offheap.NativeMemory.putByte;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putShort;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.PagedArray;

/** The off-heap layout of the fields that a {@link Namespace} has only while it stores a record with an expiry time. */
final class ExpiryHeader {
    private static final int FIRST_EXPIRY = 0;
    private static final int POSITION = FIRST_EXPIRY + Long.BYTES;
    private static final int SLOT = POSITION + Integer.BYTES;
    private static final int IS_LAST_EXPIRY_EXACT = SLOT + Short.BYTES;
    private static final int LAST_EXPIRY = IS_LAST_EXPIRY_EXACT + Short.BYTES;
    private static final int NAMESPACE_EXPIRY = LAST_EXPIRY + Long.BYTES;
    private static final int GROUP = NAMESPACE_EXPIRY + Long.BYTES;
    private static final int NAMESPACE = GROUP + Long.BYTES;
    private static final int RECORD_HEAP = NAMESPACE + Long.BYTES;
    private static final int BYTES = RECORD_HEAP + PagedArray.HEADER_BYTES;

    private ExpiryHeader() {}

    static long create(Allocator allocator, long namespace) {
        long header = allocator.allocateZeroed(BYTES);
        putLong(header + NAMESPACE, namespace);
        putShort(header + SLOT, HashSlots.computeSlot(Namespace.copyName(namespace)));
        setNamespaceExpiryMs(header, MemoryRecord.NO_EXPIRY);
        return header;
    }

    static long getNamespace(long header) {
        return getLong(header + NAMESPACE);
    }

    static int getSlot(long header) {
        return getUnsignedShort(header + SLOT);
    }

    /** Returns the heap of the stored records that have an expiry time, expired ones included. */
    static long getRecordHeap(long header) {
        return header + RECORD_HEAP;
    }

    static int getRecordCount(long header) {
        return PagedArray.getSize(getRecordHeap(header));
    }

    /** Returns the address of the header's position in the heap of the {@link ExpiryIndex}. */
    static long getPositionField(long header) {
        return header + POSITION;
    }

    /** Returns the {@link ExpiryGroup} that holds the totals of the records. */
    static long getGroup(long header) {
        return getLong(header + GROUP);
    }

    static void setGroup(long header, long group) {
        putLong(header + GROUP, group);
    }

    /** Returns the earliest expiry time in the record heap. */
    static long getFirstExpiryMs(long header) {
        return getLong(header + FIRST_EXPIRY);
    }

    static void setFirstExpiryMs(long header, long timeMs) {
        putLong(header + FIRST_EXPIRY, timeMs);
    }

    /** Returns the latest expiry time in the record heap, or an upper bound unless {@link #isLastExpiryExact}. */
    static long getLastExpiryMs(long header) {
        return getLong(header + LAST_EXPIRY);
    }

    static boolean isLastExpiryExact(long header) {
        return getUnsignedByte(header + IS_LAST_EXPIRY_EXACT) != 0;
    }

    static void setLastExpiryMs(long header, long timeMs, boolean isExact) {
        putLong(header + LAST_EXPIRY, timeMs);
        putByte(header + IS_LAST_EXPIRY_EXACT, isExact ? 1 : 0);
    }

    /** Returns when the namespace's last memory expires, or {@link MemoryRecord#NO_EXPIRY} if one is permanent. */
    static long getNamespaceExpiryMs(long header) {
        return getLong(header + NAMESPACE_EXPIRY);
    }

    static void setNamespaceExpiryMs(long header, long timeMs) {
        putLong(header + NAMESPACE_EXPIRY, timeMs);
    }
}
