package io.relaymem.bench.noisy;

import io.relaymem.api.Limits;
import io.relaymem.api.RequestException;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteResult;
import io.relaymem.bench.check.Violations;
import io.relaymem.bench.check.Violations.Kind;
import io.relaymem.client.Change;
import io.relaymem.client.Count;
import io.relaymem.client.Query;
import io.relaymem.client.Recall;
import io.relaymem.client.RelaymemClient;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Sends the noisy user's requests, blocking, and repeats each until it has an answer. Thread-safe. */
final class NoisyRequests {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    final Violations violations = new Violations();
    final AtomicLong answerCount = new AtomicLong();
    final AtomicLong failureCount = new AtomicLong();
    private final RelaymemClient client;

    NoisyRequests(RelaymemClient client) {
        this.client = client;
    }

    /** Writes the changes from {@code fromIndex} to {@code toIndex}, exclusive, as one batch, and returns its version. */
    long writeBatch(String namespace, int fromIndex, int toIndex, IntFunction<Change> changeFactory) {
        Change[] changes =
                IntStream.range(fromIndex, toIndex).mapToObj(changeFactory).toArray(Change[]::new);
        String requestId = RequestIds.generateId();
        WriteResult result = retryRequest(() -> client.write(namespace, requestId, changes));
        checkEqual(Kind.ACKNOWLEDGEMENT, namespace + ": the count of a batch", changes.length, result.count());
        return result.index();
    }

    void writeBatches(String namespace, int changeCount, int batchSize, IntFunction<Change> changeFactory) {
        for (int fromIndex = 0; fromIndex < changeCount; fromIndex += batchSize) {
            writeBatch(namespace, fromIndex, Math.min(changeCount, fromIndex + batchSize), changeFactory);
        }
    }

    Count countMemories(String namespace, Query query) {
        return retryRequest(() -> client.count(namespace, query));
    }

    Recall listMemories(String namespace) {
        return retryRequest(() -> client.recall(namespace, Query.list().withLimit(Limits.MAX_RESULT_COUNT)));
    }

    void checkEqual(Kind kind, String subject, long expected, long actual) {
        if (actual != expected) {
            violations.addViolation(kind, subject + " is " + actual + ", expected " + expected);
        }
    }

    private <T> T retryRequest(Supplier<T> request) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                T answer = request.get();
                answerCount.incrementAndGet();
                return answer;
            } catch (RequestException e) {
                failureCount.incrementAndGet();
                if (!e.getCode().isRetryable()
                        || System.nanoTime() - startNanos > RETRY_TIMEOUT_NANOS
                        || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_DELAY_NANOS);
            }
        }
    }
}
