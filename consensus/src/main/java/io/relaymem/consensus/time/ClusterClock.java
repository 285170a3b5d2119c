package io.relaymem.consensus.time;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.ClockReading;
import io.relaymem.consensus.port.Clock;
import io.relaymem.consensus.port.ClockAnchorStore.Anchor;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClockStatus;
import io.relaymem.consensus.view.ClusterView;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This node's estimate of the cluster time, from which entries get their timestamps. It advances with the machine's uptime
 * and is corrected towards the median of the nodes' estimates. A step of the wall clocks changes only the replicated wall
 * offset, which converts a timestamp to the time that clients see.
 */
public final class ClusterClock {
    /** Timestamps follow the wall clock while it is within this of the elapsed time. A larger difference is a step. */
    public static final long STEP_THRESHOLD_MS = 250;

    /** Below {@link #STEP_THRESHOLD_MS}, so that no lasting error of the offset keeps timestamps from the wall clock. */
    private static final long OFFSET_TOLERANCE_MS = 200;

    /** By how much a timestamp may exceed the times that a majority has reported. A memory expires at most this early. */
    private static final long MAX_EXTRAPOLATION_MS = 750;

    /** For how long a peer's leading time counts. It exceeds the timeout of the recalls that relied on its reply. */
    private static final long LEADING_TIME_RETENTION_MS = 2_000;

    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final ReplicaState state;
    private final ReplicaContext context;
    private final Clock clock;
    private final StateMachine stateMachine;
    private final PeerClocks peerClocks;
    private final TimeSupport support;
    private final Predicate<IntPredicate> isQuorum;

    /** Null from a reboot until a peer or, on a leader, the wall clocks have provided the time. */
    private volatile @Nullable Anchor anchor;

    /** The uptime until which a node without an anchor waits for the cluster time of further peers. */
    private long adoptionDeadlineMs = NO_DEADLINE;

    /** The median wall clock minus this node's. */
    private volatile long wallClockCorrectionMs;

    /** The median of the nodes' wall offsets. */
    private long measuredWallOffsetMs;

    /** The uptime at which the samples behind the estimates are too old. */
    private long synchronizedUntilMs = Long.MIN_VALUE;

    /** The boot time above which those samples may precede a freeze of the uptime. */
    private long maxBootTimeMs = Long.MIN_VALUE;

    /** The highest timestamp that the reports justify, whatever the rate of this node's clocks. */
    private long maxTimestampMs;

    /** The later of two times that the silent nodes could confirm, or null if there is only one. */
    private volatile @Nullable Anchor contestingAnchor;

    /** By node id, the uptime after which that node's last reported time is too far behind. The array is copied on write. */
    private volatile long[] lagDeadlinesMs;

    /** By node id, the argument of the last {@link #recordLeadingTime}. The array is copied on write. */
    private volatile @Nullable Anchor[] leadingAnchors;

    private long reportedBootTimeMs;
    private boolean isEchoDue;
    private boolean hasNewSample;
    private boolean wasWriteAuthority;

    /** {@code isQuorum} tells whether a set of node ids can commit. */
    public ClusterClock(ReplicaState state, Predicate<IntPredicate> isQuorum) {
        this.isQuorum = isQuorum;
        this.state = state;
        this.context = state.getContext();
        this.clock = context.ports().clock();
        this.stateMachine = context.ports().stateMachine();
        this.peerClocks = new PeerClocks(context);
        this.support = new TimeSupport(state, peerClocks.getMaxErrorMs() + 2 * STEP_THRESHOLD_MS);
        this.anchor = clock.getAnchorStore().readAnchor();
        long[] deadlinesMs = new long[ClusterLimits.MAX_NODE_COUNT + 1];
        Arrays.fill(deadlinesMs, Long.MIN_VALUE);
        deadlinesMs[context.getNodeId()] = NO_DEADLINE;
        this.lagDeadlinesMs = deadlinesMs;
        this.leadingAnchors = new Anchor[deadlinesMs.length];
    }

    /** Returns the reading for a report to {@code receiverId}, which may be this node. */
    public ClockReading createReading(int receiverId) {
        ClockReading reading = readClocks(receiverId);
        reportedBootTimeMs = reading.getBootTimeMs();
        isEchoDue = false;
        return reading;
    }

