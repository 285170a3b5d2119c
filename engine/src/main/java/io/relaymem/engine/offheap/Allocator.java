package io.relaymem.engine.offheap;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.clearBytes;
import static io.relaymem.engine.offheap.NativeMemory.copyBytes;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A single-threaded segregated-fit allocator with boundary tags. Adjacent free blocks coalesce at once, so memory
 * released by records of one size serves records of any other size.
 *
 * <p>A block's address is 8-byte aligned and follows a 4-byte header with its size and two flags. A free block holds
 * its list links and ends with a copy of its size. A chunk starts with its size, and ends with a header of size 0 and its size again.
 */
public final class Allocator implements AutoCloseable {
    /** Every address fits in this many bits, so that tables can pack other data beside it. */
    static final int ADDRESS_BITS = 48;

    /** This many bytes after any block are readable, so that a block can be prefetched before its size is known. */
    static final int READABLE_TAIL_BYTES = 768;

    private static final int HEADER_BYTES = 4;
    private static final int FOOTER_DISTANCE = 8;
    private static final int MIN_BLOCK_BYTES = 24;
    private static final int FREE = 1;
    private static final int PREVIOUS_FREE = 2;
    private static final int SIZE_MASK = ~7;
    private static final int NEXT_LINK = 0;
    private static final int PREVIOUS_LINK = 8;
    private static final int CHUNK_PREFIX_BYTES = 8;
    private static final int CHUNK_SUFFIX_BYTES = 8;
    static final int MIN_CHUNK_BYTES = 4 << 10;

    // Compaction aims for blocks of the size of a write, within these limits. The upper one exceeds every record.
    private static final int MIN_LARGE_BLOCK_BYTES = 8 << 10;
    private static final int MAX_LARGE_BLOCK_BYTES = 120 << 10;

    /** Each power of two is divided into 2^5 size classes. */
    private static final int SUBCLASS_BITS = 5;

    private final ChunkSource chunkSource;
    private final int chunkOverheadBytes;
    private final LongArrayList chunks = new LongArrayList();
    private final BitSet nonEmptyClasses = new BitSet();
    private long[] freeLists = new long[0];
    private long reservedBytes;
    private long allocatedBytes;
    private int compactedChunkIndex;

    /** The next block that compaction visits. It is allocated, or null between chunks. */
    private long compactionCursor;

    /** Creates an allocator whose caller rarely waits for page faults. */
    public Allocator() {
        this(new SpareChunk(), READABLE_TAIL_BYTES);
    }

    /** Leaves {@code tailBytes} of each chunk unused. A chunk that is a block of another allocator needs none. */
    Allocator(ChunkSource chunkSource, int tailBytes) {
        this.chunkSource = chunkSource;
        this.chunkOverheadBytes = CHUNK_PREFIX_BYTES + CHUNK_SUFFIX_BYTES + tailBytes;
    }

    /** Returns the address of at least {@code byteCount} uninitialized bytes. */
    public long allocate(int byteCount) {
        int size = toBlockSize(byteCount);
        int sizeClass = findNonEmptyClass(size);
        long block = sizeClass < 0 ? addChunk(size) : freeLists[sizeClass];
        int available = getBlockSize(block);
        unlinkBlock(block, available);
        if (available - size >= MIN_BLOCK_BYTES) {
            linkBlock(block + size, available - size);
        } else {
            size = available;
            putHeader(block + size, getHeader(block + size) & ~PREVIOUS_FREE);
        }
        putHeader(block, size);
        allocatedBytes += size;
        return block;
    }

    /** Queues the block that {@link #allocate} would return now. */
    public void prefetchAllocation(int byteCount, Prefetcher prefetcher) {
        int size = toBlockSize(byteCount);
        int sizeClass = findNonEmptyClass(size);
        if (sizeClass >= 0) {
            prefetcher.addRange(freeLists[sizeClass] - HEADER_BYTES, size + MIN_BLOCK_BYTES);
        }
    }

    public long allocateZeroed(int byteCount) {
        long block = allocate(byteCount);
        clearBytes(block, byteCount);
        return block;
    }

