package io.relaymem.engine;

import io.relaymem.engine.snapshot.SnapshotPlanner;
import io.relaymem.engine.store.EngineState;
import java.util.List;
import java.util.function.Supplier;

/** One state and the appliers of its partitions. Any thread may call the methods. */
final class Partitions {
    private final EngineState state;
    private final SnapshotPlanner snapshots;
    private final ApplyProgress progress = new ApplyProgress();
    private final List<PartitionApplier> appliers;
    private volatile boolean closed;

    Partitions(EngineState state, SnapshotPlanner snapshots) {
        this.state = state;
        this.snapshots = snapshots;
        this.appliers = state.getStores().stream()
                .map(memories -> new PartitionApplier(state, memories, snapshots, progress))
                .toList();
        progress.setLatestRequestTimeMs(state.getRequestIds().getLatestRestoredTimeMs());
        progress.publishIndex(state.getAppliedIndex());
    }

    EngineState getState() {
        return state;
    }

    SnapshotPlanner getSnapshots() {
        return snapshots;
    }

    ApplyProgress getProgress() {
        return progress;
    }

    PartitionApplier getApplier(int partition) {
        return appliers.get(partition);
    }

    boolean isClosed() {
        return closed;
    }

    int countRunnablePartitions() {
        int count = 0;
        for (PartitionApplier applier : appliers) {
            count += applier.isRunnable() ? 1 : 0;
        }
        return count;
    }

    /** See {@link MemoryEngine#runApplyStep}. */
    boolean runTasks(int firstPartition, int budgetBytes) {
        return ApplyRun.getForCurrentThread().runStep(this, firstPartition, budgetBytes);
    }

    /** See {@link MemoryEngine#freeGarbage}. */
    boolean freeGarbage() {

        for (int mask = state.getSignals().getGarbageMask(); mask != 0; mask &= mask - 1) {
            if (appliers.get(Integer.numberOfTrailingZeros(mask)).tryFreeGarbage()) {
                return true;
            }
        }
        return false;
    }

    /** Runs {@code action} as the writer of all partitions. */
    <T> T runExclusively(Supplier<T> action) {
        appliers.forEach(PartitionApplier::acquirePermit);
        try {
            return action.get();
        } finally {
            appliers.forEach(PartitionApplier::releasePermit);
        }
    }

    /** Waits for the running steps and recalls, and frees the state. The permits are never released, so no step follows. */
    synchronized void close() {
        if (!closed) {
            closed = true;
            appliers.forEach(PartitionApplier::acquirePermit);
            snapshots.abortSnapshot();
            state.close();
        }
    }
}
