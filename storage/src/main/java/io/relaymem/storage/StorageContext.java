package io.relaymem.storage;

import io.relaymem.storage.file.Disk;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/** What the parts of one node's storage share: configuration, disk, executors and the fail-stop state. */
public final class StorageContext {
    private final StorageConfig config;
    private final Disk disk;
    private final StorageExecutors executors;
    private final StorageListener listener;
    private final DataDirectory directory;
    private final AtomicBoolean stopped = new AtomicBoolean();

    /** A bounded step of I/O. */
    public interface IoTask {
        void run() throws IOException;
    }

    public StorageContext(StorageConfig config, Disk disk, StorageExecutors executors, StorageListener listener) {
        this.config = config;
        this.disk = disk;
        this.executors = executors;
        this.listener = listener;
        this.directory = new DataDirectory(disk, config);
    }

    public StorageLimits getLimits() {
        return config.limits();
    }

    public Disk getDisk() {
        return disk;
    }

    public DataDirectory getDirectory() {
        return directory;
    }

    public StorageListener getListener() {
        return listener;
    }

    public void submitWalTask(IoTask task) {
        submitTask(executors.wal(), "a WAL write", task);
    }

    public void submitHousekeepingTask(IoTask task) {
        submitTask(executors.housekeeping(), "WAL housekeeping", task);
    }

    public void submitSnapshotTask(IoTask task) {
        submitTask(executors.snapshot(), "a snapshot operation", task);
    }

    public void submitCallback(Runnable callback) {
        executeUnlessStopped(executors.replica(), callback);
    }

    /** Stops storage and reports {@code error}, unless it has stopped already. */
    public void reportFatalError(StorageException error) {
        if (!stopped.getAndSet(true)) {
            listener.onFatalError(error);
        }
    }

    /** Discards all tasks and callbacks that have not started. */
    void stopTasks() {
        stopped.set(true);
    }

    /** Any exception that {@code task} does not handle itself is fatal. */
    private void submitTask(Executor executor, String description, IoTask task) {
        executeUnlessStopped(executor, () -> {
            try {
                task.run();
            } catch (IOException | RuntimeException | OutOfMemoryError error) {
                reportFatalError(new StorageException(description + " failed in " + config.dataDirectory(), error));
            }
        });
    }

    private void executeUnlessStopped(Executor executor, Runnable task) {
        try {
            executor.execute(() -> {
                if (!stopped.get()) {
                    task.run();
                }
            });
        } catch (RejectedExecutionException hostIsShuttingDown) {
            stopTasks();
        }
    }
}
