package io.relaymem.consensus.log;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeMap;

/** Recycles the buffers of both logs. Their capacity stays close to the logs' peak size, whatever the entry sizes. */
public final class ChunkPool {
    private static final int MIN_DIRECT_BYTES = 64 << 10;
    private static final int LARGE_ENTRY_BYTES = 64 << 10;
    /** A buffer for one entry of just over half a chunk would be half unused. */
    private static final int LARGE_ENTRIES_PER_BUFFER = 4;

    private final int chunkBytes;
    private final TreeMap<Integer, Deque<ByteBuffer>> freeBuffersByCapacity = new TreeMap<>();

    public ChunkPool(int chunkBytes) {
        this.chunkBytes = chunkBytes;
    }

    int getChunkBytes() {
        return chunkBytes;
    }

    ByteBuffer acquireBuffer(int entryBytes) {
        int minBytes = entryBytes < LARGE_ENTRY_BYTES ? entryBytes : LARGE_ENTRIES_PER_BUFFER * entryBytes;
        for (Deque<ByteBuffer> freeBuffers :
                freeBuffersByCapacity.tailMap(minBytes).values()) {
            if (!freeBuffers.isEmpty()) {
                return freeBuffers.pop();
            }
        }
        int capacity = Math.ceilDiv(minBytes, chunkBytes) * chunkBytes;
        discardFreeBuffers(capacity);
        ByteBuffer buffer =
                chunkBytes >= MIN_DIRECT_BYTES ? ByteBuffer.allocateDirect(capacity) : ByteBuffer.allocate(capacity);
        return buffer.order(ByteOrder.LITTLE_ENDIAN);
    }

    void releaseBuffer(ByteBuffer buffer) {
        freeBuffersByCapacity
                .computeIfAbsent(buffer.capacity(), _ -> new ArrayDeque<>())
                .push(buffer);
    }

    /** Leaves about {@code byteCount} bytes to the garbage collector, which runs before direct memory is exhausted. */
    private void discardFreeBuffers(int byteCount) {
        int remainingBytes = byteCount;
        for (Deque<ByteBuffer> freeBuffers : freeBuffersByCapacity.values()) {
            while (remainingBytes > 0 && !freeBuffers.isEmpty()) {
                remainingBytes -= freeBuffers.pop().capacity();
            }
        }
    }
}
