package io.relaymem.verification.workload;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Threads that each repeat one action until closed. A failure is rethrown by {@link #close}, so none goes unnoticed. */
public final class BackgroundLoops implements AutoCloseable {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    public void startLoop(Runnable action) {
        threads.execute(() -> {
            try {
                while (isRunning()) {
                    action.run();
                }
            } catch (RuntimeException e) {
                // After shutdown, the exception is the result of the interrupt.
                if (isRunning()) {
                    failure.set(e);
                }
            }
        });
    }

    boolean isRunning() {
        return !threads.isShutdown();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
        RuntimeException cause = failure.getAndSet(null);
        if (cause != null) {
            throw new IllegalStateException("a workload thread failed: " + cause, cause);
        }
    }
}
