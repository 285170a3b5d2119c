package io.relaymem.engine.snapshot;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs one submitter's tasks in order on a thread that starts with the first. After a failure, the later tasks are skipped. */
final class TaskSequence {
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("load-worker").daemon().factory());
    private final Deque<CompletableFuture<?>> pending = new ArrayDeque<>();
    private CompletableFuture<?> last = CompletableFuture.allOf();

    void submitTask(Runnable task) {
        last = last.thenRunAsync(task, executor);
        pending.addLast(last);
    }

    /** Waits for all but the last {@code remainingCount} tasks, and throws what any of them threw. */
    void waitForTasks(int remainingCount) {
        try {
            while (pending.size() > remainingCount) {
                pending.removeFirst().join();
            }
        } catch (CompletionException error) {
            throw error.getCause() instanceof RuntimeException cause ? cause : error;
        }
    }

    /** Waits for all tasks, ignoring their failures, and ends the thread. */
    void close() {
        last.handle((_, _) -> true).join();
        executor.shutdown();
    }
}
