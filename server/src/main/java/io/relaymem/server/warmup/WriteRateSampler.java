package io.relaymem.server.warmup;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Tells from the growth of a log index whether a cluster has more load than a cold node can take its share of. */
final class WriteRateSampler {
    /** 3,000 writes per second. */
    private static final long BUSY_WRITE_INTERVAL_NANOS = 333_333;

    private static final long NO_INDEX = -1;

    private final long minIntervalNanos;
    private long previousIndex = NO_INDEX;
    private long previousNanos;
    private boolean busy = true;

    WriteRateSampler(Duration minInterval) {
        minIntervalNanos = minInterval.toNanos();
    }

    /** Takes a sample if one is due, and judges the last interval. It returns true until there are two samples. */
    boolean isBusy(LongSupplier indexSource, long nowNanos) {
        if (previousIndex == NO_INDEX || nowNanos - previousNanos >= minIntervalNanos) {
            long index = indexSource.getAsLong();
            busy = previousIndex == NO_INDEX
                    || index - previousIndex >= (nowNanos - previousNanos) / BUSY_WRITE_INTERVAL_NANOS;
            previousIndex = index;
            previousNanos = nowNanos;
        }
        return busy;
    }
}
