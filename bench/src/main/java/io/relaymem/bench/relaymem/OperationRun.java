package io.relaymem.bench.relaymem;

import io.netty.channel.EventLoop;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Request;
import io.relaymem.bench.spi.Completion;
import io.relaymem.bench.spi.Driver;
import io.relaymem.client.core.RecallReply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Keeps a fixed number of requests in flight for a fixed time, and counts their outcomes. */
final class OperationRun implements Completion {
    /** The counts, and the time until the last answer. */
    record Result(long successCount, long failureCount, long elapsedNanos) {}

    private final EventLoop loop;
    private final Driver driver;
    private final LongFunction<Request> requests;
    private final CompletableFuture<Result> result = new CompletableFuture<>();
    private final long startNanos = System.nanoTime();
    private final long durationNanos;
    private int minRequestCount;
    private long sentCount;
    private long successCount;
    private long failureCount;

    OperationRun(EventLoop loop, Driver driver, LongFunction<Request> requests, Duration duration) {
        this.loop = loop;
        this.driver = driver;
        this.requests = requests;
        durationNanos = duration.toNanos();
    }

    /** Continues beyond the duration until {@code minRequestCount} requests have been sent. */
    Result sendRequests(int concurrency, int minRequestCount) {
        this.minRequestCount = minRequestCount;
        loop.execute(() -> {
            for (int count = 0; count < concurrency; count++) {
                sendRequest();
            }
        });
        return result.join();
    }

    @Override
    public void onWritten(long index, int count) {
        successCount++;
        continueRun();
    }

    @Override
    public void onRecalled(RecallReply reply) {
        successCount++;
        continueRun();
    }

    @Override
    public void onFailed(ErrorCode code, String message) {
        failureCount++;
        continueRun();
    }

    private void continueRun() {
        long elapsedNanos = System.nanoTime() - startNanos;
        if (elapsedNanos < durationNanos || sentCount < minRequestCount) {
            sendRequest();
        } else if (successCount + failureCount == sentCount) {
            result.complete(new Result(successCount, failureCount, elapsedNanos));
        }
    }

    private void sendRequest() {
        driver.submit(requests.apply(sentCount++), this);
    }
}
