package io.relaymem.server.loop;

import io.relaymem.consensus.port.BufferAllocator;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.agrona.BufferUtil;

/**
 * Provides direct buffers that another thread has allocated and zeroed. In a virtual machine, the first access to new
 * memory can take 3 ms per MiB. One thread at a time may call it.
 */
public final class BufferPreallocator implements BufferAllocator {
    private static final int MAX_SPARE_COUNT = 16;

    private final int bufferBytes;
    private final Executor executor;
    private final Queue<ByteBuffer> spareBuffers = new ConcurrentLinkedQueue<>();

    /** The spare buffers, including those that are being allocated. */
    private int spareCount;

    public BufferPreallocator(int bufferBytes, Executor executor) {
        this.bufferBytes = bufferBytes;
        this.executor = executor;
    }

    /** Never waits. The reserve grows only when it was found empty, so a node with few writes keeps one buffer. */
    @Override
    public ByteBuffer allocateBuffer(int byteCount) {
        if (byteCount != bufferBytes) {
            return ByteBuffer.allocateDirect(byteCount);
        }
        ByteBuffer spare = spareBuffers.poll();
        if (spare != null) {
            requestSpareBuffer();
            return spare;
        }
        if (spareCount < MAX_SPARE_COUNT) {
            spareCount++;
            requestSpareBuffer();
        }
        return ByteBuffer.allocateDirect(byteCount);
    }

    @Override
    public void freeBuffer(ByteBuffer buffer) {
        BufferUtil.free(buffer);
    }

    private void requestSpareBuffer() {
        executor.execute(() -> spareBuffers.add(ByteBuffer.allocateDirect(bufferBytes)));
    }
}
