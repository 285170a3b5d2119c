package io.relaymem.client.core;

import java.util.concurrent.TimeUnit;

/**
 * Counts and limits the unanswered recalls or writes on one node. There is no limit until the node refuses for overload.
 * The excess then waits in the client, because sending and refusing a request costs both sides a third of serving it.
 */
final class ConcurrencyLimit {
    private static final int MIN_LIMIT = 64;

    /** The refusals of one round trip are one signal. */
    private static final long DECREASE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int REPLIES_PER_INCREMENT = 256;

    private int inFlightCount;
    private int maxLimit = Integer.MAX_VALUE;
    private int limit = Integer.MAX_VALUE;
    private int replyCount;
    private long nextDecreaseNanos;

    ConcurrencyLimit(long nowNanos) {
        nextDecreaseNanos = nowNanos;
    }

    /** Creates a limit that stays at {@code fixedLimit}. */
    static ConcurrencyLimit ofFixed(int fixedLimit) {
        ConcurrencyLimit fixed = new ConcurrencyLimit(0);
        fixed.maxLimit = fixedLimit;
        fixed.limit = fixedLimit;
        return fixed;
    }

    int getInFlightCount() {
        return inFlightCount;
    }

    boolean hasCapacity() {
        return inFlightCount < limit;
    }

    void addAttempt() {
        inFlightCount++;
    }

    void removeAttempt() {
        inFlightCount--;
        if (limit < maxLimit && ++replyCount % REPLIES_PER_INCREMENT == 0) {
            limit++;
        }
    }

    void recordOverload(long nowNanos) {
        if (nowNanos - nextDecreaseNanos >= 0) {
            nextDecreaseNanos = nowNanos + DECREASE_INTERVAL_NANOS;
            limit = Math.min(maxLimit, Math.max(MIN_LIMIT, Math.min(limit, inFlightCount / 2)));
        }
    }
}
