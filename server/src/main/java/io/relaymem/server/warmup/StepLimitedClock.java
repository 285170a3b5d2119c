package io.relaymem.server.warmup;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Follows {@code source}, but by at most {@link #MAX_STEP_NANOS} per reading, so that a pause expires no request. Any thread may read it. */
final class StepLimitedClock implements LongSupplier {
    /** Longer than a loop's time slice for recalls, which must still end. */
    static final long MAX_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private final LongSupplier source;
    private long lastSourceNanos;
    private long nowNanos;

    StepLimitedClock(LongSupplier source) {
        this.source = source;
        lastSourceNanos = source.getAsLong();
        nowNanos = lastSourceNanos;
    }

    @Override
    public synchronized long getAsLong() {
        long sourceNanos = source.getAsLong();
        nowNanos += Math.min(sourceNanos - lastSourceNanos, MAX_STEP_NANOS);
        lastSourceNanos = sourceNanos;
        return nowNanos;
    }
}
