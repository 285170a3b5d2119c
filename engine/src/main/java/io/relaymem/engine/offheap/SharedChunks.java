package io.relaymem.engine.offheap;

import org.agrona.BitUtil;

/**
 * Supplies the allocators of all partitions from one allocator. Their chunks are small, so that little memory is unused
 * in each, and still lie in huge pages that a background thread has made resident. It is thread-safe.
 */
public final class SharedChunks implements ChunkSource, AutoCloseable {
    private static final int SMALL_CHUNK_BYTES = 64 << 10;
    private static final int MAX_CHUNK_BYTES = 1 << 20;

    /** Bounds the remainder of a chunk that is too small for one more large block. */
    private static final int MIN_BLOCKS_PER_CHUNK = 8;

    private static final int MIN_MARGIN_BYTES = 1 << 10;

    private final Allocator parent = new Allocator();

    public Allocator createAllocator() {
        return new Allocator(this, /* tailBytes= */ 0);
    }

    /** The size is slightly below a power of two, so that such chunks and their headers fill the parent's chunks. */
    @Override
    public int selectChunkBytes(long reservedBytes, int minBytes) {
        long preferredBytes = Math.max(SMALL_CHUNK_BYTES, (long) MIN_BLOCKS_PER_CHUNK * minBytes);
        long growthBytes = Math.max(reservedBytes / 128, Math.min(reservedBytes / 8, preferredBytes));
        int roundedBytes =
                BitUtil.findNextPositivePowerOfTwo(Math.clamp(growthBytes, Allocator.MIN_CHUNK_BYTES, MAX_CHUNK_BYTES));
        return Math.max(minBytes, roundedBytes - Math.max(MIN_MARGIN_BYTES, roundedBytes / 64));
    }

    @Override
    public long takeChunk(int chunkBytes) {
        long chunk;
        synchronized (this) {
            chunk = parent.allocate(chunkBytes);
        }
        // The threads of a load outrun the one that prepares spare chunks.
        SystemMemory.makeResident(chunk, chunkBytes);
        return chunk;
    }

    @Override
    public synchronized void freeChunk(long chunk, int chunkBytes) {
        parent.free(chunk);
    }

    /** Returns the native memory in use and its gaps. One more chunk may be spare. */
    public synchronized long getReservedBytes() {
        return parent.getReservedBytes();
    }

    /** The allocators must be closed first. */
    @Override
    public synchronized void close() {
        parent.close();
    }
}