    /** Returns whether this node's wall clock was stepped since its last report, so that a new one is due. */
    public boolean hasUnreportedStep() {
        return isStep(readBootTimeMs(), reportedBootTimeMs);
    }

    /** Returns whether a peer needs a report that echoes its new boot time. */
    public boolean isEchoDue() {
        return isEchoDue;
    }

    public void onReading(int nodeId, long incarnation, ClockReading reading) {
        if (nodeId != context.getNodeId()) {
            isEchoDue |= peerClocks.getBootTimeGainMs(nodeId, reading) > STEP_THRESHOLD_MS;
            peerClocks.addReading(nodeId, incarnation, reading, clock.getUptimeMs());
            updateLagDeadline(nodeId, reading);
        }
        hasNewSample = true;
    }

    private void updateLagDeadline(int nodeId, ClockReading reading) {
        long peerTimeMs = reading.hasClusterTime()
                ? reading.clusterTimeMs()
                : reading.wallClockMs() - stateMachine.getWallOffsetMs();
        long[] deadlinesMs = lagDeadlinesMs.clone();
        deadlinesMs[nodeId] =
                clock.getUptimeMs() + TimeConfirmation.MAX_LAG_MS - Math.max(0, estimateTimeMs() - peerTimeMs);
        lagDeadlinesMs = deadlinesMs;
    }

    /**
     * Returns a bit for the id of each peer whose time may be over {@link TimeConfirmation#MAX_LAG_MS} behind this node's. That
     * includes a silent peer, which may be suspended. Any thread may call this.
     */
    public int findLaggingPeers() {
        long[] deadlinesMs = lagDeadlinesMs;
        long uptimeMs = clock.getUptimeMs();
        int nodeIdMask = 0;
        for (int nodeId = 1; nodeId < deadlinesMs.length; nodeId++) {
            nodeIdMask |= uptimeMs > deadlinesMs[nodeId] ? 1 << nodeId : 0;
        }
        return nodeIdMask;
    }

    /** Evaluates new samples. {@code isWriteAuthority} says that this node leads the history and has applied it. */
    public void updateEstimates(boolean isWriteAuthority) {
        if (!hasNewSample && isWriteAuthority == wasWriteAuthority) {
            return;
        }
        hasNewSample = false;
        wasWriteAuthority = isWriteAuthority;
        ClockReading own = readClocks(context.getNodeId());
        SampleSet samples = peerClocks.collectRecentSamples(own);
        if (!samples.hasMajority()) {
            adoptionDeadlineMs = NO_DEADLINE;
            contestingAnchor = null;
            support.resetAbsentNodesDeadline();
            return;
        }
        TimeInterval median = samples.estimateClusterTime(deriveTimeFromWallClocks(own, samples));
        long contestingMs = support.findContestingTimeMs(samples, median);
        if (contestingMs != ClockReading.NO_TIME && support.isConfirmedByWallClocks(contestingMs, samples)) {
            median = new TimeInterval(contestingMs, contestingMs + STEP_THRESHOLD_MS);
            contestingMs = ClockReading.NO_TIME;
        }
        if (support.needsAbsentNodes(median.minMs(), samples, peerClocks.getDelayLimitMs())) {
            contestingMs = Math.max(contestingMs, median.minMs());
        }
        contestingAnchor = contestingMs == ClockReading.NO_TIME ? null : new Anchor(own.uptimeMs(), contestingMs);
        if (isTimeContested()) {
            // Moving an anchor would hide the disagreement from the nodes that return later.
            return;
        }
        long medianMs = own.hasClusterTime()
                ? median.clampTime(own.clusterTimeMs())
                : findInitialTime(own, samples, isWriteAuthority);
        long timeMs = limitToSupportedTime(medianMs, own, samples);
        if (timeMs == ClockReading.NO_TIME) {
            // The latest possible median: an estimate that is too late only delays recalls.
            wallClockCorrectionMs =
                    samples.estimateWallClock(Long.MAX_VALUE).clampTime(own.wallClockMs()) - own.wallClockMs();
            return;
        }
        boolean overridesAnchors = isStep(timeMs, medianMs);
        // A quorum that could not reach any anchor may have moved the history's time, which never decreases.
        if (support.precedesHistory(timeMs)) {
            timeMs = state.getApplied().getTimestampMs();
        }
        if (timeMs != own.clusterTimeMs()) {
            storeAnchor(own.uptimeMs(), timeMs);
        }
        if (!own.hasClusterTime() || (overridesAnchors && timeMs < own.clusterTimeMs() - STEP_THRESHOLD_MS)) {
            context.reportEvent(
                    ReplicaListener.Event.CLOCK_ANCHORED,
                    "source=" + (samples.hasAnchor() && !overridesAnchors ? "peers" : "wall_clocks") + " clusterTimeMs="
                            + timeMs);
        }
        long wallOffsetMs = stateMachine.getWallOffsetMs();
        long wallClockMs = samples.estimateWallClock(timeMs + wallOffsetMs).clampTime(own.wallClockMs());
        wallClockCorrectionMs = wallClockMs - own.wallClockMs();
        measuredWallOffsetMs = samples.estimateWallOffset(timeMs, own.wallClockMs(), wallOffsetMs)
                .clampTime(wallOffsetMs);
        maxTimestampMs = support.findReportedTimeMs(samples) + MAX_EXTRAPOLATION_MS;
        SampleSet confirming = samples.selectConfirmingSamples(timeMs + wallOffsetMs);
        if (confirming.hasMajority()) {
            synchronizedUntilMs =
                    confirming.getMajorityValue(ClockSample::receivedUptimeMs) + peerClocks.getAgeLimitMs();
            maxBootTimeMs =
                    confirming.getMajorityValue(ClockSample::localBootTimeMs) + PeerClocks.MAX_BOOT_TIME_GAIN_MS;
        }
        if (timeMs == own.clusterTimeMs()) {
            correctDriftWithinMedian(own, samples);
        }
    }

