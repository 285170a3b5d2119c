package io.relaymem.engine;

import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.WritePrefetch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * One thread's apply steps. A step consists of <i>runs</i>: the thread becomes the writer of as many partitions as hold
 * {@link WritePrefetch#MAX_COMMAND_COUNT} writes, prefetches for all of those together, and then applies them. A small batch
 * has one or two writes in each partition, whose cache misses would otherwise not overlap.
 */
final class ApplyRun {
    private static final ThreadLocal<ApplyRun> CURRENT = ThreadLocal.withInitial(ApplyRun::new);

    private final WritePrefetch prefetch = new WritePrefetch();

    /** The partitions whose permits this thread holds, in the order of their acquisition. */
    private final Queue<PartitionApplier> ownedPartitions = new ArrayDeque<>();

    /** The cost of the tasks that this step has run. */
    private int finishedBytes;

    /** The cost of the tasks that wait for the current run. */
    private int preparedBytes;

    static ApplyRun getForCurrentThread() {
        return CURRENT.get();
    }

    /** See {@link MemoryEngine#runApplyStep}. */
    boolean runStep(List<PartitionApplier> appliers, int firstPartition, int budgetBytes) {
        finishedBytes = 0;
        preparedBytes = 0;
        try {
            for (int i = 0; i < EngineState.PARTITION_COUNT && finishedBytes < budgetBytes; i++) {
                addPartition(appliers.get((firstPartition + i) % EngineState.PARTITION_COUNT), budgetBytes);
            }
            runOwnedPartitions(budgetBytes);
        } finally {
            // An exception halts the node, which then needs all permits to close the engine.
            while (!ownedPartitions.isEmpty()) {
                ownedPartitions.remove().releasePermit();
            }
            prefetch.clear();
        }
        return finishedBytes > 0;
    }

    /** Runs the partition's tasks, except for a last few that wait for those of the next partitions. */
    private void addPartition(PartitionApplier applier, int budgetBytes) {
        while (applier.tryAcquirePermit()) {
            ownedPartitions.add(applier);
            preparedBytes += applier.prepareTasks(prefetch, budgetBytes - finishedBytes - preparedBytes);
            if (!prefetch.isFull() && finishedBytes + preparedBytes < budgetBytes && !applier.hasLongTask()) {
                return;
            }
            runOwnedPartitions(budgetBytes);
            // A long task takes one step in each call, so that the caller can work between them.
            if (finishedBytes >= budgetBytes || applier.hasLongTask()) {
                return;
            }
        }
    }

    private void runOwnedPartitions(int budgetBytes) {
        prefetch.runStages();
        preparedBytes = 0;
        while (!ownedPartitions.isEmpty()) {
            finishedBytes += ownedPartitions.element().runTasks(budgetBytes);
            ownedPartitions.remove().releasePermit();
        }
    }
}
