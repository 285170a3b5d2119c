package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.copyBytes;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedByte;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;
import static io.relaymem.engine.offheap.NativeMemory.putByte;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putShort;
import static io.relaymem.engine.vector.VectorBlock.LANE_COUNT;

import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.PagedArray;
import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.query.VectorDecoder;
import io.relaymem.engine.vector.Axis;
import io.relaymem.engine.vector.FineCodes;
import io.relaymem.engine.vector.VectorBlock;
import io.relaymem.engine.vector.VectorQuantizer;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Operations on the quantized copies of a namespace's vectors. Each 16 slots have one element in each of two arrays: the {@link
 * VectorBlock}, which every search reads, and the details, which are 16 tag signatures and 16 entries of {@link FineCodes}.
 *
 * <p>A removal leaves its slot vacant for the next insertion or, if 16 are vacant already, moves the last vector there.
 * Vectors therefore only move to lower slots, and a scan that runs downwards between writes misses none.
 */
public final class VectorIndex {
    // The header starts with the array of blocks.
    private static final int DETAILS = PagedArray.HEADER_BYTES;
    private static final int SLOT_COUNT = DETAILS + PagedArray.HEADER_BYTES;
    private static final int FREE_SLOT_COUNT = SLOT_COUNT + Integer.BYTES;
    private static final int ENABLED = FREE_SLOT_COUNT + Short.BYTES;
    private static final int HAS_COMPACT_VECTORS = ENABLED + 1;

    /** The address of the stack of vacant slots, which the axis follows; null if there is no vector. */
    private static final int FREE_SLOTS = HAS_COMPACT_VECTORS + 1;

    static final int HEADER_BYTES = FREE_SLOTS + Long.BYTES;

    /** Smaller namespaces have no index: a search reads most of their records anyway, and 16 slots take over 1 KB. */
    private static final int MIN_MEMORY_COUNT = 32;

    /** The first 16 slots and the axis are as large as five vectors, so the namespace must be as large as this many. */
    private static final long MIN_VECTOR_EQUIVALENTS = 12;

    /**
     * Longer float16 and int8 vectors get no slot, which would take as much memory as an int8 vector. Up to here, a slot is small beside
     * the rest of a memory, and makes a search several times faster. See journal/vector-types.md.
     */
    private static final int MAX_INDEXED_COMPACT_DIMENSION = 128;

    private static final int MAX_FREE_SLOT_COUNT = 16;
    private static final int FREE_SLOTS_BYTES = MAX_FREE_SLOT_COUNT * Integer.BYTES;
    private static final int SIGNATURES_BYTES = LANE_COUNT * Integer.BYTES;

    private final Allocator allocator;
    private final VectorDecoder decoder = new VectorDecoder(1);
    private final int dimension;
    private final int blockBytes;
    private final int fineEntryBytes;
    private final PagedArray blocks;
    private final PagedArray details;

    VectorIndex(Allocator allocator, int dimension) {
        this.allocator = allocator;
        this.dimension = dimension;
        this.blockBytes = VectorBlock.getByteCount(dimension);
        this.fineEntryBytes = FineCodes.getByteCount(dimension);
        this.blocks = new PagedArray(allocator, blockBytes);
        this.details = new PagedArray(allocator, SIGNATURES_BYTES + LANE_COUNT * fineEntryBytes);
    }

    /** Returns whether the index holds the namespace's vectors. Once enabled, it stays enabled. */
    public static boolean isEnabled(long namespace) {
        return getUnsignedByte(Namespace.getVectorIndex(namespace) + ENABLED) != 0;
    }

    /** Returns whether the namespace has ever had a float16 or int8 vector that is too long for a slot. */
    public static boolean mayHaveCompactVectors(long namespace) {
        return getUnsignedByte(Namespace.getVectorIndex(namespace) + HAS_COMPACT_VECTORS) != 0;
    }

    /** Returns the number of slots, including the vacant ones. It is 0 if the index holds no vector. */
    public static int getSlotCount(long namespace) {
        return getInt(Namespace.getVectorIndex(namespace) + SLOT_COUNT);
    }

    /** Returns an upper bound of the number of vectors of all types, if the index is enabled. */
    public static int estimateVectorCount(long namespace) {
        return mayHaveCompactVectors(namespace) ? Namespace.getMemoryCount(namespace) : getSlotCount(namespace);
    }

    /** Returns the vector along which all are projected: the mean of the first that entered the empty index. */
    public static long getAxis(long namespace) {
        return getFreeSlotField(namespace, 0) + FREE_SLOTS_BYTES;
    }

    /** Returns the block that contains {@code slot}. */
    public long getBlock(long namespace, int slot) {
        return blocks.getElementAddress(Namespace.getVectorIndex(namespace), slot / LANE_COUNT);
    }

    /** Writes the addresses of {@code blockCount} blocks, from that of {@code slot} on. */
    public void findBlocks(long namespace, int slot, int blockCount, long[] addresses) {
        blocks.findElementAddresses(Namespace.getVectorIndex(namespace), slot / LANE_COUNT, blockCount, addresses);
    }

