package io.relaymem.server.loop;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Background threads, started on demand, in which an exception is fatal. One thread runs its tasks in order. */
public final class WorkerPool implements Executor {
    private static final long STOP_TIMEOUT_SECONDS = 2;

    private final ThreadPoolExecutor threads;
    private final Consumer<Throwable> onFatalError;

    public WorkerPool(String threadName, int threadCount, Consumer<Throwable> onFatalError) {
        this.onFatalError = onFatalError;
        // Callers bound the number of their tasks. Tasks that arrive after stop() are discarded.
        threads = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(threadName, true),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    @Override
    public void execute(Runnable task) {
        threads.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                onFatalError.accept(e);
            }
        });
    }

    /** Lets the queued tasks finish, and returns whether they did so in time. */
    public boolean stop() {
        threads.shutdown();
        try {
            return threads.awaitTermination(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
