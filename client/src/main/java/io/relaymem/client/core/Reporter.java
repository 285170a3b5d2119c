package io.relaymem.client.core;

import io.relaymem.api.probe.ReportHeader;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Whether one node answers probes, and how quickly. */
final class Reporter {
    private static final long DETECTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long UNSUPPORTED_DETECTION_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final int LATENCY_DECAY_DIVISOR = 16;

    private final RecentMinimum minLatency;

    /** The header of the node's latest report; null while the node is not known to answer probes. */
    private @Nullable ReportHeader header;

    private int pendingCount;
    private boolean late;
    private long nextDetectionNanos;
    private long lastLatencyNanos;

    Reporter(long nowNanos) {
        nextDetectionNanos = nowNanos;
        minLatency = new RecentMinimum(nowNanos);
    }

    /** Returns the header of the latest report if a probe can be expected to get a timely report, and otherwise null. */
    @Nullable
    ReportHeader findUsableHeader() {
        return late ? null : header;
    }

    boolean isUsable() {
        return findUsableHeader() != null;
    }

    /** Returns whether a probe has timed out, and the node has not caught up since. */
    boolean isLate() {
        return late;
    }

    /** Returns whether to send a probe without namespaces, which shows whether the node reports. */
    boolean needsDetection(long nowNanos) {
        return header == null && pendingCount == 0 && nowNanos - nextDetectionNanos >= 0;
    }

    long getLastLatencyNanos() {
        return lastLatencyNanos;
    }

    /** Must be called for each round that omits the node. Otherwise one slow report would exclude it from all later ones. */
    void decayLatency() {
        if (isUsable()) {
            lastLatencyNanos -= Math.max(0, lastLatencyNanos - getRoundTripNanos()) / LATENCY_DECAY_DIVISOR;
        }
    }

    /** Returns the lowest recent latency, which excludes queueing. */
    long getRoundTripNanos() {
        return minLatency.getNanos();
    }

    boolean hasPendingProbes() {
        return pendingCount > 0;
    }

    void recordProbe() {
        pendingCount++;
    }

    void recordTimeout() {
        late = true;
    }

    void recordReport(ReportHeader reportHeader, long latencyNanos, boolean isOverdue, long nowNanos) {
        header = reportHeader;
        late &= --pendingCount > 0 && isOverdue;
        lastLatencyNanos = latencyNanos;
        minLatency.addSample(latencyNanos, nowNanos);
    }

    /** Records a probe that was refused or lost. A final error from a node that has not reported means that it has no probes. */
    void recordFailure(boolean retryable, long nowNanos) {
        late &= --pendingCount > 0;
        boolean unsupported = !retryable && header == null && lastLatencyNanos == 0;
        suspendProbes(nowNanos);
        if (unsupported) {
            nextDetectionNanos = nowNanos + UNSUPPORTED_DETECTION_INTERVAL_NANOS;
        }
    }

    /** Stops the use of this node until it answers a later detection probe. */
    void suspendProbes(long nowNanos) {
        header = null;
        nextDetectionNanos = nowNanos + DETECTION_INTERVAL_NANOS;
    }
}
