package io.relaymem.simulator.invariant;

import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.time.ClusterClock;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.NodeClock;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.EventQueue;
import java.util.IdentityHashMap;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Whatever the wall clocks do, timestamps advance with the true time from the moment at which a leader took the time from
 * them, and it does that only if a majority has no anchor. One fast, slow or frozen monotonic clock only widens the tolerance.
 */
final class TimestampsCountElapsedTime extends Invariant {
    private final SimulatedCluster cluster;
    private final long contactMs;

    /** The cluster time minus the true time, at each moment at which a leader took the time from the wall clocks. */
    private final LongSummaryStatistics originsMs = new LongSummaryStatistics();

    private final IdentityHashMap<Attempt<?>, Long> submissionTimesMs = new IdentityHashMap<>();
    private final IdentityHashMap<SimulatedNode, Long> anchoringTimesMs = new IdentityHashMap<>();

    /** Whether a faulty monotonic clock may have been the only anchor, or one of two while a wall clock was wrong. */
    private boolean hadDecisiveFaultyClock;

    TimestampsCountElapsedTime(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.contactMs = cluster.getSettings().timeouts().getContactNanos() / EventQueue.MILLISECOND;
    }

    @Override
    public void onSubmitted(Attempt<?> attempt) {
        if (attempt instanceof WriteAttempt) {
            submissionTimesMs.put(attempt, getTrueTimeMs());
        }
    }

    @Override
    public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
        if (event != ReplicaListener.Event.CLOCK_ANCHORED) {
            return;
        }
        hadDecisiveFaultyClock |= countClocks(NodeClock::hasHadWrongRate) > 0;
        anchoringTimesMs.put(node, getTrueTimeMs());
        if (detail.startsWith("source=wall_clocks")) {
            NodeClock clock = node.getClock();
            long clusterTimeMs = Objects.requireNonNull(clock.readAnchor()).toClusterTimeMs(clock.getUptimeMs());
            originsMs.accept(clusterTimeMs - getTrueTimeMs());
            long anchorCount =
                    cluster.getNodes().stream().filter(this::hasReportedAnchor).count();
            if (anchorCount >= cluster.getSettings().getMajority()
                    && !hadDecisiveFaultyClock
                    && cluster.getMachines().size() == cluster.getNodes().size()) {
                throw createViolation(
                        node + " trusted the wall clocks although " + anchorCount + " nodes have an anchor");
            }
        }
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        long faultyCount = countClocks(NodeClock::hasHadWrongRate);
        hadDecisiveFaultyClock |= faultyCount > 0
                && (countClocks(clock -> clock.readAnchor() == null) > 0
                        || (cluster.getNodes().size() == 3 && countClocks(NodeClock::hasBeenStepped) > 0));
        if (entry.write() == null || cluster.isFromBackup(entry)) {
            return;
        }
        int toleratedCount = hadDecisiveFaultyClock ? 0 : 1;
        long toleranceMs = ClusterClock.STEP_THRESHOLD_MS + (faultyCount == 0 ? contactMs / 2 : 3 * contactMs);
        long latestMs = getTrueTimeMs() + originsMs.getMax() + toleranceMs;
        if (entry.timestampMs() > latestMs && countClocks(NodeClock::hasRunFast) <= toleratedCount) {
            throw createViolation(entry + " is ahead of the elapsed time; the limit is " + latestMs);
        }
        long submissionMs =
                Objects.requireNonNull(submissionTimesMs.get(entry.write().attempt()));
        long earliestMs = submissionMs + originsMs.getMin() - toleranceMs;
        if (entry.timestampMs() < earliestMs && faultyCount <= toleratedCount) {
            throw createViolation(entry + " is behind the elapsed time; the limit is " + earliestMs);
        }
    }

    /** Returns whether the node has had an anchor for so long that no report from before it can still count. */
    private boolean hasReportedAnchor(SimulatedNode node) {
        return node.getClock().readAnchor() != null
                && getTrueTimeMs() - anchoringTimesMs.getOrDefault(node, getTrueTimeMs()) > 3 * contactMs;
    }

    private long countClocks(Predicate<NodeClock> condition) {
        return cluster.getMachines().stream()
                .map(SimulatedNode::getClock)
                .filter(condition)
                .count();
    }

    private long getTrueTimeMs() {
        return NodeClock.getTrueWallClockMs(cluster.getEvents());
    }
}
