package io.relaymem.bench.measure;

/** The requests of one cluster of a fleet during a whole run. A percentile that falls on a failed request is infinite. */
public record ClusterSummary(
        String name, long recallCount, long writeCount, double recallP99Ms, double writeP99Ms, double writeGapMs) {}
