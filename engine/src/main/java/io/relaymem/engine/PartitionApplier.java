package io.relaymem.engine;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.snapshot.SnapshotPlanner;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryStore;
import io.relaymem.engine.store.RequestIdTable;
import io.relaymem.engine.store.WritePrefetch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one partition in order, except that those of other slots overtake a long forget by filter. The thread
 * that holds its permit is the partition's writer.
 */
final class PartitionApplier {
    /** What each task frees of forgotten namespaces, in addition to a multiple of what a write can allocate. */
    private static final int RECLAIMED_BYTES_PER_TASK = 8 << 10;

    private final EngineState state;
    private final MemoryStore memories;
    private final RequestIdTable requestIds;
    private final int partition;
    private final SnapshotPlanner snapshots;
    private final ApplyProgress progress;
    private final Semaphore writerPermit = new Semaphore(1);

    /** A task leaves the queue after its last change, and before the locks of its changes are released. */
    private final TaskQueue tasks = new TaskQueue();

    /** The write that has left {@link #tasks} and needs more steps. Nothing is freed or moved until it is finished. */
    private volatile @Nullable WriteTask longTask;

    /** The later writes of the slot of {@link #longTask} that have left {@link #tasks}. Each becomes the long task in turn. */
    private final Queue<WriteTask> deferredWrites = new ArrayDeque<>();

    /** The expiries in {@link #tasks} that have not tried to overtake the tasks that wait for {@link #longTask}. */
    private final Queue<ApplyTask.Expiry> queuedExpiries = new ConcurrentLinkedQueue<>();

    /** By the position of a slot in the partition, the index of its last expiry that overtook queued tasks. */
    private final AtomicLongArray overtakingIndexes =
            new AtomicLongArray(HashSlots.SLOT_COUNT / EngineState.PARTITION_COUNT);

    private long highestIndex;

    PartitionApplier(EngineState state, MemoryStore memories, SnapshotPlanner snapshots, ApplyProgress progress) {
        this.state = state;
        this.memories = memories;
        this.requestIds = state.getRequestIds();
        this.partition = memories.getPartition();
        this.snapshots = snapshots;
        this.progress = progress;
    }

    void addTask(ApplyTask task) {
        if (task instanceof ApplyTask.Expiry expiry) {
            queuedExpiries.add(expiry);
        }
        tasks.addTask(task);
    }

    boolean hasLongTask() {
        return longTask != null;
    }

    /**
     * Returns the index through which the log is applied to {@code slot}, which also advances over the entries of other
     * partitions. Under a shard's read lock, it is the index of the slot's namespaces in that shard. Any thread may call this.
     */
    long getAppliedIndex(int slot) {
        long publishedIndex = progress.getPublishedIndex();
        ApplyTask firstTask = tasks.peekTask();
        WriteTask unfinished = longTask;
        if (unfinished != null && unfinished.slot == slot) {
            return unfinished.previousIndex;
        }
        // A later call can return the same publishedIndex, so a result above it could be followed by a lower one.
        long queueIndex = Math.min(publishedIndex, firstTask == null ? publishedIndex : firstTask.previousIndex);
        return Math.max(queueIndex, overtakingIndexes.get(slot / EngineState.PARTITION_COUNT));
    }

    /** Returns whether {@link #tryAcquirePermit} would succeed. */
    boolean isRunnable() {
        ApplyTask firstTask = tasks.peekTask();
        return ((firstTask != null && progress.canRun(firstTask)) || longTask != null) && isAvailable();
    }

    /** Makes the caller the writer, if the partition has none and has a task that can run. */
    boolean tryAcquirePermit() {
        return isRunnable() && writerPermit.tryAcquire();
    }