    public long getFineEntry(long namespace, int slot) {
        return getDetails(namespace, slot) + SIGNATURES_BYTES + (long) (slot % LANE_COUNT) * fineEntryBytes;
    }

    public int getDimension() {
        return dimension;
    }

    /** Returns one bit for each lane of the block that starts at {@code slot}: whether it has all bits of {@code signature}. */
    public int matchSignatures(long namespace, int slot, int signature) {
        long signatures = getDetails(namespace, slot);
        int laneMask = 0;
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            int missingBits = signature & ~getInt(signatures + (long) lane * Integer.BYTES);
            laneMask |= (int) ((Integer.toUnsignedLong(missingBits) - 1) >>> (Long.SIZE - 1)) << lane;
        }
        return laneMask;
    }

    /** Queues the signatures of the block that starts at {@code slot}. */
    public void prefetchSignatures(long namespace, int slot, Prefetcher prefetcher) {
        prefetcher.addRange(getDetails(namespace, slot), SIGNATURES_BYTES);
    }

    /** Queues what the namespace's header refers to. */
    public void prefetchDirectories(long namespace, boolean includesAxis, Prefetcher prefetcher) {
        if (getSlotCount(namespace) > 0) {
            int lastIndex = (getSlotCount(namespace) - 1) / LANE_COUNT;
            blocks.prefetchDirectory(Namespace.getVectorIndex(namespace), lastIndex, prefetcher);
            details.prefetchDirectory(Namespace.getVectorIndex(namespace) + DETAILS, lastIndex, prefetcher);
            prefetcher.addRange(
                    getFreeSlotField(namespace, 0), FREE_SLOTS_BYTES + (includesAxis ? dimension * Float.BYTES : 0));
        }
    }

    /** Queues the slot that the next vector will get, unless it starts a new block. */
    void prefetchInsertion(long namespace, Prefetcher prefetcher) {
        if (getFreeSlotCount(namespace) > 0 || getSlotCount(namespace) % LANE_COUNT != 0) {
            prefetchSlot(namespace, getNextSlot(namespace), prefetcher);
        }
    }

    void prefetchRemoval(long namespace, long record, boolean isReplaced, Prefetcher prefetcher) {
        if (!containsRecord(namespace, record)) {
            return;
        }
        if (isReplaced) {
            prefetchSlot(namespace, MemoryRecord.getVectorSlot(record), prefetcher);
        } else {
            prefetcher.addLine(getColumn(namespace, MemoryRecord.getVectorSlot(record)));
        }
    }

    /** Indexes a record that the namespace's version index and totals already include. */
    void addRecord(long namespace, long record, int signature) {
        if (dimension > MAX_INDEXED_COMPACT_DIMENSION && MemoryRecord.hasCompactVector(record)) {
            putByte(Namespace.getVectorIndex(namespace) + HAS_COMPACT_VECTORS, 1);
        }
        if (isEnabled(namespace)) {
            insertVector(namespace, record, signature);
        } else if (Namespace.getMemoryCount(namespace) >= MIN_MEMORY_COUNT
                && Namespace.getLogicalBytes(namespace) >= MIN_VECTOR_EQUIVALENTS * dimension * Float.BYTES) {
            putByte(Namespace.getVectorIndex(namespace) + ENABLED, 1);
            LongArrayList records = new LongArrayList(MIN_MEMORY_COUNT);
            VersionIndex.collectAll(namespace, records);
            createAxis(namespace, records);
            records.forEach((long existing) -> insertVector(namespace, existing, Tags.computeSignature(existing)));
        }
    }

    void removeRecord(long namespace, long record) {
        if (!containsRecord(namespace, record)) {
            return;
        }
        int slot = MemoryRecord.getVectorSlot(record);
        int freeSlotCount = getFreeSlotCount(namespace);
        VectorBlock.excludeColumn(getColumn(namespace, slot));
        if (freeSlotCount + 1 == getSlotCount(namespace)) {
            freeSlots(namespace);
        } else if (freeSlotCount < MAX_FREE_SLOT_COUNT) {
            putInt(getFreeSlotField(namespace, freeSlotCount), slot);
            setFreeSlotCount(namespace, freeSlotCount + 1);
        } else {
            moveLastSlot(namespace, slot);
            removeLastSlot(namespace);
        }
    }

    void relocateRecord(long namespace, long record) {
        if (containsRecord(namespace, record)) {
            FineCodes.putRecord(getFineEntry(namespace, MemoryRecord.getVectorSlot(record)), record);
        }
    }

    private boolean needsSlot(long record) {
        return MemoryRecord.hasVector(record)
                && (dimension <= MAX_INDEXED_COMPACT_DIMENSION || !MemoryRecord.hasCompactVector(record));
    }

    private boolean containsRecord(long namespace, long record) {
        return isEnabled(namespace) && needsSlot(record);
    }

    private void insertVector(long namespace, long record, int signature) {
        if (!needsSlot(record)) {
            return;
        }
        if (getFreeSlotField(namespace, 0) == NULL) {
            createAxis(namespace, LongArrayList.of(record));
        }
        long vector = decoder.findFloats(record, 0);
        int slot = allocateSlot(namespace);
        long fineEntry = getFineEntry(namespace, slot);
        VectorQuantizer.getForCurrentThread(dimension)
                .encodeVector(vector, getAxis(namespace), getBlock(namespace, slot), slot % LANE_COUNT, fineEntry);
        putInt(getSignatureField(namespace, slot), signature);
        FineCodes.putRecord(fineEntry, record);
        MemoryRecord.setVectorSlot(record, slot);
    }

    private void createAxis(long namespace, LongArrayList records) {
        LongArrayList vectors = LongArrayList.toList(records.longStream().filter(this::needsSlot));
        if (!vectors.isEmpty()) {
            long freeSlots = allocator.allocate(FREE_SLOTS_BYTES + dimension * Float.BYTES);
            putLong(Namespace.getVectorIndex(namespace) + FREE_SLOTS, freeSlots);
            Axis.computeAxis(
                    vectors.longStream().map(record -> decoder.findFloats(record, 0)), dimension, getAxis(namespace));
        }
    }

    private int allocateSlot(long namespace) {
        long header = Namespace.getVectorIndex(namespace);
        int slot = getNextSlot(namespace);
        if (getFreeSlotCount(namespace) > 0) {
            setFreeSlotCount(namespace, getFreeSlotCount(namespace) - 1);
            return slot;
        }
        if (slot % LANE_COUNT == 0) {
            VectorBlock.initializeBlock(blocks.addLast(header));
            details.addLast(header + DETAILS);
        }
        putInt(header + SLOT_COUNT, slot + 1);
        return slot;
    }

    /** Gives {@code slot} the last slot's vector or, if that is free, its entry in the full stack of free slots. */
    private void moveLastSlot(long namespace, int slot) {
        int last = getSlotCount(namespace) - 1;
        for (int i = 0; i < MAX_FREE_SLOT_COUNT; i++) {
            if (getInt(getFreeSlotField(namespace, i)) == last) {
                putInt(getFreeSlotField(namespace, i), slot);
                return;
            }
        }
        long fineEntry = getFineEntry(namespace, slot);
        VectorBlock.copyLane(
                getBlock(namespace, last), last % LANE_COUNT, getBlock(namespace, slot), slot % LANE_COUNT, dimension);
        copyBytes(getFineEntry(namespace, last), fineEntry, fineEntryBytes);
        putInt(getSignatureField(namespace, slot), getInt(getSignatureField(namespace, last)));
        MemoryRecord.setVectorSlot(FineCodes.getRecord(fineEntry), slot);
    }

    private void removeLastSlot(long namespace) {
        long header = Namespace.getVectorIndex(namespace);
        int last = getSlotCount(namespace) - 1;
        putInt(header + SLOT_COUNT, last);
        if (last % LANE_COUNT == 0) {
            blocks.removeLast(header);
            details.removeLast(header + DETAILS);
        }
    }

    private void freeSlots(long namespace) {
        while (getSlotCount(namespace) > 0) {
            removeLastSlot(namespace);
        }
        setFreeSlotCount(namespace, 0);
        allocator.free(getFreeSlotField(namespace, 0));
        putLong(Namespace.getVectorIndex(namespace) + FREE_SLOTS, NULL);
    }

    private void prefetchSlot(long namespace, int slot, Prefetcher prefetcher) {
        long block = getBlock(namespace, slot);
        if (VectorBlock.isInterleaved(dimension)) {
            prefetcher.addRange(block, blockBytes);
        } else {
            prefetcher.addRange(block, VectorBlock.HEADER_BYTES);
            prefetcher.addRange(
                    VectorBlock.getCodes(block, slot % LANE_COUNT, dimension), VectorBlock.getCodeBytes(dimension));
        }
        prefetcher.addLine(getSignatureField(namespace, slot));
        prefetcher.addRange(getFineEntry(namespace, slot), fineEntryBytes);
    }

    private long getColumn(long namespace, int slot) {
        return VectorBlock.getColumn(getBlock(namespace, slot), slot % LANE_COUNT);
    }

    private long getDetails(long namespace, int slot) {
        return details.getElementAddress(Namespace.getVectorIndex(namespace) + DETAILS, slot / LANE_COUNT);
    }

    private long getSignatureField(long namespace, int slot) {
        return getDetails(namespace, slot) + (long) (slot % LANE_COUNT) * Integer.BYTES;
    }

    private static int getNextSlot(long namespace) {
        int freeSlotCount = getFreeSlotCount(namespace);
        return freeSlotCount > 0 ? getInt(getFreeSlotField(namespace, freeSlotCount - 1)) : getSlotCount(namespace);
    }

    private static long getFreeSlotField(long namespace, int index) {
        return getLong(Namespace.getVectorIndex(namespace) + FREE_SLOTS) + (long) index * Integer.BYTES;
    }

    private static int getFreeSlotCount(long namespace) {
        return getUnsignedShort(Namespace.getVectorIndex(namespace) + FREE_SLOT_COUNT);
    }

    private static void setFreeSlotCount(long namespace, int count) {
        putShort(Namespace.getVectorIndex(namespace) + FREE_SLOT_COUNT, count);
    }
}
