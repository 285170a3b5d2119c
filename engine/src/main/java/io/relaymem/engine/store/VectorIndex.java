package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.clearBytes;
import static io.relaymem.engine.offheap.NativeMemory.copyBytes;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.vector.VectorBlock.LANE_COUNT;

import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.PagedArray;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.vector.VectorBlock;
import io.relaymem.engine.vector.VectorQuantizer;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Operations on a namespace's dense array of quantized vectors. Each element is a {@link VectorBlock} followed by its
 * records' addresses. A removal moves the last vector into the vacated slot, so vectors only move to lower slots, and a
 * scan that runs downwards between writes misses none.
 */
public final class VectorIndex {
    static final int HEADER_BYTES = PagedArray.HEADER_BYTES + 2 * Integer.BYTES + Long.BYTES;

    /** Smaller namespaces have no index: a search reads most of their records anyway, and a block is over 1 KB. */
    private static final int MIN_MEMORY_COUNT = 32;

    private static final int RECORDS_BYTES = LANE_COUNT * Long.BYTES;
    private static final int SLOT_COUNT = PagedArray.HEADER_BYTES;
    private static final int ENABLED = SLOT_COUNT + Integer.BYTES;
    private static final int AXIS = ENABLED + Integer.BYTES;

    private final Allocator allocator;
    private final VectorQuantizer quantizer;
    private final int dimension;
    private final int recordsOffset;
    private final PagedArray blocks;

    VectorIndex(Allocator allocator, int dimension) {
        this.allocator = allocator;
        this.quantizer = new VectorQuantizer(dimension);
        this.dimension = dimension;
        this.recordsOffset = VectorBlock.getByteCount(dimension);
        this.blocks = new PagedArray(allocator, recordsOffset + RECORDS_BYTES);
    }

    /** Returns whether the index holds the namespace's vectors. Once enabled, it stays enabled. */
    public static boolean isEnabled(long namespace) {
        return getInt(Namespace.getVectorIndex(namespace) + ENABLED) != 0;
    }

    public static int getSlotCount(long namespace) {
        return getInt(Namespace.getVectorIndex(namespace) + SLOT_COUNT);
    }

    /** Returns the vector along which all are projected: a copy of the first that entered the non-empty index. */
    public static long getAxis(long namespace) {
        return getLong(Namespace.getVectorIndex(namespace) + AXIS);
    }

    /** Returns the block that contains {@code slot}. */
    public long getBlock(long namespace, int slot) {
        return blocks.getElementAddress(Namespace.getVectorIndex(namespace), slot / LANE_COUNT);
    }

    public long getRecord(long namespace, int slot) {
        return getLong(getRecordField(namespace, slot));
    }

    /** Loads the quantized vectors of a range of slots that starts a block. */
    public void prefetchBlocks(long namespace, int startSlot, int slotCount, Prefetcher prefetcher) {
        prefetcher.loadRange(getAxis(namespace), dimension * Float.BYTES);
        for (int slot = startSlot; slot < startSlot + slotCount; slot += LANE_COUNT) {
            prefetcher.loadRange(getBlock(namespace, slot), recordsOffset);
        }
    }

    /** Indexes a record that the namespace's version index and totals already include. */
    void addRecord(long namespace, long record, int signature) {
        if (isEnabled(namespace)) {
            appendVector(namespace, record, signature);
        } else if (Namespace.getMemoryCount(namespace) >= MIN_MEMORY_COUNT) {
            putInt(Namespace.getVectorIndex(namespace) + ENABLED, 1);
            LongArrayList records = new LongArrayList(MIN_MEMORY_COUNT);
            VersionIndex.collectAll(namespace, records);
            records.forEach((long existing) -> appendVector(namespace, existing, Tags.computeSignature(existing)));
        }
    }

    void prefetchDirectories(long namespace, boolean includesAxis, Prefetcher prefetcher) {
        if (getSlotCount(namespace) > 0) {
            blocks.prefetchDirectory(Namespace.getVectorIndex(namespace), 0, prefetcher);
            prefetcher.addRange(getAxis(namespace), includesAxis ? dimension * Float.BYTES : 1);
        }
    }

    void prefetchInsertion(long namespace, Prefetcher prefetcher) {
        if (getSlotCount(namespace) > 0) {
            prefetcher.addRange(getBlock(namespace, getSlotCount(namespace) - 1), recordsOffset + RECORDS_BYTES);
        }
    }

    void prefetchRemoval(long namespace, long record, boolean isReplaced, Prefetcher prefetcher) {
        if (containsRecord(namespace, record)) {
            prefetcher.addRange(getBlock(namespace, MemoryRecord.getVectorSlot(record)), recordsOffset + RECORDS_BYTES);
            prefetchInsertion(namespace, prefetcher);
        }
    }

    void removeRecord(long namespace, long record) {
        if (!containsRecord(namespace, record)) {
            return;
        }
        long header = Namespace.getVectorIndex(namespace);
        int slot = MemoryRecord.getVectorSlot(record);
        int last = getSlotCount(namespace) - 1;
        VectorBlock.copyLane(
                getBlock(namespace, last), last % LANE_COUNT, getBlock(namespace, slot), slot % LANE_COUNT, dimension);
        assignSlot(namespace, slot, getRecord(namespace, last));
        putInt(header + SLOT_COUNT, last);
        if (last % LANE_COUNT == 0) {
            blocks.removeLast(header);
        }
        if (last == 0) {
            allocator.free(getAxis(namespace));
        }
    }

    void relocateRecord(long namespace, long record) {
        if (containsRecord(namespace, record)) {
            assignSlot(namespace, MemoryRecord.getVectorSlot(record), record);
        }
    }

    private static boolean containsRecord(long namespace, long record) {
        return isEnabled(namespace) && MemoryRecord.hasVector(record);
    }

    private void appendVector(long namespace, long record, int signature) {
        if (!MemoryRecord.hasVector(record)) {
            return;
        }
        long header = Namespace.getVectorIndex(namespace);
        int slot = getSlotCount(namespace);
        long vector = MemoryRecord.getVectorAddress(record);
        if (slot == 0) {
            putLong(header + AXIS, allocator.allocate(MemoryRecord.getVectorLength(record)));
            copyBytes(vector, getAxis(namespace), MemoryRecord.getVectorLength(record));
        }
        if (slot % LANE_COUNT == 0) {
            // Unused lanes are computed too, and arbitrary bits could be subnormal numbers, which are slow.
            clearBytes(blocks.addLast(header), recordsOffset);
        }
        putInt(header + SLOT_COUNT, slot + 1);
        quantizer.encodeLane(getBlock(namespace, slot), slot % LANE_COUNT, vector, getAxis(namespace), signature);
        assignSlot(namespace, slot, record);
    }

    private void assignSlot(long namespace, int slot, long record) {
        putLong(getRecordField(namespace, slot), record);
        MemoryRecord.setVectorSlot(record, slot);
    }

    private long getRecordField(long namespace, int slot) {
        return getBlock(namespace, slot) + recordsOffset + (long) (slot % LANE_COUNT) * Long.BYTES;
    }
}
