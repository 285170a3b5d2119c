package io.relaymem.bench.measure;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * The latencies and successes of either the recalls or the writes of one run. Times are nanoseconds since its start. A
 * latency belongs to the interval in which its request was scheduled, a success to the one in which it arrived.
 */
public final class LatencySeries {
    static final int WINDOWS_PER_SECOND = 10;

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long WINDOW_NANOS = SECOND_NANOS / WINDOWS_PER_SECOND;
    private static final long MAX_LATENCY_MICROS = TimeUnit.SECONDS.toMicros(100);

    /** A failure is recorded as this latency, so that it ranks above every success. */
    static final long FAILURE_MICROS = 2 * MAX_LATENCY_MICROS;

    private final long limitNanos;
    private final Histogram[] histograms;
    private final int[] successCounts;
    private final int[] unsentCounts;
    private final int[] windowRequestCounts;
    private final int[] windowLateCounts;
    private final SuccessTimeline successes;

    LatencySeries(int durationSeconds, Duration limit) {
        limitNanos = limit.toNanos();
        histograms = new Histogram[durationSeconds];
        Arrays.setAll(histograms, _ -> createHistogram());
        successCounts = new int[durationSeconds];
        unsentCounts = new int[durationSeconds];
        windowRequestCounts = new int[durationSeconds * WINDOWS_PER_SECOND];
        windowLateCounts = new int[windowRequestCounts.length];
        successes = new SuccessTimeline(durationSeconds);
    }

    static Histogram createHistogram() {
        return new Histogram(FAILURE_MICROS, 2);
    }

    public void recordSuccess(long scheduledNanos, long finishedNanos) {
        long latencyNanos = finishedNanos - scheduledNanos;
        recordLatency(scheduledNanos, toBoundedMicros(latencyNanos), latencyNanos > limitNanos);
        int second = (int) (finishedNanos / SECOND_NANOS);
        if (second < successCounts.length) {
            successCounts[second]++;
            successes.recordSuccess(finishedNanos);
        }
    }

    public void recordFailure(long scheduledNanos) {
        recordLatency(scheduledNanos, FAILURE_MICROS, true);
    }

    void recordUnsent(long scheduledNanos) {
        recordFailure(scheduledNanos);
        unsentCounts[(int) (scheduledNanos / SECOND_NANOS)]++;
    }

    private void recordLatency(long scheduledNanos, long latencyMicros, boolean late) {
        int window = (int) (scheduledNanos / WINDOW_NANOS);
        histograms[window / WINDOWS_PER_SECOND].recordValue(latencyMicros);
        windowRequestCounts[window]++;
        windowLateCounts[window] += late ? 1 : 0;
    }

    void addSeries(LatencySeries other) {
        for (int second = 0; second < histograms.length; second++) {
            histograms[second].add(other.histograms[second]);
            successCounts[second] += other.successCounts[second];
            unsentCounts[second] += other.unsentCounts[second];
        }
        for (int window = 0; window < windowRequestCounts.length; window++) {
            windowRequestCounts[window] += other.windowRequestCounts[window];
            windowLateCounts[window] += other.windowLateCounts[window];
        }
        successes.addTimeline(other.successes);
    }

    /** Summarizes the interval from {@code fromSecond} to {@code toSecond}, exclusive. */
    public LatencySummary summarizeSeconds(int fromSecond, int toSecond) {
        Histogram total = createHistogram();
        int worstSecond = fromSecond;
        for (int second = fromSecond; second < toSecond; second++) {
            total.add(histograms[second]);
            if (getPercentileMs(histograms[second], 99) > getPercentileMs(histograms[worstSecond], 99)) {
                worstSecond = second;
            }
        }
        long unsentCount = sumRange(unsentCounts, fromSecond, toSecond);
        return new LatencySummary(
                total.getTotalCount(),
                total.getCountAtValue(FAILURE_MICROS) - unsentCount,
                unsentCount,
                sumRange(windowLateCounts, fromSecond * WINDOWS_PER_SECOND, toSecond * WINDOWS_PER_SECOND),
                getPercentileMs(total, 50),
                getPercentileMs(total, 99),
                getPercentileMs(total, 99.9),
                getPercentileMs(total, 100),
                worstSecond,
                getPercentileMs(histograms[worstSecond], 99),
                successes.findLongestGapMs(fromSecond, toSecond));
    }

    static double getPercentileMs(Histogram histogram, double percentile) {
        long micros = histogram.getValueAtPercentile(percentile);
        return micros >= FAILURE_MICROS ? Double.POSITIVE_INFINITY : micros / 1e3;
    }

    static long toBoundedMicros(long latencyNanos) {
        return Math.min(latencyNanos / 1_000, MAX_LATENCY_MICROS);
    }

    long countSuccesses(int fromSecond, int toSecond) {
        return sumRange(successCounts, fromSecond, toSecond);
    }

    /** Returns true if at most 1% of the requests in the windows failed or exceeded the limit. */
    boolean isWithinLimit(int[] windows) {
        return Arrays.stream(windows)
                        .mapToLong(window -> windowRequestCounts[window] - 100L * windowLateCounts[window])
                        .sum()
                >= 0;
    }

    private static long sumRange(int[] counts, int from, int to) {
        return Arrays.stream(counts, from, to).asLongStream().sum();
    }
}
