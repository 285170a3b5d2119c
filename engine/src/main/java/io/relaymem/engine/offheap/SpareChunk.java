package io.relaymem.engine.offheap;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * An allocator's next chunk, which a background thread makes resident. In a virtual machine, the first access to a huge
 * page can take 10 ms, and the writer must not wait for that.
 */
final class SpareChunk implements ChunkSource {
    /** Smaller chunks belong to small engines, which then start no thread. */
    private static final int MIN_BYTES = 256 << 10;

    private static final int MAX_CHUNK_BYTES = 16 << 20;

    /** Its thread starts with the first task. */
    private static final Executor EXECUTOR = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("engine-memory").daemon().factory());

    private @Nullable CompletableFuture<Long> address;
    private int byteCount;

    /** Chunks reach the size of a huge page soon, and then stay below a 64th of the total, as they are resident at once. */
    @Override
    public int selectChunkBytes(long reservedBytes, int minBytes) {
        long growthBytes = Math.max(reservedBytes / 128, Math.min(reservedBytes / 8, SystemMemory.HUGE_PAGE_BYTES));
        return BitUtil.findNextPositivePowerOfTwo(
                Math.max(minBytes, Math.clamp(growthBytes, Allocator.MIN_CHUNK_BYTES, MAX_CHUNK_BYTES)));
    }

    @Override
    public void freeChunk(long chunk, int chunkBytes) {
        SystemMemory.freeChunk(chunk, chunkBytes);
    }

    /** Returns a chunk of {@code chunkBytes}: the spare one if it is ready and has that size, otherwise a new one. */
    @Override
    public long takeChunk(int chunkBytes) {
        if (address == null || byteCount != chunkBytes || address.state() != Future.State.SUCCESS) {
            return SystemMemory.allocateChunk(chunkBytes);
        }
        long chunk = address.resultNow();
        address = null;
        return chunk;
    }

    /** Starts to prepare a chunk of {@code chunkBytes}, unless one is being prepared already. */
    @Override
    public void prepareChunk(int chunkBytes) {
        if (byteCount != chunkBytes) {
            discardChunk();
        }
        if (address == null && chunkBytes >= MIN_BYTES) {
            byteCount = chunkBytes;
            address = CompletableFuture.supplyAsync(() -> SystemMemory.allocateResidentChunk(chunkBytes), EXECUTOR);
        }
    }

    /** Frees the spare chunk, at once or when it is ready. */
    @Override
    public void discardChunk() {
        int chunkBytes = byteCount;
        if (address != null) {
            var _ = address.thenAccept(chunk -> SystemMemory.freeChunk(chunk, chunkBytes));
            address = null;
        }
    }
}
