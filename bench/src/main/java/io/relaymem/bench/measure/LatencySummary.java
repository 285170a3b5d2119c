package io.relaymem.bench.measure;

/**
 * The recalls or writes of an interval. A percentile that falls on a failed or unsent request is infinite.
 *
 * @param failedCount the requests that were sent and ended with an error
 * @param unsentCount the arrivals that the generator did not send
 * @param lateCount the requests that failed, were not sent or exceeded the latency limit
 * @param longestGapMs the longest time without a success
 */
public record LatencySummary(
        long count,
        long failedCount,
        long unsentCount,
        long lateCount,
        double p50Ms,
        double p99Ms,
        double p999Ms,
        double maxMs,
        int worstSecond,
        double worstSecondP99Ms,
        double longestGapMs) {}