    /**
     * Adds the first writes that are not prepared to {@code writes}, until that holds one prefetch or the tasks cost {@code
     * budgetBytes}. Returns their cost.
     */
    int selectTasks(List<WriteTask> writes, int budgetBytes) {
        ApplyTask task = tasks.peekTask();
        // Serial tasks run one at a time, and would each prepare only one more.
        if (task instanceof WriteTask && task.isPrepared()) {
            return task.getCostBytes();
        }
        int costBytes = 0;
        while (task != null && costBytes < budgetBytes && writes.size() < WritePrefetch.MAX_CHANGE_COUNT) {
            if (task instanceof WriteTask write && !write.isPrepared()) {
                writes.add(write);
            }
            costBytes += task.getCostBytes();
            task = TaskQueue.getNextTask(task);
        }
        return costBytes;
    }

    /** Frees a bounded part of the garbage. Returns false if the partition has a writer or an unfinished write. */
    boolean tryFreeGarbage() {
        if (!isAvailable() || !writerPermit.tryAcquire()) {
            return false;
        }
        try {
            if (longTask != null) {
                return false;
            }
            if (!memories.getNamespaces().hasBlockedReader()) {
                releaseSnapshotPages(partition);
                memories.freeGarbage(RECLAIMED_BYTES_PER_TASK);
                memories.signalGarbage();
            }
            return true;
        } finally {
            writerPermit.release();
        }
    }

