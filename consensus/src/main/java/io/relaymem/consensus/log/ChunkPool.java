package io.relaymem.consensus.log;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeMap;

/** Recycles the buffers of both logs. It never holds more than the logs' peak size. */
public final class ChunkPool {
    private static final int MIN_DIRECT_BYTES = 64 << 10;

    private final int chunkBytes;
    private final TreeMap<Integer, Deque<ByteBuffer>> freeBuffersByCapacity = new TreeMap<>();

    public ChunkPool(int chunkBytes) {
        this.chunkBytes = chunkBytes;
    }

    int getChunkBytes() {
        return chunkBytes;
    }

    ByteBuffer acquireBuffer(int minBytes) {
        for (Deque<ByteBuffer> freeBuffers :
                freeBuffersByCapacity.tailMap(minBytes).values()) {
            if (!freeBuffers.isEmpty()) {
                return freeBuffers.pop();
            }
        }
        int capacity = Math.ceilDiv(minBytes, chunkBytes) * chunkBytes;
        ByteBuffer buffer =
                chunkBytes >= MIN_DIRECT_BYTES ? ByteBuffer.allocateDirect(capacity) : ByteBuffer.allocate(capacity);
        return buffer.order(ByteOrder.LITTLE_ENDIAN);
    }

    void releaseBuffer(ByteBuffer buffer) {
        freeBuffersByCapacity
                .computeIfAbsent(buffer.capacity(), _ -> new ArrayDeque<>())
                .push(buffer);
    }
}
