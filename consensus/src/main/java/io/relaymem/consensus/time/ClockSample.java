package io.relaymem.consensus.time;

import io.relaymem.consensus.message.ClockReading;

/**
 * A node's reading, which was sent at most {@code maxDelayMs} before the local uptime {@code receivedUptimeMs}.
 *
 * @param localBootTimeMs a {@link ClockReading#getBootTimeMs} of this node from before the reading was taken
 */
record ClockSample(
        int nodeId,
        long incarnation,
        ClockReading reading,
        long receivedUptimeMs,
        long maxDelayMs,
        long localBootTimeMs) {
    /** Each bound is a sum of clock values that were truncated to milliseconds. */
    private static final long ROUNDING_ERROR_MS = 2;

    /** Returns the bounds, at the local {@code uptimeMs}, of the sender's clock that reported {@code reportedMs}. */
    TimeInterval extrapolateClock(long reportedMs, long uptimeMs) {
        long minMs = reportedMs + (uptimeMs - receivedUptimeMs);
        return new TimeInterval(minMs - ROUNDING_ERROR_MS, minMs + maxDelayMs + ROUNDING_ERROR_MS);
    }
}
