package io.relaymem.client.core;

import io.relaymem.client.ProbeUse;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which group of one cluster's nodes should serve a recall, and whether with probes. At a high rate, recalls use
 * all near nodes, and probes unless the machines are congested. At a low rate, packets are the cost: recalls take the barrier of one near
 * node, and deviate from that only as far as their measured latency justifies. See journal/sparse-clients.md.
 */
final class RecallPlanner {
    /** Probes save at most the round trip to the nearest node. That must be this long, and a quarter of the latency. */
    private static final long MIN_PROBE_GAIN_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final int MAX_PROBE_ROUND_TRIPS = 4;

    /** A node is busy if its median latency exceeds two round trips by this. */
    private static final long BUSY_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** The primary is also busy if its median latency exceeds one and a half times its recent minimum by this. */
    private static final long BUSY_INCREASE_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

    private static final int MIN_LATENCY_GROWTH_DIVISOR = 4_096;
    private static final int MIN_SAMPLE_COUNT = 16;

    private final List<RemoteNode> nodes;
    private final NodeRanking ranking;
    private final RoundTripSampler roundTripSampler;
    private final ProbeThrottle throttle;
    private final boolean alwaysProbes;
    private final boolean mayProbe;
    private final RequestRate rate = new RequestRate();
    private final TrafficSplit probeSplit = TrafficSplit.forProbes();
    private final TrafficSplit secondarySplit = TrafficSplit.forOtherNodes();
    private final TrafficSplit farSplit = TrafficSplit.forOtherNodes();
    private long minPrimaryLatencyNanos = Integer.MAX_VALUE;
    private long sampleCount;

    RecallPlanner(ClientCore core, List<RemoteNode> nodes, NodeRanking ranking, long nowNanos) {
        this.nodes = nodes;
        this.ranking = ranking;
        roundTripSampler = new RoundTripSampler(core, nodes, nowNanos);
        throttle = new ProbeThrottle(nowNanos);
        mayProbe = core.getProtocol().usesProbes();
        alwaysProbes = mayProbe && core.getOptions().probeUse() == ProbeUse.ALWAYS;
    }

    void recordRequest(Call call, long nowNanos) {
        rate.recordRequest(nowNanos);
        if (!call.write && !ranking.isByZone() && !rate.isVeryHigh(nowNanos)) {
            roundTripSampler.recordRecall(nowNanos);
        }
    }

    void updateRanks(@Nullable RemoteNode leader, long nowNanos) {
        ranking.updateRanks(leader, /* usesRoundTrips= */ !rate.isVeryHigh(nowNanos), nowNanos);
    }

    boolean isRateHigh() {
        return alwaysProbes || rate.isHigh();
    }

    boolean mayUseProbes() {
        return mayProbe && (isRateHigh() || probeSplit.isOn());
    }

    /** Connects to the nodes that probes or a high rate need. Any other is connected when a request selects it. */
    void requireConnections(@Nullable RemoteNode leader, long nowNanos) {
        if (isRateHigh()) {
            ranking.requireConnections(nodes.size(), nowNanos);
        } else if (mayUseProbes()) {
            if (leader != null) {
                leader.markNeeded(nowNanos);
            }
            ranking.requireConnections(nodes.size() / 2 + 1, nowNanos);
        }
    }

    /** Returns the nodes among which the next recall should be served. */
    List<RemoteNode> drawNodes() {
        if (farSplit.drawAlternative() && !ranking.getFarNodes().isEmpty()) {
            return ranking.getFarNodes();
        }
        if (isRateHigh()) {
            return ranking.getNearNodes();
        }
        return secondarySplit.drawAlternative() && !ranking.getSecondaryNodes().isEmpty()
                ? ranking.getSecondaryNodes()
                : ranking.getPrimaryNodes();
    }

    boolean drawProbes(long nowNanos) {
        if (alwaysProbes || rate.isVeryHigh(nowNanos)) {
            return true;
        }
        return rate.isHigh() ? throttle.drawProbes() : probeSplit.drawAlternative();
    }

    /** Records the time from the submission of a recall to its result. */
    void recordLatency(Call call, long latencyNanos, long nowNanos) {
        if (call.firstPath != RecallPath.NONE && !rate.isVeryHigh(nowNanos)) {
            throttle.recordLatency(latencyNanos, nowNanos);
        }
        if (isRateHigh() && ranking.getFarNodes().isEmpty()) {
            return;
        }
        farSplit.recordLatency(!call.firstProximity.isNear(), latencyNanos);
        if (!isRateHigh()) {
            if (call.firstProximity.isNear()) {
                secondarySplit.recordLatency(call.firstProximity != Proximity.PRIMARY, latencyNanos);
            }
            if (call.firstPath != RecallPath.NONE) {
                probeSplit.recordLatency(call.firstPath.usesProbes(), latencyNanos);
            }
        }
        if (++sampleCount >= MIN_SAMPLE_COUNT) {
            updateTrials();
        }
    }

    private void updateTrials() {
        long nearestNanos = ranking.getNearestNanos();
        long busyNanos = 2 * nearestNanos + BUSY_LATENCY_NANOS;
        farSplit.updateTrial(farSplit.getLatencyNanos() > busyNanos);
        long primaryNanos = secondarySplit.getLatencyNanos();
        if (primaryNanos > 0) {
            minPrimaryLatencyNanos = Math.min(
                    primaryNanos, minPrimaryLatencyNanos + 1 + minPrimaryLatencyNanos / MIN_LATENCY_GROWTH_DIVISOR);
        }
        secondarySplit.updateTrial(
                primaryNanos > Math.min(busyNanos, minPrimaryLatencyNanos * 3 / 2 + BUSY_INCREASE_NANOS));
        // Otherwise the latency is mostly queueing, perhaps on the client's own machine, and more packets would add to
        // it.
        if (nearestNanos >= Math.max(MIN_PROBE_GAIN_NANOS, probeSplit.getLatencyNanos() / MAX_PROBE_ROUND_TRIPS)) {
            probeSplit.updateTrial(/* mayGain= */ true);
        } else {
            probeSplit.reduceShare();
        }
    }
}
