package io.relaymem.engine.keyword;

import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** A value that a thread of its own computes at the first use, so that a request can stop waiting for it at its deadline. */
final class BackgroundLoad<T> {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final String threadName;
    private final FutureTask<T> task;
    private final AtomicBoolean isStarted = new AtomicBoolean();

    BackgroundLoad(String threadName, Supplier<T> loader) {
        this.threadName = threadName;
        task = new FutureTask<>(loader::get);
    }

    boolean isLoaded() {
        return task.isDone();
    }

    /** {@code deadlineCheck} throws to end the wait. The load then continues. */
    T waitForValue(Runnable deadlineCheck) {
        while (!task.isDone()) {
            if (isStarted.compareAndSet(false, true)) {
                Thread.ofPlatform().name(threadName).daemon().start(task);
            }
            deadlineCheck.run();
            LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
        }
        return task.resultNow();
    }
}