    /** Runs {@code step} as the writer. Returns null if the partition has another writer or an unfinished write. */
    <T> @Nullable T tryRunBetweenEntries(Supplier<T> step) {
        if (!isAvailable() || !writerPermit.tryAcquire()) {
            return null;
        }
        try {
            return longTask == null ? step.get() : null;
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

    /** Runs the prepared tasks for about {@code budgetBytes}, adds the finished ones to {@code finishedTasks}, and returns the cost. The caller is the writer. */
    int runTasks(int budgetBytes, List<ApplyTask> finishedTasks) {
        int previousCount = finishedTasks.size();
        releaseSnapshotPages(partition);
        int costBytes = longTask == null ? 0 : continueLongTask(budgetBytes, finishedTasks);
        for (ApplyTask task; costBytes <= budgetBytes && (task = tasks.peekTask()) != null && canStart(task); ) {
            costBytes += task.getCostBytes();
            if (longTask != null && !prepareOvertaking(task)) {
                continue;
            }
            freeMemoryForTask(task);
            if (runStep(task, budgetBytes)) {
                finishedTasks.add(task);
            } else {
                longTask = (WriteTask) task;
            }
            tasks.removeTask();
            if (task instanceof ApplyTask.Expiry && task.equals(queuedExpiries.peek())) {
                queuedExpiries.remove();
            }
            if (!keepsLockForNextTask(task)) {
                memories.publishChanges();
            }
        }
        memories.publishChanges();
        while (longTask != null && !queuedExpiries.isEmpty() && progress.canRun(queuedExpiries.element())) {
            expireReadySlots(queuedExpiries.remove());
        }
        memories.signalGarbage();
        progress.addFinishedCount(finishedTasks.size() - previousCount);
        return costBytes;
    }

    /** Runs a step of the long task and, after its last, the deferred writes. Returns the cost. */
    private int continueLongTask(int budgetBytes, List<ApplyTask> finishedTasks) {
        // A long task leaves the caller's budget to the others.
        int costBytes = 1;
        for (WriteTask task = longTask; task != null && costBytes <= budgetBytes; ) {
            WriteTask next = null;
            if (runStep(task, budgetBytes)) {
                finishedTasks.add(task);
                next = deferredWrites.poll();
                longTask = next;
                costBytes += next == null ? 0 : next.getCostBytes();
            }
            memories.publishChanges();
            task = next;
        }
        return costBytes;
    }

    /** Precedes a task that starts before the long task ends. Returns false if it is deferred instead, and has left the queue. */
    private boolean prepareOvertaking(ApplyTask task) {
        if (task instanceof ApplyTask.Expiry expiry) {
            expiry.isOutOfOrder = true;
        }
        if (!(task instanceof WriteTask write) || write.canOvertake(Objects.requireNonNull(longTask).slot)) {
            return true;
        }
        recordUsage(write, -1);
        write.reserveResult(state);
        recordUsage(write, 1);
        deferredWrites.add(write);
        tasks.removeTask();
        return false;
    }

    /**
     * Each acquisition of a hot namespace's lock waits for a whole recall, and blocks the others meanwhile. Only prepared
     * writes can follow, so one prefetch bounds their number.
     */
    private boolean keepsLockForNextTask(ApplyTask task) {
        return longTask == null
                && task instanceof WriteTask write
                && tasks.peekTask() instanceof WriteTask next
                && next.slot == write.slot
                && !write.isLarge()
                && !next.isLarge();
    }

    /** An expiry changes no request id, so it may overtake the writes of other slots. Its task stays queued for the other slots. */
    private void expireReadySlots(ApplyTask.Expiry expiry) {
        int[] slots = expiry.removeReadySlots(this::getAppliedIndex);
        memories.getNamespaces().getChanges().setChangeIndex(expiry.index);
        recordUsage(expiry, -1);
        memories.getExpirer().expireSlotsOutOfOrder(expiry.timestampMs, slots);
        recordUsage(expiry, 1);
        for (int slot : slots) {
            overtakingIndexes.set(slot / EngineState.PARTITION_COUNT, expiry.index);
        }
        raiseChangeIndex(expiry);
        memories.publishChanges();
    }

    private boolean canStart(ApplyTask task) {
        WriteTask unfinished = longTask;
        return task.isPrepared()
                && progress.canRun(task)
                && (unfinished == null
                        || task.canOvertake(unfinished.slot)
                        || (task instanceof WriteTask write && write.canReserveResult(state)));
    }

    private void freeMemoryForTask(ApplyTask task) {
        if (task.isSerial) {
            releaseSnapshotPages(RequestIdTable.VERSION_2_PARTITION);
        }
        if (longTask == null) {
            // A write frees more than it stores, so garbage does not accumulate on a node that is never idle.
            memories.freeGarbageForWrite(
                    2L * task.getWrittenBytes(), RECLAIMED_BYTES_PER_TASK + 2L * task.getWrittenBytes());
            memories.compactForWrite(task.getCommandLength());
        }
    }

    /** Returns whether {@code task} is finished. */
    private boolean runStep(ApplyTask task, int budgetBytes) {
        memories.getNamespaces().getChanges().setChangeIndex(task.index);
        recordUsage(task, -1);
        boolean isFinished = task.runStep(state, memories, budgetBytes);
        recordUsage(task, 1);
        if (isFinished && task.totalCheck != null) {
            task.totalCheck.finishWrite();
        }
        if (task.isSerial) {
            progress.setCanVersion2IdsShrink(requestIds.getVersion2Ids().canShrink(state.getSettings()));
        }
        raiseChangeIndex(task);
        return isFinished;
    }

    /** What is freed next may have expired through a task that overtook {@code task}. */
    private void raiseChangeIndex(ApplyTask task) {
        highestIndex = Math.max(highestIndex, task.index);
        memories.getNamespaces().getChanges().setChangeIndex(highestIndex);
    }

    /** Adds the usage of the partitions that {@code task} can change to it, with {@code sign} -1 before a step and 1 after it. */
    private void recordUsage(ApplyTask task, int sign) {
        task.digestChange += sign * memories.getDigest();
        task.addedBytes += sign * memories.getLogicalBytes();
        task.addedOverheadExcess += sign * memories.getOverheadExcess();
        if (task.isSerial) {
            task.addedFingerprintCount += sign * requestIds.getFingerprintCount();
            task.addedResultCount += sign * requestIds.getResultCount();
        } else {
            task.addedFingerprintCount += sign * requestIds.getPartitionFingerprintCount(partition);
            task.addedResultCount += sign * requestIds.getPartitionResultCount(partition);
        }
    }

    private void releaseSnapshotPages(int ownedPartition) {
        snapshots.releaseFinishedSnapshot(ownedPartition);
        requestIds.freeDiscardedPages(ownedPartition, RECLAIMED_BYTES_PER_TASK);
    }
}
