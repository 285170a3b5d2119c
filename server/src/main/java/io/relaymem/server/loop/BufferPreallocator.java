package io.relaymem.server.loop;

import io.relaymem.consensus.port.BufferAllocator;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.BufferUtil;

/**
 * Provides direct buffers that another thread has allocated and zeroed. In a virtual machine, the first access to new
 * memory can take 3 ms per MiB. One thread at a time may call it.
 *
 * <p>A large log gets parts of huge pages. A killed process closes its sockets only after the kernel has freed its pages, and
 * the election waits for that. See journal/write-gap.md.
 */
public final class BufferPreallocator implements BufferAllocator {
    /** A smaller log is freed within about 2 ms, and saves the resident memory of spare huge pages. */
    static final int MIN_HUGE_PAGE_LOG_BYTES = 16 << 20;

    private static final int MAX_SPARE_COUNT = 16;

    private final int bufferBytes;
    private final Executor executor;
    private final Queue<ByteBuffer> spareBuffers = new ConcurrentLinkedQueue<>();

    /** The addresses of the buffers that are parts of huge pages, including the spare ones. */
    private final Set<Long> mappedAddresses = ConcurrentHashMap.newKeySet();

    /** The spare buffers, including those that are being allocated. */
    private final AtomicInteger spareCount = new AtomicInteger();

    private int targetSpareCount;
    private long usedBytes;

    /** {@code bufferBytes} must divide the size of a huge page, and be a multiple of that of a small page. */
    public BufferPreallocator(int bufferBytes, Executor executor) {
        this.bufferBytes = bufferBytes;
        this.executor = executor;
    }

    /** Never waits. The reserve grows only when it was found empty, so a node with few writes keeps one buffer. */
    @Override
    public ByteBuffer allocateBuffer(int byteCount) {
        usedBytes += byteCount;
        if (byteCount != bufferBytes) {
            return ByteBuffer.allocateDirect(byteCount);
        }
        ByteBuffer spare = spareBuffers.poll();
        if (spare == null) {
            targetSpareCount = Math.min(MAX_SPARE_COUNT, targetSpareCount + 1);
        } else {
            spareCount.decrementAndGet();
        }
        if (spareCount.get() < targetSpareCount) {
            requestSpareBuffers();
        }
        return spare == null ? ByteBuffer.allocateDirect(byteCount) : spare;
    }

    @Override
    public void freeBuffer(ByteBuffer buffer) {
        usedBytes -= buffer.capacity();
        long address = BufferUtil.address(buffer);
        if (mappedAddresses.remove(address)) {
            MappedMemory.unmapRange(address, bufferBytes);
        } else {
            BufferUtil.free(buffer);
        }
    }

    /** Frees the buffers that the garbage collector cannot. The executor must have stopped, and no buffer may be accessed again. */
    public void close() {
        mappedAddresses.forEach(address -> MappedMemory.unmapRange(address, bufferBytes));
        mappedAddresses.clear();
    }

    private void requestSpareBuffers() {
        if (usedBytes < MIN_HUGE_PAGE_LOG_BYTES) {
            spareCount.incrementAndGet();
            executor.execute(() -> spareBuffers.add(ByteBuffer.allocateDirect(bufferBytes)));
        } else {
            spareCount.addAndGet(MappedMemory.HUGE_PAGE_BYTES / bufferBytes);
            executor.execute(this::addHugePage);
        }
    }

    private void addHugePage() {
        MemorySegment page = MappedMemory.mapHugePage();
        for (int offset = 0; offset < MappedMemory.HUGE_PAGE_BYTES; offset += bufferBytes) {
            mappedAddresses.add(page.address() + offset);
            spareBuffers.add(page.asSlice(offset, bufferBytes).asByteBuffer());
        }
    }
}
