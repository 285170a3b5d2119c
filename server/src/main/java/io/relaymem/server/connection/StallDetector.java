package io.relaymem.server.connection;

import java.util.concurrent.TimeUnit;

/** Detects a client that does not complete its request, or does not read its replies. */
final class StallDetector {
    static final int TIMEOUT_SECONDS = 10;
    static final long CHECK_INTERVAL_MS = 1_000;

    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);

    private long inputProgressNanos;
    private long outputProgressNanos;
    private long lastSentBytes;
    private long lastCheckNanos;

    StallDetector(long nowNanos) {
        inputProgressNanos = nowNanos;
        outputProgressNanos = nowNanos;
        lastCheckNanos = nowNanos;
    }

    /** Begins a check. The time by which it is late was a pause of this node, and counts towards neither timeout. */
    void beginCheck(long nowNanos) {
        long pauseNanos = nowNanos - lastCheckNanos - TimeUnit.MILLISECONDS.toNanos(CHECK_INTERVAL_MS);
        lastCheckNanos = nowNanos;
        if (pauseNanos > 0) {
            inputProgressNanos += Math.min(pauseNanos, nowNanos - inputProgressNanos);
            outputProgressNanos += Math.min(pauseNanos, nowNanos - outputProgressNanos);
        }
    }

    void recordInputProgress(long nowNanos) {
        inputProgressNanos = nowNanos;
    }

    /** Restarts the output's timeout if {@code sentBytes} has changed or nothing waits to be sent. */
    void recordOutput(long sentBytes, boolean hasPendingOutput, long nowNanos) {
        if (sentBytes != lastSentBytes || !hasPendingOutput) {
            lastSentBytes = sentBytes;
            outputProgressNanos = nowNanos;
        }
    }

    boolean isInputStalled(long nowNanos) {
        return nowNanos - inputProgressNanos > TIMEOUT_NANOS;
    }

    boolean isOutputStalled(long nowNanos) {
        return nowNanos - outputProgressNanos > TIMEOUT_NANOS;
    }
}
