package io.relaymem.server.request;

import java.util.concurrent.TimeUnit;

/**
 * The time for which one connection's requests have waited for their own client. It is the only thing that postpones a
 * deadline: a request gets what has accrued since it was read.
 *
 * <p>A long pipeline earns the duration of each step that is served, so it gets backpressure instead of errors. A stream
 * on an overloaded node builds the same backlog, but must be refused in time. It differs in that its client keeps sending
 * of its own accord, so each such request cancels the credit of a whole step. A client that never has more requests open
 * than its first burst only refills a window, and cancels nothing. See journal/recall-path.md and journal/deep-window-refused.md.
 */
final class PipelineCredit {
    /** A connection earns no credit for steps before it has this many unanswered ordered requests. */
    private static final int LONG_PIPELINE_COUNT = 64;

    /** The rest of a longer step counts towards the timeouts. */
    private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The requests of this time, from when the connection had none open, are its first burst. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private int requestCount;
    private long burstEndNanos;
    private int burstCount;
    private boolean isStream;
    private boolean isLongPipeline;
    private long totalNanos;
    private long stepStartNanos;
    private long backpressureEndNanos;

    PipelineCredit(long nowNanos) {
        backpressureEndNanos = nowNanos;
    }

    long getTotalNanos() {
        return totalNanos;
    }

    /** @param followsStall whether this node has just stalled, which turns a stream into a burst */
    void addOrderedRequest(long nowNanos, boolean followsStall) {
        if (requestCount++ == 0) {
            stepStartNanos = nowNanos;
            burstEndNanos = nowNanos + BURST_NANOS;
            burstCount = 0;
            isStream = followsStall;
        }
        if (nowNanos - burstEndNanos < 0) {
            burstCount++;
        }
        isStream |= requestCount > burstCount;
        if (isStream && nowNanos - backpressureEndNanos >= 0) {
            totalNanos = Math.max(0, totalNanos - MAX_STEP_NANOS);
        }
        isLongPipeline |= requestCount >= LONG_PIPELINE_COUNT;
    }

    /**
     * Ends a step: the connection's oldest request is answered. A refusal earns nothing, so a pipeline of any length
     * fails in time without a leader.
     */
    void recordStep(boolean served, long nowNanos) {
        if (served && isLongPipeline) {
            totalNanos += Math.min(nowNanos - stepStartNanos, MAX_STEP_NANOS);
        }
        stepStartNanos = nowNanos;
    }

    void removeOrderedRequest() {
        isLongPipeline &= --requestCount > 0;
    }

    /** Records that the node does not read the connection, so the next requests may have been sent long before. */
    void recordBackpressure(long nowNanos) {
        backpressureEndNanos = nowNanos + RequestTimeout.MAX_TIMEOUT_NANOS;
    }

    /** Records that recalls have waited {@code durationNanos} for the client to read earlier replies. */
    void recordSuspension(long durationNanos, long nowNanos) {
        totalNanos += durationNanos;
        stepStartNanos = nowNanos;
        recordBackpressure(nowNanos);
    }
}
