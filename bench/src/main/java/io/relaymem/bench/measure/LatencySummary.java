package io.relaymem.bench.measure;

/**
 * The recalls or writes of an interval. A percentile that falls on a failed request is infinite.
 *
 * @param lateCount the requests that failed or exceeded the latency limit
 * @param longestGapMs the longest time without a success
 */
public record LatencySummary(
        long count,
        long failedCount,
        long lateCount,
        double p50Ms,
        double p99Ms,
        double p999Ms,
        double maxMs,
        int worstSecond,
        double worstSecondP99Ms,
        double longestGapMs) {}
