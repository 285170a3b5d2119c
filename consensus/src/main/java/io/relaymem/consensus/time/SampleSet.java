package io.relaymem.consensus.time;

import io.relaymem.consensus.message.ClockReading;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** The recent samples of distinct nodes, and their medians at the local {@code uptimeMs}. */
record SampleSet(int nodeCount, List<ClockSample> samples, long uptimeMs) {
    int getMajority() {
        return nodeCount / 2 + 1;
    }

    boolean hasMajority() {
        return samples.size() >= getMajority();
    }

    boolean hasAllNodes() {
        return samples.size() == nodeCount;
    }

    boolean containsNode(int nodeId) {
        return samples.stream().anyMatch(sample -> sample.nodeId() == nodeId);
    }

    boolean hasAnchor() {
        return samples.stream().anyMatch(sample -> sample.reading().hasClusterTime());
    }

    /**
     * Returns the samples that confirm a cluster time from {@link #estimateClusterTime}, given as {@code wallTimeMs}. A node with
     * an anchor is part of that median. Any other cannot contradict it, and counts only if its own wall clock agrees.
     */
    SampleSet selectConfirmingSamples(long wallTimeMs) {
        List<ClockSample> confirming = new ArrayList<>(samples.size());
        for (ClockSample sample : samples) {
            if (sample.reading().hasClusterTime() || isAtWallTime(sample, wallTimeMs)) {
                confirming.add(sample);
            }
        }
        return new SampleSet(nodeCount, confirming, uptimeMs);
    }

    /** Returns whether the wall clocks of a majority of all nodes show {@code wallTimeMs}. */
    boolean hasMajorityAtWallTime(long wallTimeMs) {
        return samples.stream()
                        .filter(sample -> isAtWallTime(sample, wallTimeMs))
                        .count()
                >= getMajority();
    }

    /** Returns the highest value of {@code property} that the samples of a majority of the nodes reach. */
    long getMajorityValue(ToLongFunction<ClockSample> property) {
        long[] values = new long[samples.size()];
        Arrays.setAll(values, i -> property.applyAsLong(samples.get(i)));
        Arrays.sort(values);
        return values[values.length - getMajority()];
    }

    /** Returns the median cluster time of the nodes that have an anchor. */
    TimeInterval estimateClusterTime(long tieBreakMs) {
        List<TimeInterval> clocks = new ArrayList<>(samples.size());
        for (ClockSample sample : samples) {
            if (sample.reading().hasClusterTime()) {
                clocks.add(sample.extrapolateClock(sample.reading().clusterTimeMs(), uptimeMs));
            }
        }
        return TimeInterval.computeMedian(clocks, clocks.size(), tieBreakMs);
    }

    /** Returns the median wall clock of all configured nodes. Each node without a sample counts as {@code tieBreakMs}. */
    TimeInterval estimateWallClock(long tieBreakMs) {
        List<TimeInterval> clocks = new ArrayList<>(samples.size());
        for (ClockSample sample : samples) {
            clocks.add(sample.extrapolateClock(sample.reading().wallClockMs(), uptimeMs));
        }
        return TimeInterval.computeMedian(clocks, nodeCount, tieBreakMs);
    }

    /**
     * Returns the median of the nodes' wall offsets. A node with an anchor has read both times itself, so neither a delay nor
     * the local clock's rate affects its offset. Any other node is compared with the local {@code clusterTimeMs}. Each node
     * without a sample counts as {@code tieBreakMs}.
     */
    TimeInterval estimateWallOffset(long clusterTimeMs, long wallClockMs, long tieBreakMs) {
        List<TimeInterval> offsets = new ArrayList<>(samples.size());
        for (ClockSample sample : samples) {
            ClockReading reading = sample.reading();
            offsets.add(
                    reading.hasClusterTime()
                            ? TimeInterval.of(reading.wallClockMs()
                                    - reading.clusterTimeMs()
                                    + findAnchorLeadMs(sample, clusterTimeMs, wallClockMs))
                            : sample.extrapolateClock(reading.wallClockMs() - clusterTimeMs, uptimeMs));
        }
        return TimeInterval.computeMedian(offsets, nodeCount, tieBreakMs);
    }

    /**
     * Returns by how much a node's anchor leads {@code clusterTimeMs}, as it can for good if that node hears other peers. It is 0
     * unless the node's wall clock agrees with the local {@code wallClockMs}, which shows that the extrapolation is accurate.
     */
    private long findAnchorLeadMs(ClockSample sample, long clusterTimeMs, long wallClockMs) {
        TimeInterval wallClock = sample.extrapolateClock(sample.reading().wallClockMs(), uptimeMs);
        TimeInterval clusterTime = sample.extrapolateClock(sample.reading().clusterTimeMs(), uptimeMs);
        return ClusterClock.isStep(wallClock.clampTime(wallClockMs), wallClockMs)
                ? 0
                : Math.max(0, clusterTime.minMs() - clusterTimeMs);
    }

    private boolean isAtWallTime(ClockSample sample, long wallTimeMs) {
        TimeInterval wallClock = sample.extrapolateClock(sample.reading().wallClockMs(), uptimeMs);
        return !ClusterClock.isStep(wallClock.clampTime(wallTimeMs), wallTimeMs);
    }
}
