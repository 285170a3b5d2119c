package io.relaymem.engine.offheap;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

import java.util.function.LongConsumer;

/**
 * Operations on off-heap hash sets of items that contain their own key. An item is an 8-byte aligned
 * address. A table is the address of {@link #HEADER_BYTES} bytes, which are zero for an empty table.
 *
 * <p>This is extendible hashing: the high bits of a hash select a segment through a directory, and the low bits select
 * a slot in it by linear probing. A full segment doubles or splits alone, so no insertion rehashes more than
 * {@link #MAX_SEGMENT_SLOTS} items. A slot holds the item and the low hash bits, so probes rarely read other items.
 */
public abstract sealed class HashIndex permits ByteKeyIndex, FixedKeyIndex {
    public static final int HEADER_BYTES = 12;

    // Header: the directory's address, or at depth 0 its only entry; then the directory's depth.
    private static final int DEPTH = 8;

    // Segment. A segment reference holds the slot count above the address, which saves lookups a cache miss.
    private static final int ITEM_COUNT = 0;
    private static final int LOCAL_DEPTH = 4;
    private static final int SLOTS = 8;

    private static final int MIN_SEGMENT_SLOTS = 4;
    private static final int MAX_SEGMENT_SLOTS = 1024;
    private static final int PREFETCHED_PROBE_COUNT = 6;
    private static final int ITEM_SHIFT = Long.SIZE - Allocator.ADDRESS_BITS;
    private static final long SLOT_HASH_MASK = (1L << (ITEM_SHIFT + 3)) - 1;

    private final Allocator allocator;
    private final int keyOffset;

    HashIndex(Allocator allocator, int keyOffset) {
        this.allocator = allocator;
        this.keyOffset = keyOffset;
    }

    public abstract long hashItem(long item);

    /** Queues the first read of an operation on {@code hash}. */
    public static void prefetchDirectory(long table, long hash, Prefetcher prefetcher) {
        prefetcher.addLine(getDirectoryEntry(table, hash));
    }

    /** Queues the slots at which {@code hash} is probed, and their segment's item count. */
    public static void prefetchSlots(long table, long hash, Prefetcher prefetcher) {
        long segment = getSegment(table, hash);
        if (segment != NULL) {
            prefetcher.addLine(getAddress(segment));
            prefetchProbes(table, hash, prefetcher);
        }
    }

    /** Queues the slots at which {@code hash} is probed. */
    public static void prefetchProbes(long table, long hash, Prefetcher prefetcher) {
        long segment = getSegment(table, hash);
        if (segment != NULL) {
            prefetcher.addLine(getSlotAddress(segment, hash));
            prefetcher.addLine(getSlotAddress(segment, hash + PREFETCHED_PROBE_COUNT));
        }
    }

    /** Returns the item that probably has {@code hash}, or null, without reading any item. */
    public static long findProbableItem(long table, long hash) {
        long segment = getSegment(table, hash);
        if (segment == NULL) {
            return NULL;
        }
        for (long position = hash; ; position++) {
            long slot = getSlot(segment, position);
            if (slot == 0 || mayHaveHash(slot, hash)) {
                return getItem(slot);
            }
        }
    }

    /** Gives an empty table the segments that {@code itemCount} items need, so that adding them rarely rehashes. */
    public void presizeTable(long table, long itemCount) {
        long segmentCount = Long.highestOneBit(itemCount / (MAX_SEGMENT_SLOTS * 13 / 32));
        if (segmentCount < 2) {
            return;
        }
        int depth = Long.numberOfTrailingZeros(segmentCount);
        long directory = allocator.allocate(Long.BYTES << depth);
        for (long i = 0; i < segmentCount; i++) {
            putLong(directory + i * Long.BYTES, allocateSegment(MAX_SEGMENT_SLOTS, depth));
        }
        putLong(table, directory);
        putInt(table + DEPTH, depth);
    }

    /** Adds an item whose key is absent. */
    public void addItem(long table, long item) {
        addItem(table, item, hashItem(item));
    }

