package io.relaymem.consensus.time;

import io.relaymem.consensus.message.ClockReading;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.state.ReplicaState;

/**
 * Computes the latest cluster time that a majority of all nodes supports. Every majority includes a node with correct clocks,
 * which supports no time above the true one. A node with a provably wrong clock is not that node, so it limits nothing.
 */
final class TimeSupport {
    /** Above every time, and small enough to be extrapolated without an overflow. */
    private static final long UNLIMITED_MS = Long.MAX_VALUE / 2;

    /** A backward step counts as reverted if the clocks have made up for all of it but the step divided by this. */
    private static final long STEP_TO_TOLERANCE_RATIO = 100;

    /** By how much an anchor must lead the supported time to contest it. A TTL can end this much early. */
    private static final long MIN_CONTESTING_LEAD_MS = 500;

    /** For how long a resumed node may still read reports that were sent during its suspension. */
    private static final long BACKLOG_DRAIN_MS = 500;

    private final ReplicaState state;
    private final StateMachine stateMachine;
    private final long maxErrorMs;

    /**
     * The uptime from which received samples refute a later time. A later time first appears when this machine resumes from a
     * suspension, after which its older samples seem recent.
     */
    private long minRefutingUptimeMs = Long.MAX_VALUE;

    /** The uptime until which {@link #needsAbsentNodes} holds. */
    private long absentNodesDeadlineMs = Long.MAX_VALUE;

    /** {@code maxErrorMs} is by how much a correct time can precede the last applied timestamp. */
    TimeSupport(ReplicaState state, long maxErrorMs) {
        this.state = state;
        this.stateMachine = state.getContext().ports().stateMachine();
        this.maxErrorMs = maxErrorMs;
    }

    /** Returns the bounds of the supported time at the uptime of {@code samples}, which must be a majority. */
    TimeInterval estimateSupportedTime(SampleSet samples) {
        return new TimeInterval(
                samples.getMajorityValue(
                        sample -> extrapolateSupport(sample, samples).minMs()),
                samples.getMajorityValue(
                        sample -> extrapolateSupport(sample, samples).maxMs()));
    }

    /** Returns the time that enough peers for a majority with this node supported when they reported. It uses no local clock. */
    long findReportedTimeMs(SampleSet samples) {
        return samples.getMajorityValue(sample ->
                sample.nodeId() == state.getContext().getNodeId() ? UNLIMITED_MS : getSupportMs(sample.reading()));
    }

    /**
     * Returns the latest time on which both clocks of a node agree, if it is ahead of the supported time or of {@code median} and
     * the silent nodes could confirm it, or else {@link ClockReading#NO_TIME}. The samples then cannot tell a suspended machine
     * from fast ones.
     */
    long findContestingTimeMs(SampleSet samples, TimeInterval median) {
        long limitMs = estimateSupportedTime(samples).computeMinimum(median).maxMs() + MIN_CONTESTING_LEAD_MS;
        long contestingMs = ClockReading.NO_TIME;
        int behindCount = 0;
        for (ClockSample sample : samples.samples()) {
            long supportMs = extrapolateSupport(sample, samples).minMs();
            if (supportMs <= limitMs || cannotConfirmLaterTime(limitMs, sample, samples)) {
                behindCount += sample.receivedUptimeMs() >= minRefutingUptimeMs ? 1 : 0;
            } else if (sample.reading().hasClusterTime() && getSupportMs(sample.reading()) != UNLIMITED_MS) {
                contestingMs = Math.max(contestingMs, supportMs);
            }
        }
        minRefutingUptimeMs = contestingMs == ClockReading.NO_TIME
                ? Long.MAX_VALUE
                : Math.min(minRefutingUptimeMs, samples.uptimeMs() + BACKLOG_DRAIN_MS);
        boolean canReachMajority = samples.nodeCount() - behindCount >= samples.getMajority();
        return canReachMajority && !isRefutedByAllNodes(contestingMs, samples) ? contestingMs : ClockReading.NO_TIME;
    }

    /** The anchors of a majority can precede {@code timeMs} and still differ among themselves. With no node silent, waiting would not end. */
    private boolean isRefutedByAllNodes(long timeMs, SampleSet samples) {
        return timeMs != ClockReading.NO_TIME
                && samples.hasAllNodes()
                && samples.samples().stream()
                                .filter(sample -> sample.receivedUptimeMs() >= minRefutingUptimeMs
                                        && cannotConfirmLaterTime(timeMs - MIN_CONTESTING_LEAD_MS, sample, samples))
                                .count()
                        >= samples.getMajority();
    }

