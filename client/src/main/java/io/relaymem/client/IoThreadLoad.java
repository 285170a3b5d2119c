package io.relaymem.client;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Decides how many I/O threads a client uses, by their CPU time. See journal/client-batches.md. */
final class IoThreadLoad implements IoThreads.Policy {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Below this rate, one thread suffices unless callbacks are slow, and its CPU time is not worth reading. */
    private static final int MIN_REQUESTS_PER_SECOND = 10_000;

    private static final double MAX_UTILIZATION = 0.7;

    /** A thread is released if the others would then be at most this busy. */
    private static final double MAX_UTILIZATION_AFTER_RELEASE = 0.5;

    private static final int MAX_THREAD_COUNT = 16;
    private static final long UNKNOWN = -1;

    private final int maxThreadCount;
    private final LongSupplier totalCpuNanos;
    private int threadCount = 1;
    private long windowStartNanos;
    private long windowStartCpuNanos = UNKNOWN;
    private long requestCount;

    /** Leaves half of the cores to the callers. */
    static IoThreadLoad createForThisMachine(LongSupplier totalCpuNanos) {
        int maxThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREAD_COUNT);
        return new IoThreadLoad(maxThreadCount, totalCpuNanos, System.nanoTime());
    }

    /** {@code totalCpuNanos} returns the CPU time that all I/O threads have used so far. */
    IoThreadLoad(int maxThreadCount, LongSupplier totalCpuNanos, long nowNanos) {
        this.maxThreadCount = maxThreadCount;
        this.totalCpuNanos = totalCpuNanos;
        windowStartNanos = nowNanos;
    }

    @Override
    public int recordBatch(int batchSize, long nowNanos) {
        requestCount += batchSize;
        long windowNanos = nowNanos - windowStartNanos;
        if (windowNanos < WINDOW_NANOS || maxThreadCount == 1) {
            return threadCount;
        }
        boolean isRateHigh = requestCount * 1e9 / windowNanos >= MIN_REQUESTS_PER_SECOND;
        long cpuNanos = isRateHigh ? totalCpuNanos.getAsLong() : UNKNOWN;
        double busyThreadCount = (double) (cpuNanos - windowStartCpuNanos) / windowNanos;
        if (!isRateHigh) {
            threadCount = 1;
        } else if (windowStartCpuNanos != UNKNOWN && busyThreadCount > MAX_UTILIZATION * threadCount) {
            threadCount = Math.min(threadCount + 1, maxThreadCount);
        } else if (windowStartCpuNanos != UNKNOWN
                && busyThreadCount < MAX_UTILIZATION_AFTER_RELEASE * (threadCount - 1)) {
            threadCount = Math.max(threadCount - 1, 1);
        }
        windowStartNanos = nowNanos;
        windowStartCpuNanos = cpuNanos;
        requestCount = 0;
        return threadCount;
    }
}
