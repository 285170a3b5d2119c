package io.relaymem.bench.measure;

import org.HdrHistogram.Histogram;

/** The measured network round trips of a run. */
public record RoundTripSummary(long count, double minMs, double p50Ms, double p99Ms) {
    static RoundTripSummary summarizeHistogram(Histogram micros) {
        return new RoundTripSummary(
                micros.getTotalCount(),
                micros.getMinValue() / 1e3,
                LatencySeries.getPercentileMs(micros, 50),
                LatencySeries.getPercentileMs(micros, 99));
    }
}