    /** Moves the content of {@code block}, which may be null, to a block of {@code byteCount} bytes; null for 0. */
    public long reallocate(long block, int byteCount) {
        long resized = byteCount == 0 ? NULL : allocate(byteCount);
        if (block != NULL) {
            copyBytes(block, resized, Math.min(byteCount, getCapacity(block)));
            free(block);
        }
        return resized;
    }

    /** Like {@link #reallocate}, with spare capacity, so that a series of small size changes rarely copies. */
    public long resizeAmortized(long block, int byteCount) {
        int capacity = block == NULL ? 0 : getCapacity(block);
        if (byteCount > capacity) {
            return reallocate(block, Math.max(byteCount, capacity + capacity / 2));
        }
        return byteCount <= capacity / 4 ? reallocate(block, byteCount) : block;
    }

    public void free(long block) {
        int header = getHeader(block);
        if ((header & FREE) != 0) {
            throw new IllegalStateException("block " + block + " is already free");
        }
        long start = block;
        long end = block + (header & SIZE_MASK);
        allocatedBytes -= end - start;
        if ((getHeader(end) & FREE) != 0) {
            int nextSize = getBlockSize(end);
            unlinkBlock(end, nextSize);
            end += nextSize;
        }
        if ((header & PREVIOUS_FREE) != 0) {
            int previousSize = getInt(block - FOOTER_DISTANCE);
            start -= previousSize;
            unlinkBlock(start, previousSize);
        }
        if (block == compactionCursor) {
            setCompactionCursor(end);
        }
        if (!releaseChunkIfEmpty(start, end)) {
            linkBlock(start, (int) (end - start));
            putHeader(end, getHeader(end) | PREVIOUS_FREE);
        }
    }

