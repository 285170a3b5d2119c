package io.relaymem.bench.noisy;

import io.relaymem.api.Limits;
import io.relaymem.bench.check.Violations.Kind;
import io.relaymem.client.Change;
import io.relaymem.client.Query;
import io.relaymem.cluster.support.ParallelTasks;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Lets many memories expire in the same millisecond, and counts them meanwhile. */
final class MassExpiry implements Activity {
    private static final int LOAD_CONCURRENCY = 8;
    private static final long COUNT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The documented precision of expiry. */
    private static final Duration TOLERANCE = Duration.ofSeconds(1);

    private final NoisyRequests requests;
    private final String namespace;
    private final int memoryCount;
    private final Instant expiryTime;
    private long previousCount;

    MassExpiry(NoisyRequests requests, String namespace, int memoryCount, Instant expiryTime) {
        this.requests = requests;
        this.namespace = namespace;
        this.memoryCount = memoryCount;
        this.expiryTime = expiryTime;
        previousCount = memoryCount;
    }

    @Override
    public void loadMemories() {
        List<Integer> batchStarts = Stream.iterate(
                        0, start -> start < memoryCount, start -> start + Limits.MAX_BATCH_OPERATIONS)
                .toList();
        var _ = ParallelTasks.mapAll(batchStarts, LOAD_CONCURRENCY, this::writeBatch);
    }

    private long writeBatch(int fromIndex) {
        int toIndex = Math.min(memoryCount, fromIndex + Limits.MAX_BATCH_OPERATIONS);
        return requests.writeBatch(
                namespace,
                fromIndex,
                toIndex,
                memory -> Change.remember("m" + memory, "text").withExpiresAt(expiryTime));
    }

    @Override
    public void runIteration() {
        checkCount();
        LockSupport.parkNanos(COUNT_INTERVAL_NANOS);
    }

    @Override
    public void checkFinalState() {
        while (!isOverdue()) {
            runIteration();
        }
        checkCount();
    }

    private void checkCount() {
        long maxCount = isOverdue() ? 0 : previousCount;
        long count = requests.countMemories(namespace, Query.list()).count();
        long minCount = Instant.now().isBefore(expiryTime.minus(TOLERANCE)) ? memoryCount : 0;
        if (count < minCount || count > maxCount) {
            requests.violations.addViolation(
                    Kind.EXPIRY,
                    "%s: the count %d ms after the expiry time is %d, expected %d to %d"
                            .formatted(
                                    namespace,
                                    Duration.between(expiryTime, Instant.now()).toMillis(),
                                    count,
                                    minCount,
                                    maxCount));
        }
        previousCount = count;
    }

    private boolean isOverdue() {
        return Instant.now().isAfter(expiryTime.plus(TOLERANCE));
    }
}
