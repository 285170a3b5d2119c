package io.relaymem.server.loop;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * Aligns timers to multiples of their interval on the wall clock. Most of the cost of a wake-up is cold CPU caches, so
 * timers and peer messages that coincide cost little more than one of them.
 */
public final class WakeupGrid {
    /** A timer may fire slightly early, and must not then fire again for the same multiple. */
    private static final int MIN_DELAY_DIVISOR = 20;

    private WakeupGrid() {}

    /** Returns the time from {@code now} to the next multiple of {@code intervalNanos}. */
    public static long computeDelayNanos(Instant now, long intervalNanos) {
        long epochNanos = TimeUnit.SECONDS.toNanos(now.getEpochSecond()) + now.getNano();
        long delayNanos = intervalNanos - Math.floorMod(epochNanos, intervalNanos);
        return delayNanos < intervalNanos / MIN_DELAY_DIVISOR ? delayNanos + intervalNanos : delayNanos;
    }
}