    /** Returns whether over a 16th of the memory is free, but its large blocks have no room for {@code byteCount} bytes. */
    public boolean isFragmented(int byteCount) {
        long freeBytes = reservedBytes - allocatedBytes - (long) chunks.size() * chunkOverheadBytes;
        if (freeBytes <= reservedBytes / 16) {
            return false;
        }
        long missingBytes = Math.min(byteCount, freeBytes / 4);
        int largeBlockBytes = Math.clamp(byteCount, MIN_LARGE_BLOCK_BYTES, MAX_LARGE_BLOCK_BYTES);
        int sizeClass = getSizeClass((int) Math.min(largeBlockBytes, reservedBytes / 64)) + 1;
        for (; (sizeClass = nonEmptyClasses.nextSetBit(sizeClass)) >= 0; sizeClass++) {
            for (long block = freeLists[sizeClass]; block != NULL; block = getLong(block + NEXT_LINK)) {
                missingBytes -= getBlockSize(block);
                if (missingBytes < 0) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Visits the next allocated block, cycling through all chunks. Returns it if a gap precedes it, otherwise null. */
    public long advanceCompaction() {
        long block = compactionCursor;
        if (block == NULL) {
            compactedChunkIndex = (compactedChunkIndex + 1) % chunks.size();
            setCompactionCursor(chunks.getLong(compactedChunkIndex) + CHUNK_PREFIX_BYTES);
            return NULL;
        }
        setCompactionCursor(block + getBlockSize(block));
        return (getHeader(block) & PREVIOUS_FREE) == 0 ? NULL : block;
    }

    /** Moves a block from {@link #advanceCompaction} to the start of the preceding gap, and returns its new address. */
    public long slideBlock(long block) {
        int size = getBlockSize(block);
        int gapSize = getInt(block - FOOTER_DISTANCE);
        long moved = block - gapSize;
        unlinkBlock(moved, gapSize);
        copyBytes(block, moved, size - HEADER_BYTES);
        putHeader(moved, size);
        putHeader(moved + size, gapSize);
        allocatedBytes += gapSize;
        free(moved + size);
        return moved;
    }

    /** Returns the size of all chunks. One more may be spare. */
    public long getReservedBytes() {
        return reservedBytes;
    }

    /** Returns the size of all allocated blocks, including their headers. */
    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Frees every block. */
    @Override
    public void close() {
        chunkSource.discardChunk();
        chunks.forEach((long chunk) -> chunkSource.freeChunk(chunk, getInt(chunk)));
        chunks.clear();
        nonEmptyClasses.clear();
        freeLists = new long[0];
        reservedBytes = 0;
        allocatedBytes = 0;
    }

    private void setCompactionCursor(long block) {
        long next = (getHeader(block) & FREE) == 0 ? block : block + getBlockSize(block);
        compactionCursor = getBlockSize(next) == 0 ? NULL : next;
    }

    private long addChunk(int blockSize) {
        int chunkBytes = getNextChunkBytes(blockSize);
        long chunk = chunkSource.takeChunk(chunkBytes);
        putInt(chunk, chunkBytes);
        chunks.add(chunk);
        reservedBytes += chunkBytes;
        chunkSource.prepareChunk(getNextChunkBytes(0));
        if ((chunk + chunkBytes) >>> ADDRESS_BITS != 0) {
            throw new IllegalStateException("native address " + chunk + " exceeds " + ADDRESS_BITS + " bits");
        }
        freeLists = Arrays.copyOf(freeLists, Math.max(freeLists.length, getSizeClass(chunkBytes) + 1));
        long block = chunk + CHUNK_PREFIX_BYTES;
        int size = chunkBytes - chunkOverheadBytes;
        linkBlock(block, size);
        putHeader(block + size, PREVIOUS_FREE);
        putInt(block + size, chunkBytes);
        return block;
    }

    private int getNextChunkBytes(int blockSize) {
        return chunkSource.selectChunkBytes(reservedBytes, blockSize + chunkOverheadBytes);
    }

    /** The newest chunk is kept, so that usage near a chunk boundary does not map and unmap repeatedly. */
    private boolean releaseChunkIfEmpty(long freeStart, long freeEnd) {
        long chunk = freeStart - CHUNK_PREFIX_BYTES;
        long chunkBytes = freeEnd - freeStart + chunkOverheadBytes;
        if (getBlockSize(freeEnd) != 0 || getInt(freeEnd) != chunkBytes || chunk == chunks.topLong()) {
            return false;
        }
        chunks.rem(chunk);
        reservedBytes -= chunkBytes;
        chunkSource.freeChunk(chunk, (int) chunkBytes);
        return true;
    }

    private void linkBlock(long block, int size) {
        int sizeClass = getSizeClass(size);
        long next = freeLists[sizeClass];
        putHeader(block, size | FREE);
        putInt(block + size - FOOTER_DISTANCE, size);
        putLong(block + NEXT_LINK, next);
        if (next == NULL) {
            nonEmptyClasses.set(sizeClass);
        } else {
            putLong(next + PREVIOUS_LINK, block);
        }
        freeLists[sizeClass] = block;
    }

    /** The previous link of a list's head is undefined, which saves a cache miss in each allocation. */
    private void unlinkBlock(long block, int size) {
        int sizeClass = getSizeClass(size);
        long next = getLong(block + NEXT_LINK);
        if (freeLists[sizeClass] == block) {
            freeLists[sizeClass] = next;
            nonEmptyClasses.set(sizeClass, next != NULL);
            return;
        }
        long previous = getLong(block + PREVIOUS_LINK);
        putLong(previous + NEXT_LINK, next);
        if (next != NULL) {
            putLong(next + PREVIOUS_LINK, previous);
        }
    }

    /** Returns the least class with a free block in which {@code size} bytes are sure to fit, or -1. */
    private int findNonEmptyClass(int size) {
        return nonEmptyClasses.nextSetBit(getSizeClass(size - 1) + 1);
    }

    private static int toBlockSize(int byteCount) {
        return Math.max(MIN_BLOCK_BYTES, (byteCount + HEADER_BYTES + 7) & SIZE_MASK);
    }

    private static int getSizeClass(int size) {
        int wordCount = size >>> 3;
        int shift = Math.max(0, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(wordCount) - SUBCLASS_BITS);
        return (shift << SUBCLASS_BITS) + (wordCount >>> shift);
    }

    private static int getCapacity(long block) {
        return getBlockSize(block) - HEADER_BYTES;
    }

    private static int getBlockSize(long block) {
        return getHeader(block) & SIZE_MASK;
    }

    private static int getHeader(long block) {
        return getInt(block - HEADER_BYTES);
    }

    private static void putHeader(long block, int header) {
        putInt(block - HEADER_BYTES, header);
    }
}
