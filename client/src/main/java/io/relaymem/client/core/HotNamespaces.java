package io.relaymem.client.core;

import java.util.concurrent.TimeUnit;

/**
 * Finds the namespaces that are written so often that many of their results fail the confirmation. The barrier executes
 * such a recall only once. Namespaces that share a bucket share the decision. See journal/hot-namespaces.md.
 */
final class HotNamespaces {
    static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int BUCKET_COUNT = 1_024;

    /** A failure adds this to a score and a success removes 1, so the score rises above a failure rate of a quarter. */
    private static final int FAILURE_SCORE = 3;

    private static final int MAX_SCORE = 16 * FAILURE_SCORE;

    private final short[] scores = new short[BUCKET_COUNT];

    /** Valid for the buckets whose score is {@link #MAX_SCORE}. */
    private final long[] suspensionEndNanos = new long[BUCKET_COUNT];

    /** Records whether the first result of a recall was confirmed. */
    void recordResult(long namespaceHash, boolean confirmed, long nowNanos) {
        int bucket = getBucket(namespaceHash);
        if (scores[bucket] < MAX_SCORE && Variants.HOT_BARRIER) {
            scores[bucket] = (short) Math.clamp(scores[bucket] + (confirmed ? -1 : FAILURE_SCORE), 0, MAX_SCORE);
            if (scores[bucket] == MAX_SCORE) {
                suspensionEndNanos[bucket] = nowNanos + SUSPENSION_NANOS;
            }
        }
    }

    /** Returns whether the namespace's recalls should take the barrier. */
    boolean isSuspended(long namespaceHash, long nowNanos) {
        int bucket = getBucket(namespaceHash);
        if (scores[bucket] == MAX_SCORE && nowNanos - suspensionEndNanos[bucket] >= 0) {
            scores[bucket] = (short) (MAX_SCORE / 2);
        }
        return scores[bucket] == MAX_SCORE;
    }

    private static int getBucket(long namespaceHash) {
        return (int) namespaceHash & (BUCKET_COUNT - 1);
    }
}
