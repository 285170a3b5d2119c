package io.relaymem.engine;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.snapshot.SnapshotPlanner;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.RequestIdTable;
import io.relaymem.engine.store.WritePrefetch;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;

/** Runs the tasks of one partition in order. The thread that holds its permit is the partition's writer. */
final class PartitionApplier {
    /** What each task frees of forgotten namespaces, in addition to a multiple of what a write can allocate. */
    private static final int RECLAIMED_BYTES_PER_TASK = 8 << 10;

    /** What one call of {@link #tryFreeGarbage} frees of expired memories: at most 16 of them. */
    private static final int EXPIRED_BYTES_PER_STEP = 2 << 10;

    private final EngineState state;
    private final MemoryStore memories;
    private final RequestIdTable requestIds;
    private final int partition;
    private final SnapshotPlanner snapshots;
    private final ApplyProgress progress;
    private final Semaphore writerPermit = new Semaphore(1);

    /** A task leaves the queue after its last change, and before the locks of its changes are released. */
    private final Queue<ApplyTask> tasks = new ConcurrentLinkedQueue<>();

    private boolean isFirstTaskStarted;

    PartitionApplier(EngineState state, MemoryStore memories, SnapshotPlanner snapshots, ApplyProgress progress) {
        this.state = state;
        this.memories = memories;
        this.requestIds = state.getRequestIds();
        this.partition = memories.getPartition();
        this.snapshots = snapshots;
        this.progress = progress;
    }

    void addTask(ApplyTask task) {
        tasks.add(task);
    }

    /**
     * Returns the index through which this partition has applied the log, which also advances over the entries of other
     * partitions. Under a shard's read lock, it is the index of that shard's state. Any thread may call this.
     */
    long getAppliedIndex() {
        long publishedIndex = progress.getPublishedIndex();
        ApplyTask firstTask = tasks.peek();
        return firstTask == null ? publishedIndex : firstTask.previousIndex;
    }

    /** Returns whether {@link #tryRunTasks} would run a task. */
    boolean isRunnable() {
        ApplyTask firstTask = tasks.peek();
        return firstTask != null && isAvailable() && progress.canRun(firstTask);
    }

    /** Runs tasks for about {@code budgetBytes}, unless the partition has a writer. Returns the cost, or 0 if none ran. */
    int tryRunTasks(int budgetBytes) {
        if (!isRunnable() || !writerPermit.tryAcquire()) {
            return 0;
        }
        try {
            return runTasks(budgetBytes);
        } finally {
            writerPermit.release();
        }
    }

    /** Frees a bounded part of the garbage. Returns false if the partition has a writer or an unfinished write. */
    boolean tryFreeGarbage() {
        if (!isAvailable() || !writerPermit.tryAcquire()) {
            return false;
        }
        try {
            if (isFirstTaskStarted) {
                return false;
            }
            if (!memories.getNamespaces().hasBlockedReader()) {
                releaseSnapshotPages(partition);
                memories.freeGarbage(EXPIRED_BYTES_PER_STEP, RECLAIMED_BYTES_PER_TASK);
                memories.signalGarbage();
            }
            return true;
        } finally {
            writerPermit.release();
        }
    }

    /** Makes the caller the writer. It waits for at most one step of another thread. */
    void acquirePermit() {
        writerPermit.acquireUninterruptibly();
    }

    void releasePermit() {
        writerPermit.release();
    }

    private boolean isAvailable() {
        return writerPermit.availablePermits() > 0 && !writerPermit.hasQueuedThreads();
    }

    private int runTasks(int budgetBytes) {
        List<ApplyTask> finishedTasks = new ArrayList<>();
        releaseSnapshotPages(partition);
        int costBytes = 0;
        for (ApplyTask task; costBytes < budgetBytes && (task = tasks.peek()) != null && progress.canRun(task); ) {
            if (!isFirstTaskStarted) {
                startTask(task);
            }
            boolean isFinished = task.runStep(state, memories, budgetBytes);
            if (isFinished) {
                finishTask(task);
                finishedTasks.add(task);
            }
            memories.publishChanges();
            if (!isFinished) {
                // A long task leaves the caller's budget to the following partitions.
                costBytes++;
                break;
            }
            costBytes += task.getCostBytes();
        }
        memories.signalGarbage();
        if (!finishedTasks.isEmpty()) {
            progress.addFinishedTasks(finishedTasks);
        }
        return costBytes;
    }

    private void startTask(ApplyTask task) {
        isFirstTaskStarted = true;
        if (task.isSerial) {
            releaseSnapshotPages(RequestIdTable.VERSION_2_PARTITION);
        }

        // A write frees more than it stores, so garbage does not accumulate on a node that is never idle.
        memories.freeGarbage(2L * task.getWrittenBytes(), RECLAIMED_BYTES_PER_TASK + 2L * task.getWrittenBytes());
        memories.compactForWrite(task.getCommandLength());
        memories.getNamespaces().getChanges().setChangeIndex(task.index);
        if (task instanceof WriteTask write && !write.isDecoded()) {
            prefetchWrites();
        }
        task.addedBytes = -getUsedBytes(task);
        task.addedResultCount = -getResultCount(task);
    }

    private void finishTask(ApplyTask task) {
        task.addedBytes += getUsedBytes(task);
        task.addedResultCount += getResultCount(task);
        if (task.isSerial) {
            progress.setCanVersion2IdsShrink(requestIds.canVersion2IdsShrink(state.getSettings()));
        }
        isFirstTaskStarted = false;
        tasks.remove();
    }

    /** Returns the bytes that count towards max-memory in the partitions that {@code task} can change. */
    private long getUsedBytes(ApplyTask task) {
        return task.isSerial
                ? state.getUsedBytes()
                : memories.getLogicalBytes() + requestIds.getPartitionFingerprintBytes(partition);
    }

    private long getResultCount(ApplyTask task) {
        return task.isSerial ? requestIds.getResultCount() : requestIds.getPartitionResultCount(partition);
    }

    private void releaseSnapshotPages(int ownedPartition) {
        snapshots.releaseFinishedSnapshot(ownedPartition);
        requestIds.freeDiscardedPages(ownedPartition, RECLAIMED_BYTES_PER_TASK);
    }

    /** Decodes the next commands, and loads the memory that they will access. */
    private void prefetchWrites() {
        List<WritePrefetch> prefetches = new ArrayList<>(WritePrefetch.MAX_COMMAND_COUNT);
        int costBytes = 0;
        for (ApplyTask task : tasks) {
            Command command = task instanceof WriteTask write ? write.decodeCommand(state.getDimension()) : null;
            if (command != null && !command.mutations().isEmpty() && !command.isForgetAll()) {
                prefetches.add(new WritePrefetch(state, command));
            }
            costBytes += task.getCostBytes();
            if (prefetches.size() == WritePrefetch.MAX_COMMAND_COUNT || costBytes >= MemoryEngine.STEP_BYTES) {
                break;
            }
        }
        WritePrefetch.runStages(prefetches);
    }
}
