package io.relaymem.server.connection;

import io.relaymem.server.loop.WorkerPool;
import io.relaymem.server.request.WorkerQueue;
import java.util.function.Consumer;

/** The threads for recalls that would block an event loop: long scans and large replies. */
public final class RecallWorkers {
    private static final int MAX_THREADS_PER_NAMESPACE =
            Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8);

    static final int THREAD_COUNT = MAX_THREADS_PER_NAMESPACE + 2;

    /** The helpers of a long scan leave one CPU to the event loops, and one worker to the next recall. */
    private static final int MAX_BUSY_THREAD_COUNT =
            Math.min(THREAD_COUNT, Runtime.getRuntime().availableProcessors()) - 1;

    final WorkerPool pool;
    final WorkerQueue queue = new WorkerQueue(THREAD_COUNT, MAX_THREADS_PER_NAMESPACE, MAX_BUSY_THREAD_COUNT);

    public RecallWorkers(Consumer<Throwable> onFatalError) {
        pool = new WorkerPool("recall-worker", THREAD_COUNT, onFatalError);
    }

    /** Returns whether all workers have stopped. */
    public boolean stop() {
        return pool.stop();
    }
}
