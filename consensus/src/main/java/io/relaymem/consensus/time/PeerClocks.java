package io.relaymem.consensus.time;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.consensus.message.ClockReading;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.view.Membership;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps each node's latest clock sample. As in NTP, a reading echoes the receiver's uptime, which bounds its delay. */
final class PeerClocks {
    /**
     * If the wall clock has gained more on the uptime, the uptime may have been frozen, so a sample's age is unknown. It exceeds
     * the gain at which new samples are requested, so that a slow uptime always has some.
     */
    static final long MAX_BOOT_TIME_GAIN_MS = 2 * ClusterClock.STEP_THRESHOLD_MS;

    private final ReplicaContext context;
    private final long delayLimitMs;
    private final long ageLimitMs;

    /** By node id, the sample whose uptime is echoed. */
    private final @Nullable ClockSample[] latestSamples;

    /** By node id, the latest sample whose delay is known to be within {@link #delayLimitMs}. */
    private final @Nullable ClockSample[] boundedSamples;

    PeerClocks(ReplicaContext context) {
        this.context = context;
        this.delayLimitMs = context.getTimeouts().getContactNanos() / 1_000_000;
        this.ageLimitMs = 2 * delayLimitMs;
        this.latestSamples = new ClockSample[ClusterLimits.MAX_NODE_COUNT + 1];
        this.boundedSamples = new ClockSample[latestSamples.length];
    }

    ClockReading createReading(int receiverId, long uptimeMs, long clusterTimeMs, long wallClockMs) {
        ClockSample echoed = latestSamples[receiverId];
        if (echoed == null) {
            return new ClockReading(uptimeMs, clusterTimeMs, wallClockMs, 0, 0, 0);
        }
        long receiverUptimeMs = echoed.reading().uptimeMs() + (uptimeMs - echoed.receivedUptimeMs());
        return new ClockReading(
                uptimeMs,
                clusterTimeMs,
                wallClockMs,
                echoed.incarnation(),
                receiverUptimeMs,
                echoed.reading().getBootTimeMs());
    }

    /** Returns by how much the boot time in {@code reading} exceeds the one that is echoed to {@code nodeId}. */
    long getBootTimeGainMs(int nodeId, ClockReading reading) {
        ClockSample echoed = latestSamples[nodeId];
        return echoed == null ? 0 : reading.getBootTimeMs() - echoed.reading().getBootTimeMs();
    }

    void addReading(int nodeId, long incarnation, ClockReading reading, long uptimeMs) {
        ClockSample latest = latestSamples[nodeId];
        if (latest != null
                && latest.incarnation() == incarnation
                && reading.uptimeMs() < latest.reading().uptimeMs()) {
            return;
        }
        long maxDelayMs = Math.max(0, uptimeMs - reading.receiverUptimeMs());
        latestSamples[nodeId] =
                new ClockSample(nodeId, incarnation, reading, uptimeMs, maxDelayMs, reading.receiverBootTimeMs());
        if (reading.receiverIncarnation() == context.incarnation() && maxDelayMs <= delayLimitMs) {
            boundedSamples[nodeId] = latestSamples[nodeId];
        }
    }

    /** Returns the samples that count now: those of the voters, and this node's reading {@code own}. */
    SampleSet collectRecentSamples(ClockReading own) {
        long uptimeMs = own.uptimeMs();
        Membership membership = context.getMembership();
        List<ClockSample> samples = new ArrayList<>(boundedSamples.length);
        samples.add(new ClockSample(context.getNodeId(), context.incarnation(), own, uptimeMs, 0, own.getBootTimeMs()));
        for (ClockSample sample : boundedSamples) {
            if (sample != null
                    && membership.isVoter(sample.nodeId())
                    && uptimeMs - sample.receivedUptimeMs() < ageLimitMs
                    && own.getBootTimeMs() - sample.localBootTimeMs() <= MAX_BOOT_TIME_GAIN_MS) {
                samples.add(sample);
            }
        }
        return new SampleSet(Integer.bitCount(membership.voterMask() | (1 << context.getNodeId())), samples, uptimeMs);
    }

    long getDelayLimitMs() {
        return delayLimitMs;
    }

    long getAgeLimitMs() {
        return ageLimitMs;
    }

    /** Returns by how much a local clock of any rate can make a recent sample appear ahead. */
    long getMaxErrorMs() {
        return delayLimitMs + ageLimitMs;
    }
}
