package io.relaymem.server.connection;

import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The state of one connection's moves between loops. A connection moves only without open requests, so that no request
 * has two loops. It stops reading to get there, and resumes if a request waits for a long scan or an election.
 */
final class ConnectionMove {
    private static final long PROGRESS_CHECK_INTERVAL_MS = 5;
    private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A saturated loop delays its requests anyway, and the writes of an overloaded leader finish in large batches. */
    private static final long SATURATED_PROGRESS_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A request that waits this long in the socket, and then for its whole timeout, is still answered within 2 s. */
    private static final long MAX_DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** After a move, both loops measure their loads again. */
    private static final long MIN_RETRY_DELAY_NANOS = 2 * LoopBalancer.WINDOW_NANOS;

    private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The state of {@link LoopLoadMonitor}. */
    int windowRequestCount;

    private final ClientConnection connection;
    private @Nullable Drain drain;
    private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;
    private long nextMoveNanos;
    private boolean wasActive;
    private long firstActiveNanos;

    /** One attempt. Its timer stays on the old loop, and so must not touch the connection after the attempt. */
    private final class Drain {
        final RequestProcessor source = connection.getProcessor();
        final RequestProcessor target;
        final long progressTimeoutNanos;
        final long startNanos;
        int openReplyCount = Integer.MAX_VALUE;
        long progressNanos;
        boolean isEnded;

        Drain(RequestProcessor target, long progressTimeoutNanos, long startNanos) {
            this.progressTimeoutNanos = progressTimeoutNanos;
            this.target = target;
            this.startNanos = startNanos;
        }

        void checkProgress() {
            if (isEnded) {
                return;
            }
            long nowNanos = source.scheduler.refreshTime();
            if (connection.requests.getOpenReplyCount() < openReplyCount) {
                openReplyCount = connection.requests.getOpenReplyCount();
                progressNanos = nowNanos;
            }
            // On an overloaded loop, which needs the move most, the next reply waits for the whole queue.
            if (nowNanos - progressNanos < progressTimeoutNanos + 2 * source.scheduler.getQueueDelayNanos()
                    && nowNanos - startNanos < MAX_DRAIN_NANOS) {
                source.getLoop().scheduleOnce(this::checkProgress, PROGRESS_CHECK_INTERVAL_MS);
            } else {
                endDrain(Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS), nowNanos);
                connection.scheduleFlush();
            }
        }
    }

    ConnectionMove(ClientConnection connection, long nowNanos) {
        this.connection = connection;
        nextMoveNanos = nowNanos;
    }

    void endWindow(long nowNanos) {
        windowRequestCount = 0;
        if (!wasActive) {
            wasActive = true;
            firstActiveNanos = nowNanos;
        }
    }

    boolean wasActiveBefore(long timeNanos) {
        return wasActive && timeNanos - firstActiveNanos >= 0;
    }

    boolean canBegin(long nowNanos) {
        return drain == null && nowNanos - nextMoveNanos >= 0 && connection.isOpenOnItsLoop();
    }

    void beginMove(RequestProcessor target, boolean isSaturated, long nowNanos) {
        drain = new Drain(target, isSaturated ? SATURATED_PROGRESS_TIMEOUT_NANOS : PROGRESS_TIMEOUT_NANOS, nowNanos);
        drain.checkProgress();
        connection.scheduleFlush();
    }

    /** Returns whether the connection must accept no request. */
    boolean isDraining() {
        return drain != null;
    }

    /** Ends the drain of a connection that has no open request, and returns the processor that it moves to. */
    RequestProcessor finishDrain(long nowNanos) {
        RequestProcessor target = Objects.requireNonNull(drain).target;
        endDrain(MIN_RETRY_DELAY_NANOS, nowNanos);
        return target;
    }

    private void endDrain(long delayNanos, long nowNanos) {
        Objects.requireNonNull(drain).isEnded = true;
        drain = null;
        retryDelayNanos = delayNanos;
        nextMoveNanos = nowNanos + delayNanos;
    }
}
