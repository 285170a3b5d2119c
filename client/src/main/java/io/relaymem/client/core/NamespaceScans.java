package io.relaymem.client.core;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** The queue and the concurrency limit for the lists, searches and counts of one namespace in which they are slow. */
final class NamespaceScans {
    /** Nodes refuse a scan after 2 s. A queue on the nodes that is longer than this only brings scans closer to that. */
    static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    private static final int MAX_LIMIT = 256;
    private static final int PEAK_DECAY_DIVISOR = 8;

    final long namespaceHash;

    /** Oldest first. */
    final ArrayDeque<Call> waitingCalls = new ArrayDeque<>();

    boolean inBacklog;

    private int inFlightCount;
    private double limit = MAX_LIMIT;
    private long peakLatencyNanos;
    private long lastDecreaseNanos;

    NamespaceScans(long namespaceHash, long firstSentNanos) {
        this.namespaceHash = namespaceHash;
        lastDecreaseNanos = firstSentNanos;
    }

    boolean isIdle() {
        return inFlightCount == 0 && waitingCalls.isEmpty();
    }

    boolean isIdleOnNodes() {
        return inFlightCount == 0;
    }

    long getPeakLatencyNanos() {
        return peakLatencyNanos;
    }

    /** A scan that cannot meet its deadline starts only if no other would correct an outdated latency. */
    boolean canStart(Call call, long nowNanos) {
        return inFlightCount == 0 || (inFlightCount < (int) limit && call.deadlineNanos - nowNanos > peakLatencyNanos);
    }

    void addAttempt() {
        inFlightCount++;
    }

    void removeAttempt() {
        inFlightCount--;
    }

    /** Records a scan that ended with a result, or else with {@code OVERLOADED}. */
    void recordScan(boolean served, long sentNanos, int minLimit, long nowNanos) {
        long latencyNanos = nowNanos - sentNanos;
        peakLatencyNanos = Math.max(latencyNanos, peakLatencyNanos - peakLatencyNanos / PEAK_DECAY_DIVISOR);
        if (served && latencyNanos <= TARGET_LATENCY_NANOS) {
            limit = Math.min(MAX_LIMIT, waitingCalls.isEmpty() ? limit : limit + 1 / limit);
        } else if (sentNanos - lastDecreaseNanos >= 0) {
            // The scans that were sent before a decrease are one signal.
            lastDecreaseNanos = nowNanos;
            double factor = served ? 0.9 * TARGET_LATENCY_NANOS / latencyNanos : 0.25;
            limit = Math.max(minLimit, Math.min(limit, inFlightCount + 1) * factor);
        }
    }
}
