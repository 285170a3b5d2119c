package io.relaymem.bench.load;

import io.relaymem.api.ErrorCode;
import io.relaymem.bench.data.GeneratedRequest;
import io.relaymem.bench.spi.Completion;
import io.relaymem.bench.spi.Driver;
import io.relaymem.client.core.RecallPath;
import io.relaymem.client.core.RecallReply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One thread's part of a step of the benchmark. It submits requests and has every answer checked. */
abstract class Stage {
    final GeneratorThread thread;
    private final Driver driver;

    private final CompletableFuture<@Nullable Void> done = new CompletableFuture<>();
    private int inFlightCount;
    private boolean issueScheduled;

    Stage(GeneratorThread thread, Driver driver) {
        this.driver = driver;
        this.thread = thread;
    }

    /** Submits the requests that are due, and returns false if no more will follow those in flight. */
    abstract boolean issueRequests(long nowNanos);

    abstract void onSuccess(Submission submission, long nowNanos);

    abstract void onFailure(Submission submission, ErrorCode code, String message);

    /** Starts the stage from any thread, and returns a future that completes after its last answer. */
    final CompletableFuture<?> start() {
        thread.loop().execute(this::runIssueTask);
        return done;
    }

    final int getInFlightCount() {
        return inFlightCount;
    }

    /** Calls {@link #issueRequests} after {@code delayNanos}, unless a call is already scheduled. */
    final void scheduleIssue(long delayNanos) {
        if (issueScheduled) {
            return;
        }
        issueScheduled = true;
        if (delayNanos == 0) {
            thread.loop().execute(this::runIssueTask);
        } else {
            var _ = thread.loop().schedule(this::runIssueTask, delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void runIssueTask() {
        issueScheduled = false;
        try {
            thread.checker().checkQueuedAnswers();
            boolean hasMore = !done.isDone() && issueRequests(System.nanoTime());
            driver.flush();
            if (!hasMore && inFlightCount == 0 && !issueScheduled) {
                done.complete(null);
            }
        } catch (RuntimeException e) {
            abortStage(e);
        }
    }

    final void abortStage(RuntimeException cause) {
        done.completeExceptionally(cause);
    }

    final void submitRequest(GeneratedRequest request, long scheduledNanos, long nowNanos) {
        inFlightCount++;
        driver.submit(request.request(), new Submission(request, scheduledNanos, nowNanos));
    }

    /** A request in flight. An exception must not reach the driver, which would treat it as a connection failure. */
    final class Submission implements Completion {
        final GeneratedRequest request;
        final long scheduledNanos;
        private final long sentNanos;
        RecallPath path = RecallPath.NONE;

        @Nullable
        Boolean inClientZone;

        private Submission(GeneratedRequest request, long scheduledNanos, long sentNanos) {
            this.request = request;
            this.scheduledNanos = scheduledNanos;
            this.sentNanos = sentNanos;
        }

        @Override
        public void onWritten(long index, int count) {
            long nowNanos = System.nanoTime();
            inFlightCount--;
            try {
                thread.checker().checkWrite(request, index, count, nowNanos);
                onSuccess(this, nowNanos);
            } catch (RuntimeException e) {
                abortStage(e);
            }
        }

        @Override
        public void setInClientZone(boolean value) {
            inClientZone = value;
        }

        @Override
        public void onRecalled(RecallReply reply) {
            long nowNanos = System.nanoTime();
            inFlightCount--;
            try {
                path = reply.getPath();
                thread.checker().checkRecall(request, reply, sentNanos, nowNanos);
                onSuccess(this, nowNanos);
            } catch (RuntimeException e) {
                abortStage(e);
            }
        }

        @Override
        public void onFailed(ErrorCode code, String message) {
            inFlightCount--;
            onFailure(this, code, message);
        }
    }
}