    /** Returns whether recent samples of a majority confirm this node's cluster time. */
    public boolean isSynchronized() {
        return !isTimeContested() && clock.getUptimeMs() < synchronizedUntilMs && readBootTimeMs() <= maxBootTimeMs;
    }

    /** Returns an unconfirmed cluster time, from the wall clocks if there is no anchor. Any thread may call this. */
    public long estimateTimeMs() {
        Anchor contesting = contestingAnchor;
        Anchor current = contesting == null ? anchor : contesting;
        return current == null
                ? clock.getWallClockMs() + wallClockCorrectionMs - stateMachine.getWallOffsetMs()
                : current.toClusterTimeMs(clock.getUptimeMs());
    }

    /** Makes {@link #estimateLatestTimeMs} cover a peer's time for which {@link #isBehind} holds. */
    public void recordLeadingTime(int nodeId, long peerTimeMs) {
        @Nullable Anchor[] anchors = leadingAnchors.clone();
        anchors[nodeId] = new Anchor(clock.getUptimeMs(), peerTimeMs);
        leadingAnchors = anchors;
    }

    /** Returns {@link #estimateTimeMs}, or a later time that was recently recorded. Any thread may call this. */
    public long estimateLatestTimeMs() {
        long timeMs = estimateTimeMs();
        for (Anchor leading : leadingAnchors) {
            if (leading != null && clock.getUptimeMs() - leading.uptimeMs() < LEADING_TIME_RETENTION_MS) {
                timeMs = Math.max(timeMs, leading.toClusterTimeMs(clock.getUptimeMs()));
            }
        }
        return timeMs;
    }

    /** Returns the time by this node's anchor, or {@link ClockReading#NO_TIME} if it has none. */
    public long readAnchorTimeMs() {
        Anchor current = anchor;
        return current == null ? ClockReading.NO_TIME : current.toClusterTimeMs(clock.getUptimeMs());
    }

    /** Returns whether a peer's {@link #readAnchorTimeMs} is well ahead of {@link #estimateTimeMs}. */
    public boolean isBehind(long peerTimeMs) {
        return peerTimeMs != ClockReading.NO_TIME && peerTimeMs > estimateTimeMs() + TimeConfirmation.MAX_LAG_MS;
    }

