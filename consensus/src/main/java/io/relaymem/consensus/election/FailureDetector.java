package io.relaymem.consensus.election;

import io.relaymem.consensus.config.Timeouts;

/**
 * Derives the silence after which a leader counts as failed from the longest recent interval between its messages. A
 * leader that sends steadily is replaced soon; one on a slow network or an overloaded machine gets more time.
 */
final class FailureDetector {
    private static final int INTERVAL_FACTOR = 3;

    /** The time in which an interval's influence falls to 37%. */
    private static final double DECAY_NANOS = 15e9;

    private final long minTimeoutNanos;
    private final long maxTimeoutNanos;
    private long timeoutNanos;
    private long contactNanos;
    private long contactEpoch = -1;
    private boolean isPauseAnnounced;

    FailureDetector(Timeouts timeouts) {
        minTimeoutNanos = 2 * timeouts.heartbeatNanos();
        maxTimeoutNanos = timeouts.getContactNanos();
        timeoutNanos = timeouts.electionNanos();
    }

    /** An announced pause says nothing about the later intervals. */
    void recordContact(long epoch, long nowNanos, boolean announcesPause) {
        if (epoch == contactEpoch && !isPauseAnnounced) {
            long intervalNanos = nowNanos - contactNanos;
            long decayedNanos = timeoutNanos - (long) (timeoutNanos * (intervalNanos / DECAY_NANOS));
            setTimeout(Math.max(decayedNanos, INTERVAL_FACTOR * intervalNanos));
        }
        isPauseAnnounced = announcesPause;
        contactEpoch = epoch;
        contactNanos = nowNanos;
    }

    /** Doubles the timeout, because the interval that exceeded it is not measured if the leader is replaced. */
    void recordTimeout() {
        setTimeout(2 * timeoutNanos);
    }

    long getTimeoutNanos() {
        return isPauseAnnounced ? maxTimeoutNanos : timeoutNanos;
    }

    boolean isLeaderSilent(long nowNanos) {
        return nowNanos - contactNanos > getTimeoutNanos();
    }

    private void setTimeout(long nanos) {
        timeoutNanos = Math.clamp(nanos, minTimeoutNanos, maxTimeoutNanos);
    }
}
