package io.relaymem.client.core;

import io.relaymem.api.probe.ReportHeader;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides for one cluster whether to probe, and whom. These choices affect only speed. */
final class ProbePolicy {
    /** From this round trip on, a further one costs more than repeated work on a node. */
    private static final long SLOW_NETWORK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** The leader is busy if its median recall takes this much longer than the median probe. */
    private static final long MAX_LEADER_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** One recall in this many ignores the preference for the leader, so that its successor has compiled code. */
    private static final int FOLLOWER_RECALL_PERIOD = 4;

    private static final long LEADER_EXCLUSION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long PROBE_ALL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MEDIAN_STEP_DIVISOR = 128;

    private final List<RemoteNode> nodes;
    private final ProbeBackoff backoff;
    private final MovingMedian probeLatency = new MovingMedian(0, MEDIAN_STEP_DIVISOR);
    private final MovingMedian leaderRecallLatency = new MovingMedian(0, MEDIAN_STEP_DIVISOR);

    /** The node that last reported as the leader. */
    private @Nullable RemoteNode leader;

    private long leaderContextHash;
    private int majority;
    private boolean majorityReachable;
    private boolean allowsProbes;
    private long roundTripNanos;
    private long leaderExclusionEndNanos;
    private long probeAllEndNanos;
    private int recallCount;

    ProbePolicy(List<RemoteNode> nodes, long nowNanos) {
        this.nodes = nodes;
        backoff = new ProbeBackoff(nowNanos);
        leaderExclusionEndNanos = nowNanos;
        probeAllEndNanos = nowNanos;
    }

    /** Must precede the routing of each batch of recalls. */
    void beginFlush(long nowNanos) {
        updateReachability();
        allowsProbes = majorityReachable && !backoff.isSuspended(nowNanos);
    }

    /** Returns whether the first attempts of the current batch may be probed. */
    boolean allowsProbes() {
        return allowsProbes;
    }

    /** Recomputes whether a majority reports, and the round trip to the nearest one. Addresses of one node count once. */
    private void updateReachability() {
        majorityReachable = false;
        for (RemoteNode node : nodes) {
            ReportHeader header = node.getReporter().findUsableHeader();
            long candidateNanos = node.getReporter().getRoundTripNanos();
            if (header != null
                    && (!majorityReachable || candidateNanos < roundTripNanos)
                    && countReportersWithin(candidateNanos) > header.nodeCount() / 2) {
                majorityReachable = true;
                majority = header.nodeCount() / 2 + 1;
                roundTripNanos = candidateNanos;
            }
        }
    }

    private int countReportersWithin(long maxRoundTripNanos) {
        int nodeIdMask = 0;
        for (RemoteNode node : nodes) {
            ReportHeader header = node.getReporter().findUsableHeader();
            if (header != null && node.getReporter().getRoundTripNanos() <= maxRoundTripNanos) {
                nodeIdMask |= 1 << header.nodeId();
            }
        }
        return Integer.bitCount(nodeIdMask);
    }

    boolean isMajorityReachable() {
        return majorityReachable;
    }

    boolean isSuspended(long nowNanos) {
        return backoff.isSuspended(nowNanos);
    }

    void recordConfirmation(boolean confirmed, long nowNanos) {
        backoff.recordResult(confirmed, nowNanos);
    }

    private boolean isNetworkSlow() {
        return roundTripNanos >= SLOW_NETWORK_NANOS;
    }

    ProbeMode getMode() {
        return isNetworkSlow() ? ProbeMode.REPEAT : ProbeMode.ONCE;
    }

    long getRoundTripNanos() {
        return roundTripNanos;
    }

    @Nullable
    RemoteNode findUsableLeader() {
        return leader != null && leader.getReporter().isUsable() ? leader : null;
    }

