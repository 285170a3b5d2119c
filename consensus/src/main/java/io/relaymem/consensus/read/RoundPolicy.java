package io.relaymem.consensus.read;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.state.RoundTrips;

/**
 * Decides when a barrier round starts and which nodes it asks. No choice affects safety; journal/barrier-rounds.md
 * compares them. In a node mask, bit n stands for the node id n.
 */
final class RoundPolicy {
    static final int ALL_NODES = -1;

    /** A recall waits at most this fraction of a round trip for its round to start. */
    private static final int ROUNDS_PER_ROUND_TRIP = 10;

    /** About twice the CPU time of a round's system calls and wake-ups, so that rounds cannot fill an event loop. */
    private static final long MIN_INTERVAL_NANOS = 400_000;

    /** Above this round trip, which is that between zones of one region, a second request after a timeout would cost too much time. */
    private static final long MAX_FAST_ROUND_TRIP_NANOS = 3_000_000;

    /** With this many recalls, asking all nodes adds at most one message for each. */
    private static final int MIN_BROADCAST_READ_COUNT = 4;

    /** Above this queueing delay the nodes are saturated, and further messages only lengthen it. See journal/fleet-in-three-zones.md. */
    private static final long MAX_UNSATURATED_QUEUEING_NANOS = 1_000_000;

    private static final long MIN_TIMEOUT_MARGIN_NANOS = 1_000_000;

    /** The margin if the round trip exceeds {@link #MIN_TIMEOUT_MARGIN_NANOS}, because the second request takes as long again. */
    private static final long MIN_DISTANT_MARGIN_NANOS = 400_000;

    /** A shorter deferral would rarely let two rounds share a request. */
    private static final long MIN_DEFERRAL_NANOS = 400_000;

    /** The share of a near peer's lead that its request waits. The rest covers jitter and a late timer. */
    private static final int DEFERRAL_PERCENT = 66;

    private static final long BUSY_PAUSE_NANOS_PER_READ = 20_000;
    private static final long MAX_BUSY_PAUSE_NANOS = 500_000;

    private final ReplicaState state;
    private final RoundTrips roundTrips;
    private long lastStartNanos;
    private long busyPauseNanos;
    private int fastestNodeMask = ALL_NODES;

    RoundPolicy(ReplicaState state, RoundTrips roundTrips) {
        this.state = state;
        this.roundTrips = roundTrips;
        this.lastStartNanos = state.getContext().getNowNanos();
    }

    /** Returns the nanoseconds until a busy node may start a round, even with none in flight. */
    long getPauseNanos(long nowNanos) {
        return state.isBusy() ? Math.max(0, lastStartNanos + busyPauseNanos - nowNanos) : 0;
    }

    void onRoundStarted(int readCount, long nowNanos) {
        busyPauseNanos = Math.min(MAX_BUSY_PAUSE_NANOS, BUSY_PAUSE_NANOS_PER_READ * readCount);
        lastStartNanos = nowNanos;
    }

    void onRoundFinished(int firstMajorityMask) {
        fastestNodeMask = firstMajorityMask;
    }

    /** Returns the nanoseconds until a round may start although another is in flight. */
    long getOverlapDelayNanos(long nowNanos) {
        long intervalNanos = Math.max(MIN_INTERVAL_NANOS, roundTrips.getMinMajorityNanos() / ROUNDS_PER_ROUND_TRIP);
        return Math.max(0, lastStartNanos + Math.max(intervalNanos, getQueueingNanos()) - nowNanos);
    }

    /** Returns the mask of the nodes to ask first. The leader's reply spares a recall the wait for a commit. */
    int selectNodes(int readCount) {
        boolean prefersAllNodes = (readCount >= MIN_BROADCAST_READ_COUNT && !state.isBusy())
                || roundTrips.getMinMajorityNanos() > MAX_FAST_ROUND_TRIP_NANOS;
        if (prefersAllNodes && getQueueingNanos() <= MAX_UNSATURATED_QUEUEING_NANOS) {
            return ALL_NODES;
        }
        return fastestNodeMask | (1 << state.getLayer(state.getEnd().layer()).getLeaderId());
    }

    /** Returns how long the request to {@code nodeId} can wait, because the other nodes in {@code nodeMask} are further away. */
    long getDeferralNanos(int nodeMask, int nodeId) {
        long roundTripNanos = roundTrips.getSmoothedNanos(nodeId);
        long slackNanos = roundTrips.getMinMajorityNanos() - roundTripNanos;
        long deferralNanos = slackNanos * DEFERRAL_PERCENT / 100;
        return nodeMask == ALL_NODES || roundTripNanos == 0 || deferralNanos < MIN_DEFERRAL_NANOS ? 0 : deferralNanos;
    }

    /** Returns after how long the first node in {@code nodeMask} but not in {@code reporterMask} is late, so that all that have not replied are asked. */
    long getTimeoutNanos(int nodeMask, int reporterMask) {
        long heartbeatNanos = state.getContext().getTimeouts().heartbeatNanos();
        if (nodeMask == ALL_NODES) {
            return heartbeatNanos;
        }
        long minMarginNanos = roundTrips.getMinMajorityNanos() > MIN_TIMEOUT_MARGIN_NANOS
                ? MIN_DISTANT_MARGIN_NANOS
                : MIN_TIMEOUT_MARGIN_NANOS;
        long timeoutNanos = Long.MAX_VALUE;
        for (int nodeId = 1; nodeId <= ClusterLimits.MAX_NODE_COUNT; nodeId++) {
            if ((nodeMask & ~reporterMask & (1 << nodeId)) != 0) {
                long marginNanos = Math.max(minMarginNanos, 4 * roundTrips.getVariationNanos(nodeId));
                timeoutNanos = Math.min(
                        timeoutNanos,
                        getDeferralNanos(nodeMask, nodeId) + roundTrips.getSmoothedNanos(nodeId) + marginNanos);
            }
        }
        // If all have replied without a barrier, one was discarded, and the others are asked at once.
        return timeoutNanos == Long.MAX_VALUE ? 0 : Math.min(timeoutNanos, heartbeatNanos);
    }

    private long getQueueingNanos() {
        return roundTrips.getMajorityNanos() - roundTrips.getMinMajorityNanos();
    }
}
