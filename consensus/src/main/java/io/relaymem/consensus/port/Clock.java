package io.relaymem.consensus.port;

/** The source of time. No safety property depends on it. */
public interface Clock {
    long getMonotonicNanos();

    long getWallClockMs();
}
