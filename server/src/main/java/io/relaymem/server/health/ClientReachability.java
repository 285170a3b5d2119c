package io.relaymem.server.health;

import java.util.concurrent.TimeUnit;

/**
 * Tells clients that cannot reach this node from clients that have nothing to send. When all requests cease, the kernel
 * probes the connections that were used last. An idle or paused client's kernel answers.
 */
final class ClientReachability {
    static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The kernel sends a probe no earlier than a second after the connection's last packet. */
    static final long PROBE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

    /** The clients' machines may just have been switched off. */
    static final long MAX_VERDICT_AGE_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** One probe can be lost. */
    private static final int MIN_UNANSWERED_COUNT = 2;

    /** What the caller must do with the connections. */
    enum Action {
        NONE,
        START_PROBES,
        /** Ends the probes, and passes their result to {@link #recordProbeResult}. */
        FINISH_PROBES
    }

    private long lastRequestNanos;
    private long probeStartNanos;

    /** The time of the last request before the latest probes. */
    private long probedRequestNanos;

    private boolean isProbing;
    private boolean wereProbesUnanswered;

    /** {@code lastRequestNanos} is the value that {@link #pollAction} gets until the first request. */
    ClientReachability(long lastRequestNanos) {
        this.lastRequestNanos = lastRequestNanos;
        this.probedRequestNanos = lastRequestNanos;
    }

    Action pollAction(long latestRequestNanos, long nowNanos) {
        lastRequestNanos = latestRequestNanos;
        if (isProbing) {
            isProbing = nowNanos - probeStartNanos < PROBE_TIMEOUT_NANOS;
            return isProbing ? Action.NONE : Action.FINISH_PROBES;
        }
        if (lastRequestNanos == probedRequestNanos || nowNanos - lastRequestNanos < PROBE_DELAY_NANOS) {
            return Action.NONE;
        }
        isProbing = true;
        wereProbesUnanswered = false;
        probeStartNanos = nowNanos;
        probedRequestNanos = lastRequestNanos;
        return Action.START_PROBES;
    }

    void recordProbeResult(int probedCount, int unansweredCount) {
        wereProbesUnanswered = unansweredCount == probedCount && unansweredCount >= MIN_UNANSWERED_COUNT;
    }

    /** The verdict lasts until the next request, because the probed connections end long before the fault may. */
    boolean isUnreachable(long nowNanos) {
        return wereProbesUnanswered
                && lastRequestNanos == probedRequestNanos
                && nowNanos - lastRequestNanos < MAX_VERDICT_AGE_NANOS;
    }
}
