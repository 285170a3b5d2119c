package io.relaymem.engine.offheap;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * An allocator's next chunk, which a background thread makes resident. In a virtual machine, the first access to a huge
 * page can take 10 ms, and the writer must not wait for that.
 */
final class SpareChunk implements ChunkSource {
    /** Smaller chunks belong to small engines, which then start no thread. */
    private static final int MIN_BYTES = 256 << 10;

    /** Its thread starts with the first task. */
    private static final Executor EXECUTOR = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("engine-memory").daemon().factory());

    private @Nullable CompletableFuture<Long> address;
    private int byteCount;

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
