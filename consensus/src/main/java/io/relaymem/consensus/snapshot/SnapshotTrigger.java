package io.relaymem.consensus.snapshot;

import io.relaymem.api.cluster.Phase;
import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.consensus.port.Clock;
import io.relaymem.consensus.port.SnapshotDescriptor;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.state.ReplicaState;
import org.jspecify.annotations.Nullable;

/** Decides when the log has grown enough for a snapshot. */
final class SnapshotTrigger {
    /**
     * A state machine may rewrite its whole state after this many incremental snapshots. Each must therefore cover that
     * share of the state's size, or the I/O would follow the amount stored instead of the amount written.
     */
    private static final int INCREMENTS_PER_REWRITE = 256;

    private final ReplicaState state;
    private final Clock clock;
    private final SnapshotLimits limits;
    private final StaggeredSchedule schedule;
    private long lastPollMs;

    SnapshotTrigger(ReplicaState state) {
        this.state = state;
        this.clock = state.getContext().ports().clock();
        this.limits = state.getContext().getLimits().snapshots();
        this.schedule = new StaggeredSchedule(limits.intervalMs(), state.getContext());
        this.lastPollMs = clock.getWallClockMs();
    }

    /** Returns whether a snapshot must start even if that interrupts a transfer of {@code latest}. */
    boolean isUrgent(@Nullable SnapshotDescriptor latest) {
        return getGrowthBytes(latest) >= limits.maxBytes();
    }

    /** Returns whether a snapshot should start. A scheduled time since the last call counts only once. */
    boolean pollTrigger(@Nullable SnapshotDescriptor latest) {
        long previousMs = lastPollMs;
        lastPollMs = clock.getWallClockMs();
        long minBytes = Math.max(limits.minBytes(), latest == null ? 0 : latest.byteCount() / INCREMENTS_PER_REWRITE);
        boolean isFinalizing = state.getApplied().getPhase() == Phase.FINALIZED
                && (latest == null || !latest.metadata().finalized());
        return isFinalizing || (schedule.isDueBetween(previousMs, lastPollMs) && getGrowthBytes(latest) >= minBytes);
    }

    private long getGrowthBytes(@Nullable SnapshotDescriptor latest) {
        return LogBudget.getUncoveredBytes(state, latest, LayerState::getAppliedIndex);
    }
}