    /** Returns the node that should serve {@code call}, if any. The leader's results are never outdated. */
    @Nullable
    RemoteNode selectNode(Call call, boolean isRateHigh, long nowNanos) {
        if (call.outdatedAttempt != null && call.repeatCount == 1 && !isNetworkSlow()) {
            return call.lastNode;
        }
        boolean preferred = call.path == RecallPath.CONFIRMED
                && isNetworkSlow()
                && isRateHigh
                && leader != null
                && leader.getProximity().isNear()
                && call.lastNode == null
                && nowNanos - leaderExclusionEndNanos >= 0
                && leaderRecallLatency.getValue() - probeLatency.getValue() < MAX_LEADER_DELAY_NANOS
                && ++recallCount % FOLLOWER_RECALL_PERIOD != 0;
        return majorityReachable && (preferred || call.path == RecallPath.REPEATED) ? findUsableLeader() : null;
    }

    /**
     * Adds the nodes to probe to {@code targets}: the leader, the nodes that get a packet anyway, and
     * the fastest others up to a majority. {@code recallNode} serves all recalls of the round, and reports with them.
     */
    void selectTargets(List<RemoteNode> targets, @Nullable RemoteNode recallNode, long timeoutNanos, long nowNanos) {
        boolean probesAll = probeAllEndNanos - nowNanos > 0;
        int timelyCount = recallNode == null ? 0 : 1;
        for (RemoteNode node : nodes) {
            if (isCandidate(node, recallNode)
                    && (probesAll || node.getOutput().hasUnsentBytes() || node.equals(leader))) {
                targets.add(node);
                timelyCount += node.getReporter().getLastLatencyNanos() < timeoutNanos ? 1 : 0;
            }
        }
        for (; timelyCount < majority; timelyCount++) {
            addFastestCandidate(targets, recallNode);
        }
        for (RemoteNode node : nodes) {
            if (!targets.contains(node)) {
                node.getReporter().decayLatency();
            }
        }
    }

    private void addFastestCandidate(List<RemoteNode> targets, @Nullable RemoteNode recallNode) {
        RemoteNode fastest = null;
        long lowestNanos = Long.MAX_VALUE;
        for (RemoteNode node : nodes) {
            long latencyNanos = node.getReporter().getLastLatencyNanos();
            if (latencyNanos < lowestNanos && isCandidate(node, recallNode) && !targets.contains(node)) {
                fastest = node;
                lowestNanos = latencyNanos;
            }
        }
        if (fastest != null) {
            targets.add(fastest);
        }
    }

    private static boolean isCandidate(RemoteNode node, @Nullable RemoteNode recallNode) {
        return node.getReporter().isUsable() && !node.equals(recallNode);
    }

    void recordReport(RemoteNode node, ReportHeader header, long latencyNanos, long nowNanos) {
        recordRole(node, header, nowNanos);
        probeLatency.addSample(latencyNanos);
    }

    void recordResult(RemoteNode node, ReportHeader header, long latencyNanos, long nowNanos) {
        recordRole(node, header, nowNanos);
        if (header.leader()) {
            leaderRecallLatency.addSample(latencyNanos);
        }
    }

    private void recordRole(RemoteNode node, ReportHeader header, long nowNanos) {
        if (header.leader() != node.equals(leader)) {
            leader = header.leader() ? node : null;
        }
        if (header.leader() && header.contextHash() != leaderContextHash) {
            leaderContextHash = header.contextHash();
            backoff.recordNewLeader(nowNanos);
        }
    }

    /** A paused leader must not attract recalls until it counts as silent. */
    void recordOverdueRecall(RemoteNode node, long nowNanos) {
        if (node.equals(leader)) {
            leaderExclusionEndNanos = nowNanos + LEADER_EXCLUSION_NANOS;
        }
    }

    /** Some node is in another epoch, perhaps the presumed leader, so a bare majority of reports may not suffice. */
    void recordContextConflict(long nowNanos) {
        probeAllEndNanos = nowNanos + PROBE_ALL_NANOS;
        leaderExclusionEndNanos = nowNanos + LEADER_EXCLUSION_NANOS;
    }
}
