package io.relaymem.storage.snapshot;

import io.relaymem.storage.StorageContext;
import java.io.IOException;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One read or write that is offered to another thread. If that thread has not started it when its result is needed, the
 * owner runs it, and so never waits for that thread's other tasks.
 */
final class BackgroundIo {
    private final ReentrantLock lock = new ReentrantLock();
    private StorageContext.@Nullable IoTask unstartedTask;
    private @Nullable IOException failure;
    private boolean succeeded;

    BackgroundIo(StorageContext.IoTask task) {
        this.unstartedTask = task;
    }

    boolean isRunning() {
        return lock.isLocked();
    }

    void runUnlessStarted() {
        if (!lock.tryLock()) {
            return;
        }
        try {
            StorageContext.IoTask task = unstartedTask;
            unstartedTask = null;
            if (task != null) {
                task.run();
                succeeded = true;
            }
        } catch (IOException error) {
            failure = error;
        } finally {
            lock.unlock();
        }
    }

    /** Runs the task or waits for it, and throws unless it succeeded. */
    void finishTask() throws IOException {
        lock.lock();
        try {
            runUnlessStarted();
            if (!succeeded) {
                throw failure != null ? failure : new IOException("a background read or write was aborted");
            }
        } finally {
            lock.unlock();
        }
    }

    /** Returns once the task does not run and never will. */
    void cancelTask() {
        lock.lock();
        try {
            unstartedTask = null;
        } finally {
            lock.unlock();
        }
    }
}
