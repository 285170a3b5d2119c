package io.relaymem.bench.load;

import io.relaymem.api.ErrorCode;
import io.relaymem.bench.BenchException;
import io.relaymem.bench.data.GeneratedRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;

/** Performs a fixed set of requests, untimed. It repeats those that fail, because each must succeed. */
final class BulkStage extends Stage {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final String purpose;
    private final Iterator<GeneratedRequest> requests;
    private final Deque<Submission> failedSubmissions = new ArrayDeque<>();
    private final BulkWindow window = new BulkWindow(System.nanoTime());

    BulkStage(GeneratorThread thread, String purpose, Iterator<GeneratedRequest> requests) {
        super(thread, thread.driver().selectBulkDriver());
        this.purpose = purpose;
        this.requests = requests;
    }

    @Override
    boolean issueRequests(long nowNanos) {
        for (int remaining = failedSubmissions.size();
                remaining > 0 && getInFlightCount() < window.getSize();
                remaining--) {
            submitRequest(failedSubmissions.removeFirst().request, nowNanos, nowNanos);
        }
        while (getInFlightCount() + failedSubmissions.size() < window.getSize() && requests.hasNext()) {
            submitRequest(requests.next(), nowNanos, nowNanos);
        }
        return requests.hasNext() || !failedSubmissions.isEmpty();
    }

    @Override
    void onSuccess(Submission submission, long nowNanos) {
        window.recordSuccess(submission.scheduledNanos, nowNanos);
        scheduleIssue(0);
    }

    @Override
    void onFailure(Submission submission, ErrorCode code, String message) {
        long nowNanos = System.nanoTime();
        if (code.isRetryable() && !window.isStalled(nowNanos)) {
            window.decreaseSize(submission.scheduledNanos, nowNanos);
            failedSubmissions.addLast(submission);
            scheduleIssue(RETRY_DELAY_NANOS);
        } else {
            abortStage(new BenchException(purpose + " failed with " + code + ": " + message));
        }
    }
}
