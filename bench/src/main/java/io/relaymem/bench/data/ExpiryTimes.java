package io.relaymem.bench.data;

import java.util.concurrent.TimeUnit;

/**
 * The earliest expiry time of each key's two latest revisions, shared by all generator threads. A time is stored before its
 * write is sent, so every answer that contains the revision finds it. Times are those of {@link System#nanoTime}.
 */
public final class ExpiryTimes {
    private static final long MILLISECOND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final long originNanos = System.nanoTime();
    private final int[] expiryMs;

    ExpiryTimes(int keyCount) {
        expiryMs = new int[2 * keyCount];
    }

    void setEarliestNanos(int key, int revision, long nanos) {
        expiryMs[2 * key + revision % 2] = (int) ((nanos - originNanos) / MILLISECOND_NANOS);
    }

    /** {@code revision} must have a TTL, and be acknowledged last or in flight. The result is rounded down. */
    public long getEarliestNanos(int key, int revision) {
        return originNanos + expiryMs[2 * key + revision % 2] * MILLISECOND_NANOS;
    }
}
