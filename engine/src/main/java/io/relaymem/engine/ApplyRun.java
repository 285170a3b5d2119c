package io.relaymem.engine;

import io.relaymem.engine.offheap.Prefetcher;
import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.WritePrefetch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * One thread's apply steps. A step consists of <i>runs</i>: the thread becomes the writer of as many partitions as hold
 * {@link WritePrefetch#MAX_CHANGE_COUNT} writes, prefetches for all of those together, and then applies them. A small batch
 * has one or two writes in each partition, whose cache misses would otherwise not overlap.
 */
final class ApplyRun {
    /**
     * Tasks of this size can take long, as a batch of updates to large memories does. Their partition is the last of its run,
     * and the results of the others do not wait for it.
     */
    private static final int SLOW_TASK_BYTES = 8 << 10;

    private static final ThreadLocal<ApplyRun> CURRENT = ThreadLocal.withInitial(ApplyRun::new);

    private final WritePrefetch prefetch = new WritePrefetch();

    /** The writes of the current run that are not decoded yet. */
    private final List<WriteTask> writes = new ArrayList<>(WritePrefetch.MAX_CHANGE_COUNT);

    private final List<ApplyTask> finishedTasks = new ArrayList<>();

    /** The partitions whose permits this thread holds, in the order of their acquisition. */
    private final Queue<PartitionApplier> ownedPartitions = new ArrayDeque<>();

    /** The cost of the tasks that this step has run. */
    private int finishedBytes;

    /** The cost of the tasks that wait for the current run. */
    private int selectedBytes;

    static ApplyRun getForCurrentThread() {
        return CURRENT.get();
    }

    /** See {@link MemoryEngine#runApplyStep}. */
    boolean runStep(Partitions partitions, int firstPartition, int budgetBytes) {
        finishedBytes = 0;
        selectedBytes = 0;
        try {
            for (int i = 0; i < EngineState.PARTITION_COUNT && finishedBytes < budgetBytes; i++) {
                addPartition(partitions, (firstPartition + i) % EngineState.PARTITION_COUNT, budgetBytes);
            }
            runOwnedPartitions(partitions, budgetBytes, /* isLastSlow= */ false);
        } finally {
            // An exception halts the node, which then needs all permits to close the engine.
            while (!ownedPartitions.isEmpty()) {
                ownedPartitions.remove().releasePermit();
            }
            writes.clear();
            finishedTasks.clear();
            prefetch.clear();
        }
        return finishedBytes > 0;
    }

    /** Runs the partition's tasks, except for a last few that wait for those of the next partitions. */
    private void addPartition(Partitions partitions, int partition, int budgetBytes) {
        PartitionApplier applier = partitions.getApplier(partition);
        while (applier.tryAcquirePermit()) {
            ownedPartitions.add(applier);
            int costBytes = applier.selectTasks(writes, budgetBytes - finishedBytes - selectedBytes);
            selectedBytes += costBytes;
            boolean isSlow = costBytes > SLOW_TASK_BYTES || applier.hasLongTask();
            if (!isSlow
                    && writes.size() < WritePrefetch.MAX_CHANGE_COUNT
                    && finishedBytes + selectedBytes < budgetBytes) {
                return;
            }
            runOwnedPartitions(partitions, budgetBytes, isSlow);
            // A long task takes one step in each call, so that the caller can work between them.
            if (finishedBytes >= budgetBytes || applier.hasLongTask()) {
                return;
            }
        }
    }

    private void runOwnedPartitions(Partitions partitions, int budgetBytes, boolean isLastSlow) {
        prepareWrites(partitions.getState());
        selectedBytes = 0;
        while (!ownedPartitions.isEmpty()) {
            if (isLastSlow && ownedPartitions.size() == 1) {
                publishFinishedTasks(partitions.getProgress());
            }
            finishedBytes += ownedPartitions.element().runTasks(budgetBytes, finishedTasks);
            ownedPartitions.remove().releasePermit();
        }
        publishFinishedTasks(partitions.getProgress());
    }

    private void prepareWrites(EngineState state) {
        Prefetcher prefetcher = Prefetcher.getForCurrentThread();
        for (int i = 0; i < writes.size(); i++) {
            writes.get(i).prefetchCommand(prefetcher);
        }
        prefetcher.loadLines();
        for (int i = 0; i < writes.size(); i++) {
            writes.get(i).prepare(state, prefetch);
        }
        writes.clear();
        prefetch.runStages();
    }

    private void publishFinishedTasks(ApplyProgress progress) {
        if (!finishedTasks.isEmpty()) {
            progress.addFinishedTasks(new ArrayList<>(finishedTasks));
            finishedTasks.clear();
        }
    }
}
