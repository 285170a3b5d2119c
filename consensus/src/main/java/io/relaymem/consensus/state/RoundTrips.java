package io.relaymem.consensus.state;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.consensus.config.ReplicaConfig;
import io.relaymem.consensus.message.TimestampEcho;
import io.relaymem.consensus.view.Membership;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/**
 * Measures the round trip to each peer from the periodic reports. The estimates are order statistics of the latest
 * samples, because one pause of a process would dominate a mean. They choose between safe strategies, and are 0 until
 * measured.
 */
public final class RoundTrips {
    private static final int WINDOW_SIZE = 15;

    private static final class Peer {
        final long[] samples = new long[WINDOW_SIZE];
        long sampleCount;
        long[] sortedSamples = {0};
        long sampleNanos;
        long incarnation;

        /** The peer's last timestamp minus the local time of its arrival. */
        long offsetNanos;

        long getQuartile(int quartile) {
            return sortedSamples[(sortedSamples.length - 1) * quartile / 4];
        }
    }

    private final long incarnation;

    private final long maxSampleAgeNanos;
    private final Peer[] peers;
    private Membership membership;
    private long majorityNanos;
    private long minMajorityNanos;

    public RoundTrips(ReplicaConfig config, long incarnation) {
        this.incarnation = incarnation;
        this.membership = config.getInitialMembership();
        this.maxSampleAgeNanos = 2 * config.timeouts().getContactNanos();
        this.peers = new Peer[ClusterLimits.MAX_NODE_COUNT + 1];
        Arrays.setAll(peers, _ -> new Peer());
    }

    /** Returns the median round trip to {@code nodeId}, which includes the waits for both event loops. */
    public long getSmoothedNanos(int nodeId) {
        return peers[nodeId].getQuartile(2);
    }

    /** Returns the interquartile range of the round trip to {@code nodeId}. */
    public long getVariationNanos(int nodeId) {
        return peers[nodeId].getQuartile(3) - peers[nodeId].getQuartile(1);
    }

    /** Returns the smoothed round trip to the nearest peers that form a majority with this node. */
    public long getMajorityNanos() {
        return majorityNanos;
    }

    /** Like {@link #getMajorityNanos}, from each peer's lowest sample: the network's delay without any queueing. */
    public long getMinMajorityNanos() {
        return minMajorityNanos;
    }

    void setMembership(Membership value) {
        membership = value;
    }

    TimestampEcho createEcho(int nodeId, long nowNanos) {
        return new TimestampEcho(nowNanos, peers[nodeId].incarnation, nowNanos + peers[nodeId].offsetNanos);
    }

    void onEcho(int nodeId, long senderIncarnation, TimestampEcho echo, long nowNanos) {
        Peer peer = peers[nodeId];
        peer.incarnation = senderIncarnation;
        peer.offsetNanos = echo.sentNanos() - nowNanos;
        if (echo.receiverIncarnation() == incarnation) {
            peer.samples[(int) (peer.sampleCount++ % WINDOW_SIZE)] = Math.max(0, nowNanos - echo.receiverNanos());
            peer.sortedSamples = Arrays.copyOf(peer.samples, (int) Math.min(peer.sampleCount, WINDOW_SIZE));
            Arrays.sort(peer.sortedSamples);
            peer.sampleNanos = nowNanos;
            majorityNanos = findMajorityValue(nowNanos, measured -> measured.getQuartile(2));
            minMajorityNanos = findMajorityValue(nowNanos, measured -> measured.getQuartile(0));
        }
    }

    /** Counting a near peer that has failed would make every pre-vote time out before the distant peers reply. */
    private long findMajorityValue(long nowNanos, ToLongFunction<Peer> estimate) {
        return membership.listVoters().stream()
                .map(nodeId -> peers[nodeId])
                .filter(peer -> peer.sampleCount > 0 && nowNanos - peer.sampleNanos < maxSampleAgeNanos)
                .mapToLong(estimate)
                .sorted()
                .limit(membership.getMajority() - 1L)
                .max()
                .orElse(0);
    }
}
