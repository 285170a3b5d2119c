package io.relaymem.server.move;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The sizes and times of slot moves. No safety rule depends on them, except that a memory can expire {@code clockToleranceMs} early.
 *
 * @param chunkBytes the size of a chunk without a rate limit; by default it fits one pooled buffer of the log
 * @param retryNanos the first delay after a failed step, which doubles up to 64 times that
 * @param commitTimeoutNanos how long a command waits for this cluster's log
 * @param sealTimeoutNanos how long slots stay sealed before their attempt is aborted
 */
public record MoveLimits(
        int chunkBytes, long retryNanos, long commitTimeoutNanos, long sealTimeoutNanos, long clockToleranceMs) {
    public static final MoveLimits DEFAULT = new MoveLimits(
            240 << 10, MILLISECONDS.toNanos(4), MILLISECONDS.toNanos(2_000), MILLISECONDS.toNanos(1_000), 250);

    long computeRetryDelayNanos(int failureCount) {
        return retryNanos << Math.min(failureCount, 6);
    }
}
