package io.relaymem.server.request;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.server.usage.NamespaceSampler;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** One loop's request statistics. Only that loop writes them, so counting needs no atomic instruction. */
public final class RequestCounters {
    /** The buckets double from 125 µs to 2.048 s, and the last one is unbounded. */
    public static final int BUCKET_COUNT = 16;

    private static final long FIRST_BOUND_NANOS = 125_000;

    private final AtomicLongArray bucketCounts = new AtomicLongArray(RequestKind.values().length * BUCKET_COUNT);
    private final AtomicLongArray totalNanos = new AtomicLongArray(RequestKind.values().length);
    private final AtomicLongArray successCounts = new AtomicLongArray(RequestKind.values().length);
    private final AtomicLongArray errorCounts = new AtomicLongArray(ErrorCode.values().length);
    private final AtomicLong redirectCount = new AtomicLong();
    private final AtomicLong probedRecallCount = new AtomicLong();
    private final NamespaceSampler namespaceSampler = new NamespaceSampler();

    public NamespaceSampler getNamespaceSampler() {
        return namespaceSampler;
    }

    public static double getUpperBoundSeconds(int bucket) {
        return bucket == BUCKET_COUNT - 1 ? Double.POSITIVE_INFINITY : (double) (FIRST_BOUND_NANOS << bucket) / 1e9;
    }

    public long getRequestCount(RequestKind kind, int bucket) {
        return bucketCounts.getOpaque(kind.ordinal() * BUCKET_COUNT + bucket);
    }

    public long getTotalNanos(RequestKind kind) {
        return totalNanos.getOpaque(kind.ordinal());
    }

    public long getSuccessCount(RequestKind kind) {
        return successCounts.getOpaque(kind.ordinal());
    }

    public long sumSuccessCounts() {
        return Arrays.stream(RequestKind.values())
                .mapToLong(this::getSuccessCount)
                .sum();
    }

    public long getErrorCount(ErrorCode code) {
        return errorCounts.getOpaque(code.ordinal());
    }

    public long getRedirectCount() {
        return redirectCount.getOpaque();
    }

    /** Returns the number of admitted recalls that did not visit the replica. */
    public long getProbedRecallCount() {
        return probedRecallCount.getOpaque();
    }

    void countProbedRecall() {
        probedRecallCount.setOpaque(probedRecallCount.getPlain() + 1);
    }

    void countRequest(RequestKind kind, long latencyNanos) {
        int bucket = Long.SIZE - Long.numberOfLeadingZeros((latencyNanos - 1) / FIRST_BOUND_NANOS);
        addValue(bucketCounts, kind.ordinal() * BUCKET_COUNT + Math.min(bucket, BUCKET_COUNT - 1), 1);
        addValue(totalNanos, kind.ordinal(), latencyNanos);
    }

    void countSuccess(RequestKind kind) {
        addValue(successCounts, kind.ordinal(), 1);
    }

    public void countError(ErrorCode code) {
        addValue(errorCounts, code.ordinal(), 1);
    }

    public void countRedirect() {
        redirectCount.setOpaque(redirectCount.getPlain() + 1);
    }

    private static void addValue(AtomicLongArray counters, int index, long value) {
        counters.setOpaque(index, counters.getPlain(index) + value);
    }
}