    /**
     * Returns whether a majority's wall clocks show {@code timeMs}, and only a minority has an earlier anchor. A majority with
     * earlier anchors may have started TTLs by them.
     */
    boolean isConfirmedByWallClocks(long timeMs, SampleSet samples) {
        long behindCount = samples.samples().stream()
                .filter(sample -> cannotConfirmLaterTime(timeMs - MIN_CONTESTING_LEAD_MS, sample, samples))
                .count();
        return behindCount < samples.getMajority()
                && samples.hasMajorityAtWallTime(timeMs + stateMachine.getWallOffsetMs());
    }

    /**
     * Returns whether only wall clocks put {@code timeMs} above some anchors, and the absent nodes have had less than
     * {@code timeoutMs} to report theirs. A step discards all samples, so the first majority after it can be any.
     */
    boolean needsAbsentNodes(long timeMs, SampleSet samples, long timeoutMs) {
        long reachedCount = samples.samples().stream()
                .filter(sample -> !sample.reading().hasClusterTime()
                        || sample.extrapolateClock(sample.reading().clusterTimeMs(), samples.uptimeMs())
                                        .maxMs()
                                > timeMs - MIN_CONTESTING_LEAD_MS)
                .count();
        if (samples.hasAllNodes() || reachedCount >= samples.getMajority()) {
            resetAbsentNodesDeadline();
            return false;
        }
        absentNodesDeadlineMs = Math.min(absentNodesDeadlineMs, samples.uptimeMs() + timeoutMs);
        return samples.uptimeMs() < absentNodesDeadlineMs;
    }

    void resetAbsentNodesDeadline() {
        absentNodesDeadlineMs = Long.MAX_VALUE;
    }

    /** Returns whether {@code timeMs} is provably wrong, because the history has a much later timestamp. */
    boolean precedesHistory(long timeMs) {
        return timeMs < state.getApplied().getTimestampMs() - maxErrorMs;
    }

    /**
     * Returns the cluster time at {@code wallClockMs}, by the wall offset in force. The stable offset replaces it if the last step
     * appears to be reverted: the clock is nearer to the time before a forward step, or has reached the time before a backward one.
     */
    long convertWallClock(long wallClockMs) {
        long lastMs = state.getApplied().getTimestampMs();
        long stepMs = stateMachine.getWallOffsetMs() - stateMachine.getStableWallOffsetMs(lastMs);
        long elapsedMs = wallClockMs - stateMachine.getWallOffsetMs() - lastMs;
        long elapsedIfRevertedMs = elapsedMs + stepMs;
        boolean isReverted =
                stepMs > 0 ? elapsedMs < -stepMs / 2 : elapsedIfRevertedMs >= stepMs / STEP_TO_TOLERANCE_RATIO;
        return lastMs + (isReverted ? elapsedIfRevertedMs : elapsedMs);
    }

    private boolean cannotConfirmLaterTime(long limitMs, ClockSample sample, SampleSet samples) {
        return sample.reading().hasClusterTime()
                ? sample.extrapolateClock(sample.reading().clusterTimeMs(), samples.uptimeMs())
                                .minMs()
                        <= limitMs
                : getSupportMs(sample.reading()) == UNLIMITED_MS;
    }

    private TimeInterval extrapolateSupport(ClockSample sample, SampleSet samples) {
        return sample.extrapolateClock(getSupportMs(sample.reading()), samples.uptimeMs());
    }

    private long getSupportMs(ClockReading reading) {
        if (!reading.hasClusterTime()) {
            long timeMs = convertWallClock(reading.wallClockMs());
            return precedesHistory(timeMs)
                    ? UNLIMITED_MS
                    : Math.max(timeMs, state.getApplied().getTimestampMs());
        }
        long wallClockTimeMs = reading.wallClockMs() - stateMachine.getWallOffsetMs();
        return ClusterClock.isStep(wallClockTimeMs, reading.clusterTimeMs()) || precedesHistory(wallClockTimeMs)
                ? UNLIMITED_MS
                : Math.max(wallClockTimeMs, reading.clusterTimeMs());
    }
}
