package io.relaymem.consensus.log;

import io.relaymem.consensus.port.BufferAllocator;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeMap;

/** Recycles the buffers of both logs. Their capacity stays close to the logs' peak size, whatever the entry sizes. */
public final class ChunkPool {

    private static final int LARGE_ENTRY_BYTES = 64 << 10;
    /** A buffer for one entry of just over half a chunk would be half unused. */
    private static final int LARGE_ENTRIES_PER_BUFFER = 4;

    /** About a minute, which spans the growth of the logs between two snapshots. */
    private static final int IDLE_PERIOD_TICKS = 2_000;

    private final int chunkBytes;
    private final BufferAllocator allocator;
    private final TreeMap<Integer, Deque<ByteBuffer>> freeBuffersByCapacity = new TreeMap<>();

    private int freeCount;

    /** The fewest free buffers since the idle period began: no append needed that many. */
    private int idleCount;

    private int surplusCount;
    private int tickCount;

    public ChunkPool(int chunkBytes, BufferAllocator allocator) {
        this.chunkBytes = chunkBytes;
        this.allocator = allocator;
    }

    int getChunkBytes() {
        return chunkBytes;
    }

    ByteBuffer acquireBuffer(int entryBytes) {
        int minBytes = entryBytes < LARGE_ENTRY_BYTES ? entryBytes : LARGE_ENTRIES_PER_BUFFER * entryBytes;
        for (Deque<ByteBuffer> freeBuffers :
                freeBuffersByCapacity.tailMap(minBytes).values()) {
            if (!freeBuffers.isEmpty()) {
                return takeBuffer(freeBuffers);
            }
        }
        int capacity = Math.ceilDiv(minBytes, chunkBytes) * chunkBytes;
        discardFreeBuffers(capacity);
        return allocator.allocateBuffer(capacity).order(ByteOrder.LITTLE_ENDIAN);
    }

    void releaseBuffer(ByteBuffer buffer) {
        freeBuffersByCapacity
                .computeIfAbsent(buffer.capacity(), _ -> new ArrayDeque<>())
                .push(buffer);
        freeCount++;
    }

    /** Frees, one for each call, the buffers that stayed unused for {@link #IDLE_PERIOD_TICKS} calls. */
    void freeIdleBuffer() {
        if (++tickCount == IDLE_PERIOD_TICKS) {
            tickCount = 0;
            surplusCount = idleCount;
            idleCount = freeCount;
        }
        if (surplusCount > 0) {
            surplusCount--;
            discardFreeBuffers(1);
        }
    }

    private ByteBuffer takeBuffer(Deque<ByteBuffer> freeBuffers) {
        idleCount = Math.min(idleCount, --freeCount);
        return freeBuffers.pop();
    }

    /** Frees about {@code byteCount} bytes. */
    private void discardFreeBuffers(int byteCount) {
        int remainingBytes = byteCount;
        for (Deque<ByteBuffer> freeBuffers : freeBuffersByCapacity.values()) {
            while (remainingBytes > 0 && !freeBuffers.isEmpty()) {
                ByteBuffer buffer = takeBuffer(freeBuffers);
                remainingBytes -= buffer.capacity();
                allocator.freeBuffer(buffer);
            }
        }
    }
}