    /** Adds an item whose key is absent and has the {@link #hashItem} {@code hash}. */
    public void addItem(long table, long item, long hash) {
        if (getLong(table) == NULL) {
            putLong(table, allocateSegment(MIN_SEGMENT_SLOTS, 0));
        }
        long segment = getSegment(table, hash);
        while (getItemCount(segment) >= getSlotCount(segment) * 13 / 16) {
            if (getSlotCount(segment) < MAX_SEGMENT_SLOTS) {
                resizeSegment(table, hash, getSlotCount(segment) * 2);
            } else {
                splitSegment(table, hash);
            }
            segment = getSegment(table, hash);
        }
        insertSlot(segment, toSlot(item, hash));
    }

    /** Removes an item that is present. */
    public void removeItem(long table, long item) {
        removeItem(table, item, hashItem(item));
    }

    /** Removes an item that is present and has the {@link #hashItem} {@code hash}. */
    public void removeItem(long table, long item, long hash) {
        long segment = getSegment(table, hash);
        deleteSlot(segment, findPosition(segment, hash, item));
        if (getItemCount(segment) < getSlotCount(segment) / 8) {
            resizeSegment(table, hash, getSlotCount(segment) / 2);
        }
    }

    /** Updates the address of an item that was moved. */
    public void relocateItem(long table, long previousAddress, long item) {
        long hash = hashItem(item);
        long segment = getSegment(table, hash);
        putLong(getSlotAddress(segment, findPosition(segment, hash, previousAddress)), toSlot(item, hash));
    }

    /**
     * Visits the items of one segment and returns the next cursor. An iteration starts and ends at cursor 0. It visits
     * every item that is present throughout, even if the table changes between calls, because segments never merge.
     */
    public static long visitSegment(long table, long cursor, LongConsumer visitor) {
        long segment = getSegment(table, cursor);
        if (segment == NULL) {
            return 0;
        }
        visitSlots(segment, slot -> visitor.accept(getItem(slot)));
        return cursor + getHashRange(segment);
    }

    /** Frees the table's segments and directory, but not its items or its header. */
    public void freeTable(long table) {
        if (getLong(table) == NULL) {
            return;
        }
        long cursor = 0;
        do {
            long segment = getSegment(table, cursor);
            cursor += getHashRange(segment);
            allocator.free(getAddress(segment));
        } while (cursor != 0);
        if (getInt(table + DEPTH) > 0) {
            allocator.free(getLong(table));
        }
    }

    private void resizeSegment(long table, long hash, int slotCount) {
        long segment = getSegment(table, hash);
        long resized = allocateSegment(slotCount, getLocalDepth(segment));
        visitSlots(segment, slot -> insertSlot(resized, slot));
        installSegment(table, hash, resized);
        allocator.free(getAddress(segment));
    }

    private void splitSegment(long table, long hash) {
        long segment = getSegment(table, hash);
        int localDepth = getLocalDepth(segment);
        if (localDepth == getInt(table + DEPTH)) {
            doubleDirectory(table);
        }
        // Rehashing reads every item, and the items are scattered.
        Prefetcher prefetcher = Prefetcher.getForCurrentThread();
        visitSlots(segment, slot -> prefetcher.addLine(getItem(slot) + keyOffset));
        prefetcher.loadLines();
        long splitBit = Long.MIN_VALUE >>> localDepth;
        long low = allocateSegment(MAX_SEGMENT_SLOTS, localDepth + 1);
        long high = allocateSegment(MAX_SEGMENT_SLOTS, localDepth + 1);
        visitSlots(segment, slot -> insertSlot((hashItem(getItem(slot)) & splitBit) == 0 ? low : high, slot));
        installSegment(table, hash & ~splitBit, low);
        installSegment(table, hash | splitBit, high);
        allocator.free(getAddress(segment));
    }

    private void doubleDirectory(long table) {
        int depth = getInt(table + DEPTH);
        long directory = getDirectoryEntry(table, 0);
        long doubled = allocator.allocate(Long.BYTES << (depth + 1));
        for (long i = 0; i < 2L << depth; i++) {
            putLong(doubled + i * Long.BYTES, getLong(directory + i / 2 * Long.BYTES));
        }
        if (depth > 0) {
            allocator.free(directory);
        }
        putLong(table, doubled);
        putInt(table + DEPTH, depth + 1);
    }

