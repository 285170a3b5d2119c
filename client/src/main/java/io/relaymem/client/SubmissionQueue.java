package io.relaymem.client;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.client.core.ClientCore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Passes requests from any thread to the I/O threads, in batches. At a high rate, those take turns at fixed intervals, so
 * the batches do not shrink with their number, and the thread whose turn is next sleeps instead of being woken by each
 * request and each packet. See journal/client-batches.md.
 */
final class SubmissionQueue {
    private static final long BATCH_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    /** The kernel prolongs each wait by this time. */
    private static final long TIMER_SLACK_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

    private final IoThreads threads;
    private final Runnable drainTask = this::drainSubmissions;

    /** Guarded by this object, as are the two flags. */
    private ArrayDeque<Submission<?>> waiting = new ArrayDeque<>();

    private boolean drainPending;
    private boolean closed;

    /** Is exchanged with {@link #waiting}, so that an exhausted heap cannot stop a drain. Only one drain runs at a time. */
    private ArrayDeque<Submission<?>> batch = new ArrayDeque<>();

    private long lastDrainNanos = System.nanoTime();

    SubmissionQueue(IoThreads threads) {
        this.threads = threads;
    }

    void addSubmission(Submission<?> submission) {
        boolean isClosed;
        boolean needsDrain;
        synchronized (this) {
            waiting.add(submission);
            isClosed = closed;
            needsDrain = !drainPending;
            drainPending = true;
        }
        if (isClosed) {
            failSubmissions(new RejectedExecutionException());
        } else if (needsDrain) {
            try {
                threads.getNextThread().loop().execute(drainTask);
            } catch (RuntimeException | Error e) {
                failSubmissions(e);
            }
        }
    }

    private void drainSubmissions() {
        ClientCore core = threads.getNextThread().core();
        core.shareLimits(threads.getActiveCount());
        boolean isPaced = core.expectsMoreRequests(getWaitingCount());
        if (isPaced) {
            // The selector's timeouts are whole milliseconds.
            LockSupport.parkNanos(lastDrainNanos + BATCH_INTERVAL_NANOS - TIMER_SLACK_NANOS - System.nanoTime());
        }
        synchronized (this) {
            drainPending = !closed && (isPaced || !waiting.isEmpty());
            if (!drainPending) {
                return;
            }
            ArrayDeque<Submission<?>> empty = batch;
            batch = waiting;
            waiting = empty;
        }
        lastDrainNanos = System.nanoTime();
        int batchSize = batch.size();
        for (Submission<?> submission = batch.poll(); submission != null; submission = batch.poll()) {
            submission.submitTo(core);
        }
        try {
            threads.selectNextThread(batchSize, lastDrainNanos);
            // The loop reads replies before a timer task, but not before a plain one, which a busy caller always has.
            var _ = threads.getNextThread().loop().schedule(drainTask, 0, TimeUnit.NANOSECONDS);
        } catch (RuntimeException | Error e) {
            failSubmissions(e);
        }
    }

    private synchronized int getWaitingCount() {
        return waiting.size();
    }

    /** Fails the requests for which no drain could be scheduled. */
    private void failSubmissions(Throwable cause) {
        List<Submission<?>> failed;
        synchronized (this) {
            drainPending = false;
            failed = List.copyOf(waiting);
            waiting.clear();
        }
        Throwable failure = cause instanceof RejectedExecutionException
                ? new RequestException(ErrorCode.INVALID_ARGUMENT, "the client is closed")
                : cause;
        failed.forEach(submission -> submission.future().completeExceptionally(failure));
    }

    /** Fails the waiting requests and all later ones. The loop cancels its timer tasks when it shuts down. */
    void close() {
        synchronized (this) {
            closed = true;
        }
        failSubmissions(new RejectedExecutionException());
    }
}
