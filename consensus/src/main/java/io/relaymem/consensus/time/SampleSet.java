package io.relaymem.consensus.time;

import io.relaymem.consensus.config.ReplicaConfig;
import io.relaymem.consensus.message.ClockReading;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The recent samples of distinct nodes, and their medians at the local {@code uptimeMs}. */
record SampleSet(ReplicaConfig config, List<ClockSample> samples, long uptimeMs) {
    boolean hasMajority() {
        return samples.size() >= config.getMajority();
    }

    boolean hasAllNodes() {
        return samples.size() == config.nodeCount();
    }

    boolean containsNode(int nodeId) {
        return samples.stream().anyMatch(sample -> sample.nodeId() == nodeId);
    }

    boolean hasAnchor() {
        return samples.stream().anyMatch(sample -> sample.reading().hasClusterTime());
    }

    boolean hasAnchoredMajority() {
        return samples.stream()
                        .filter(sample -> sample.reading().hasClusterTime())
                        .count()
                >= config.getMajority();
    }

    /** Returns the latest uptime since which a majority of the nodes has reported. */
    long getMajorityUptimeMs() {
        long[] uptimesMs = new long[samples.size()];
        Arrays.setAll(uptimesMs, i -> samples.get(i).receivedUptimeMs());
        Arrays.sort(uptimesMs);
        return uptimesMs[uptimesMs.length - config.getMajority()];
    }

    /** Returns the median cluster time of the nodes that have an anchor. */
    TimeInterval estimateClusterTime(long tieBreakMs) {
        List<TimeInterval> clocks = new ArrayList<>(samples.size());
        for (ClockSample sample : samples) {
            if (sample.reading().hasClusterTime()) {
                clocks.add(sample.extrapolateClock(sample.reading().clusterTimeMs(), uptimeMs));
            }
        }
        return TimeInterval.computeMedian(clocks, tieBreakMs);
    }

    TimeInterval estimateWallClock(long tieBreakMs) {
        List<TimeInterval> clocks = new ArrayList<>(samples.size());
        for (ClockSample sample : samples) {
            clocks.add(sample.extrapolateClock(sample.reading().wallClockMs(), uptimeMs));
        }
        return TimeInterval.computeMedian(clocks, tieBreakMs);
    }

    /**
     * Returns the median of the nodes' wall offsets. A node with an anchor has read both times itself, so neither a delay nor
     * the local clock's rate affects its offset. Any other node is compared with the local {@code clusterTimeMs}.
     */
    TimeInterval estimateWallOffset(long clusterTimeMs, long tieBreakMs) {
        List<TimeInterval> offsets = new ArrayList<>(samples.size());
        for (ClockSample sample : samples) {
            ClockReading reading = sample.reading();
            offsets.add(
                    reading.hasClusterTime()
                            ? TimeInterval.of(reading.wallClockMs() - reading.clusterTimeMs())
                            : sample.extrapolateClock(reading.wallClockMs() - clusterTimeMs, uptimeMs));
        }
        return TimeInterval.computeMedian(offsets, tieBreakMs);
    }
}