    /** Returns this node's wall clock, unless a majority of all nodes outvotes it. It needs no cluster time. */
    public long estimateWallClockMs() {
        ClockReading own = readClocks(context.getNodeId());
        return peerClocks
                .collectRecentSamples(own)
                .estimateWallClock(own.wallClockMs())
                .clampTime(own.wallClockMs());
    }

    /** Returns whether {@link #getTimestampMs} has stopped until newer reports of a majority arrive. */
    public boolean needsNewerReports() {
        return extrapolateTimestampMs() > maxTimestampMs;
    }

    /** Returns whether the silent nodes could confirm either of two reported times. */
    public boolean isTimeContested() {
        return contestingAnchor != null;
    }

    /** Returns the timestamp for a new entry. It is 0 before the first synchronization, and stops when that ends. */
    public long getTimestampMs() {
        return Math.min(extrapolateTimestampMs(), maxTimestampMs);
    }

    private long extrapolateTimestampMs() {
        if (anchor == null || synchronizedUntilMs == Long.MIN_VALUE) {
            return 0;
        }
        long timeMs = anchor.toClusterTimeMs(Math.min(clock.getUptimeMs(), synchronizedUntilMs));
        long wallClockTimeMs = clock.getWallClockMs() + wallClockCorrectionMs - stateMachine.getWallOffsetMs();
        return isStep(wallClockTimeMs, timeMs) ? timeMs : wallClockTimeMs;
    }

    /** Returns the wall offset that the state machine should have. A reverted step restores the exact former value. */
    public long getTargetWallOffsetMs() {
        long currentMs = stateMachine.getWallOffsetMs();
        if (Math.abs(measuredWallOffsetMs - currentMs) <= OFFSET_TOLERANCE_MS) {
            return currentMs;
        }
        long stableMs = stateMachine.getStableWallOffsetMs(getTimestampMs());
        return Math.abs(measuredWallOffsetMs - stableMs) <= OFFSET_TOLERANCE_MS ? stableMs : measuredWallOffsetMs;
    }

    public ClockStatus getStatus() {
        ClockReading own = readClocks(context.getNodeId());
        long wallOffsetMs = stateMachine.getWallOffsetMs();
        return new ClockStatus(
                own.hasClusterTime() ? own.wallClockMs() - own.clusterTimeMs() : wallOffsetMs,
                wallOffsetMs,
                own.hasClusterTime());
    }

    /**
     * A large delay bound widens the median interval, which then hides a drift of this node's uptime. If the medians confirm
     * both its wall clock and the wall offset, their difference locates the cluster time within that interval.
     */
    private void correctDriftWithinMedian(ClockReading own, SampleSet samples) {
        long wallOffsetMs = stateMachine.getWallOffsetMs();
        long wallClockTimeMs = own.wallClockMs() - wallOffsetMs;
        if (wallClockCorrectionMs == 0
                && Math.abs(measuredWallOffsetMs - wallOffsetMs) <= OFFSET_TOLERANCE_MS
                && Math.abs(wallClockTimeMs - own.clusterTimeMs()) > OFFSET_TOLERANCE_MS) {
            long medianMs = samples.estimateClusterTime(wallClockTimeMs).clampTime(wallClockTimeMs);
            storeAnchor(own.uptimeMs(), limitToSupportedTime(medianMs, own, samples));
        }
    }

    /**
     * The anchors behind {@code medianMs} can be a minority of all nodes. Returns the part of that time which a majority supports,
     * or this node's time, possibly {@link ClockReading#NO_TIME}, if it must not change yet.
     */
    private long limitToSupportedTime(long medianMs, ClockReading own, SampleSet samples) {
        TimeInterval supported = support.estimateSupportedTime(samples);
        if (medianMs <= supported.maxMs()) {
            return medianMs;
        }
        if (own.hasClusterTime() && own.clusterTimeMs() <= supported.maxMs()) {
            return supported.clampTime(own.clusterTimeMs());
        }
        // An outdated wall offset, or a group that commits nothing, must not discard a correct anchor.
        boolean mayOverrideAnchors = hasAppliedLeaderEpoch() && isQuorum.test(samples::containsNode);
        return mayOverrideAnchors || (!own.hasClusterTime() && !isStep(medianMs, supported.maxMs()))
                ? supported.clampTime(deriveTimeFromWallClocks(own, samples))
                : own.clusterTimeMs();
    }