    private long allocateSegment(int slotCount, int localDepth) {
        long address = allocator.allocateZeroed(SLOTS + slotCount * Long.BYTES);
        putInt(address + LOCAL_DEPTH, localDepth);
        return ((long) slotCount << Allocator.ADDRESS_BITS) | address;
    }

    private static void installSegment(long table, long hash, long segment) {
        long firstEntry = getDirectoryEntry(table, hash & -getHashRange(segment));
        long entryCount = 1L << (getInt(table + DEPTH) - getLocalDepth(segment));
        for (long i = 0; i < entryCount; i++) {
            putLong(firstEntry + i * Long.BYTES, segment);
        }
    }

    private static long findPosition(long segment, long hash, long item) {
        long position = hash;
        for (long found; (found = getItem(getLong(getSlotAddress(segment, position)))) != item; position++) {
            if (found == NULL) {
                throw new IllegalStateException("item " + item + " is not in the hash index");
            }
        }
        return position;
    }

    private static long toSlot(long item, long hash) {
        return (item << ITEM_SHIFT) | (hash & SLOT_HASH_MASK);
    }

    private static void insertSlot(long segment, long slot) {
        long position = slot;
        while (getLong(getSlotAddress(segment, position)) != 0) {
            position++;
        }
        putLong(getSlotAddress(segment, position), slot);
        putInt(getAddress(segment) + ITEM_COUNT, getItemCount(segment) + 1);
    }

    /** Deletes by backward shifting, which needs no tombstones. */
    private static void deleteSlot(long segment, long deletedPosition) {
        long mask = getSlotCount(segment) - 1L;
        long gap = deletedPosition;
        long slot;
        for (long position = gap + 1; (slot = getLong(getSlotAddress(segment, position))) != 0; position++) {
            if (((position - slot) & mask) >= position - gap) {
                putLong(getSlotAddress(segment, gap), slot);
                gap = position;
            }
        }
        putLong(getSlotAddress(segment, gap), 0);
        putInt(getAddress(segment) + ITEM_COUNT, getItemCount(segment) - 1);
    }

    private static void visitSlots(long segment, LongConsumer visitor) {
        for (int position = 0; position < getSlotCount(segment); position++) {
            long slot = getLong(getSlotAddress(segment, position));
            if (slot != 0) {
                visitor.accept(slot);
            }
        }
    }

    private static long getDirectoryEntry(long table, long hash) {
        int depth = getInt(table + DEPTH);
        return depth == 0 ? table : getLong(table) + (hash >>> (Long.SIZE - depth)) * Long.BYTES;
    }

    static long getSegment(long table, long hash) {
        return getLong(getDirectoryEntry(table, hash));
    }

    /** Returns the number of hashes that map to the segment, modulo 2^64. */
    private static long getHashRange(long segment) {
        return (-1L >>> getLocalDepth(segment)) + 1;
    }

    private static long getSlotAddress(long segment, long position) {
        return getAddress(segment) + SLOTS + (position & (getSlotCount(segment) - 1)) * Long.BYTES;
    }

    static long getSlot(long segment, long position) {
        return getLong(getSlotAddress(segment, position));
    }

    static boolean mayHaveHash(long slot, long hash) {
        return ((slot ^ hash) & SLOT_HASH_MASK) == 0;
    }

    static long getItem(long slot) {
        return (slot & ~SLOT_HASH_MASK) >>> ITEM_SHIFT;
    }

    private static long getAddress(long segment) {
        return segment & ((1L << Allocator.ADDRESS_BITS) - 1);
    }

    private static int getSlotCount(long segment) {
        return (int) (segment >>> Allocator.ADDRESS_BITS);
    }

    private static int getItemCount(long segment) {
        return getInt(getAddress(segment) + ITEM_COUNT);
    }

    private static int getLocalDepth(long segment) {
        return getInt(getAddress(segment) + LOCAL_DEPTH);
    }
}
