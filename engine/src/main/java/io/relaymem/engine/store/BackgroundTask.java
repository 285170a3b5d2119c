package io.relaymem.engine.store;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Builds an index of one namespace in steps, on threads that serve no request. A search schedules it, and it continues after that
 * search has ended. The steps of all tasks take turns, and those of one task never overlap.
 */
public abstract class BackgroundTask {
    /** Its threads start with the first tasks. Each index has at most one step in the queue. */
    private static final ExecutorService EXECUTOR = Executors.newFixedThreadPool(
            Math.max(1, Runtime.getRuntime().availableProcessors() / 4),
            Thread.ofPlatform().name("indexer-", 0).daemon().factory());

    private static final long INCOMPLETE_WRITE_WAIT_NANOS = 1_000_000;

    private final MemoryStore memories;
    private final long namespace;
    private final NamespaceShard shard;
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private volatile boolean isCancelled;

    /** Requires the shard's lock. */
    protected BackgroundTask(MemoryStore memories, long namespace) {
        this.memories = memories;
        this.namespace = namespace;
        shard = memories.getNamespaces().getShardOf(namespace);
    }

    /** Runs steps until {@link #prepareStep} finds no work. */
    public final void schedule() {
        if (!isScheduled.get() && isScheduled.compareAndSet(false, true)) {
            EXECUTOR.execute(this::executeStep);
        }
    }

    public final boolean isScheduled() {
        return isScheduled.get();
    }

    /** Prevents further steps. The writer must call it when it drops the namespace. */
    public final void cancel() {
        isCancelled = true;
    }

    /** Runs {@code action} on the threads of the steps, so that the caller does not wait for a step. */
    protected static void executeAction(Runnable action) {
        EXECUTOR.execute(action);
    }

    /** Selects the work of the next step under the shard's lock, and returns false if there is none. */
    protected abstract boolean prepareStep(long namespace);

    /** Follows {@link #prepareStep} without the lock, for a few milliseconds. {@code pin} keeps the selected records readable. */
    protected abstract void runStep(Pin pin);

    private void executeStep() {
        boolean hasMoreSteps = false;
        try {
            hasMoreSteps = pinAndRunStep();
        } finally {
            if (hasMoreSteps) {
                EXECUTOR.execute(this::executeStep);
            } else {
                isScheduled.set(false);
            }
        }
    }

    private boolean pinAndRunStep() {
        Pin pin = null;
        shard.lockRead();
        try {
            if (isCancelled || memories.isClosed()) {
                return false;
            }
            if (!shard.isIncomplete(namespace)) {
                if (!prepareStep(namespace)) {
                    return false;
                }
                long newestRecord = VersionIndex.getRecord(namespace, VersionIndex.getLastPosition(namespace));
                pin = memories.pinNamespace(namespace, MemoryRecord.getVersion(newestRecord));
            }
        } finally {
            shard.unlockRead();
        }
        if (pin == null) {
            LockSupport.parkNanos(INCOMPLETE_WRITE_WAIT_NANOS);
            return true;
        }
        try {
            runStep(pin);
        } finally {
            memories.releasePin(pin);
        }
        return true;
    }
}