    private boolean hasAppliedLeaderEpoch() {
        Position applied = state.getApplied().getPosition();
        return state.getLayer(applied.layer()).getLeaderId() != ClusterView.NO_NODE
                && applied.epoch() == state.getEpoch(applied.layer());
    }

    private void storeAnchor(long uptimeMs, long clusterTimeMs) {
        anchor = new Anchor(uptimeMs, clusterTimeMs);
        clock.getAnchorStore().writeAnchor(anchor);
    }

    /** Returns the first cluster time since the machine started, or {@link ClockReading#NO_TIME} to wait for it. */
    private long findInitialTime(ClockReading own, SampleSet samples, boolean isWriteAuthority) {
        // Fewer nodes commit nothing, so they can wait for the peers that may have an anchor.
        if (!isQuorum.test(samples::containsNode)) {
            adoptionDeadlineMs = NO_DEADLINE;
            return ClockReading.NO_TIME;
        }
        long wallClockTimeMs = deriveTimeFromWallClocks(own, samples);
        if (!samples.hasAnchor()) {
            if (!isWriteAuthority) {
                return ClockReading.NO_TIME;
            }
            // A wall clock that is behind would shorten the downtime, although further nodes may outvote it.
            boolean dependsOnAbsentNodes = isStep(
                    samples.estimateWallClock(Long.MIN_VALUE).clampTime(own.wallClockMs()),
                    samples.estimateWallClock(Long.MAX_VALUE).clampTime(own.wallClockMs()));
            return dependsOnAbsentNodes ? delayAdoption(own, wallClockTimeMs) : wallClockTimeMs;
        }
        TimeInterval median = samples.estimateClusterTime(wallClockTimeMs);
        long nearestMs = median.clampTime(wallClockTimeMs);
        long timeMs = isStep(nearestMs, wallClockTimeMs) ? median.getMidpointMs() : nearestMs;
        SampleSet confirming = samples.selectConfirmingSamples(timeMs + stateMachine.getWallOffsetMs());
        if (samples.hasAllNodes() || (isWriteAuthority && confirming.hasMajority())) {
            return timeMs;
        }
        // The first anchor to arrive may be the one of a faulty clock.
        return delayAdoption(own, timeMs);
    }

    /** Returns {@link ClockReading#NO_TIME} until the other nodes have had time to report, and then {@code timeMs}. */
    private long delayAdoption(ClockReading own, long timeMs) {
        adoptionDeadlineMs = Math.min(adoptionDeadlineMs, own.uptimeMs() + peerClocks.getDelayLimitMs());
        return own.uptimeMs() < adoptionDeadlineMs ? ClockReading.NO_TIME : timeMs;
    }

    /** Returns the cluster time that the wall clocks of a majority of all nodes have reached. */
    private long deriveTimeFromWallClocks(ClockReading own, SampleSet samples) {
        long wallClockMs = samples.estimateWallClock(Long.MIN_VALUE).clampTime(own.wallClockMs());
        return Math.max(state.getApplied().getTimestampMs(), support.convertWallClock(wallClockMs));
    }

    private ClockReading readClocks(int receiverId) {
        long uptimeMs;
        long wallClockMs;
        // A pause of the process between the two reads would look like a step.
        do {
            uptimeMs = clock.getUptimeMs();
            wallClockMs = clock.getWallClockMs();
        } while (clock.getUptimeMs() - uptimeMs > 1);
        long clusterTimeMs = anchor == null ? ClockReading.NO_TIME : anchor.toClusterTimeMs(uptimeMs);
        return peerClocks.createReading(receiverId, uptimeMs, clusterTimeMs, wallClockMs);
    }

    private long readBootTimeMs() {
        return clock.getWallClockMs() - clock.getUptimeMs();
    }

    static boolean isStep(long firstMs, long secondMs) {
        return Math.abs(firstMs - secondMs) > STEP_THRESHOLD_MS;
    }
}
