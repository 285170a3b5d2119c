package io.relaymem.consensus.port;

/** The source of time, which any thread may read. No safety property depends on it. */
public interface Clock {
    long getMonotonicNanos();

    /** Returns a monotonic time whose origin is the same for all processes until the machine reboots. */
    long getUptimeMs();

    long getWallClockMs();

    ClockAnchorStore getAnchorStore();
}
