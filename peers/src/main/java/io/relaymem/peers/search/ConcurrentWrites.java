package io.relaymem.peers.search;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Deletes random memories of the first namespace and stores them again, so that the right answers stay the same. */
final class ConcurrentWrites implements AutoCloseable {
    private static final int WRITER_COUNT = 8;

    private final AtomicLong writeCount = new AtomicLong();
    private final List<CompletableFuture<Void>> writers = new ArrayList<>();
    private volatile boolean isClosed;

    /** Both the deletion and the insertion count as writes. A system that is too slow gets fewer than {@code writesPerSecond}. */
    ConcurrentWrites(SearchSystem system, SearchData data, int writesPerSecond) {
        for (int i = 0; i < WRITER_COUNT && writesPerSecond > 0; i++) {
            int writer = i;
            writers.add(CompletableFuture.runAsync(
                    () -> runWriter(system, data, writer, 2_000_000_000L * WRITER_COUNT / writesPerSecond),
                    task -> Thread.ofPlatform().daemon().start(task)));
        }
    }

    long getWriteCount() {
        return writeCount.get();
    }

    @Override
    public void close() {
        isClosed = true;
        writers.forEach(CompletableFuture::join);
    }

    private void runWriter(SearchSystem system, SearchData data, int writer, long intervalNanos) {
        SplittableRandom random = new SplittableRandom();
        for (long dueNanos = System.nanoTime(); !isClosed; dueNanos += intervalNanos) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            int id = random.nextInt(Math.max(1, data.getMemoryCount() / WRITER_COUNT)) * WRITER_COUNT + writer;
            if (id < data.getMemoryCount()) {
                system.deleteRow(0, id);
                system.storeRows(0, List.of(data.createRow(0, id)));
                writeCount.addAndGet(2);
            }
        }
    }
}
