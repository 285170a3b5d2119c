package io.relaymem.bench.load;

import io.relaymem.bench.data.GeneratedRequest;
import io.relaymem.bench.measure.Measurements;
import java.util.concurrent.TimeUnit;

/**
 * Sends requests at their scheduled times, whether or not earlier ones have been answered. The arrivals of one send
 * interval go out together; latency runs from the scheduled time, so it includes that wait and any lag of the generator.
 */
final class OpenLoopStage extends TimedStage {

    private static final int MAX_IN_FLIGHT_COUNT = 65_536;

    /** A generator that is behind its schedule reads replies after this many arrivals. */
    private static final int MAX_BATCH_SIZE = 4_096;

    private final PoissonArrivals arrivals;
    private final long sendIntervalNanos;
    private long nextArrivalNanos;

    OpenLoopStage(GeneratorThread thread, Measurements measurements, long startNanos, PoissonArrivals arrivals) {
        super(thread, measurements, startNanos);
        this.arrivals = arrivals;
        sendIntervalNanos =
                TimeUnit.MICROSECONDS.toNanos(thread.dataset().workload().sendIntervalMicros());
        nextArrivalNanos = arrivals.drawArrivalNanos();
    }

    @Override
    boolean issueRequests(long nowNanos) {
        long elapsedNanos = nowNanos - startNanos;
        long dueNanos = Math.min(elapsedNanos, durationNanos - 1);
        for (int count = 0; count < MAX_BATCH_SIZE && nextArrivalNanos <= dueNanos; count++) {
            issueArrival(nowNanos);
            nextArrivalNanos = arrivals.drawArrivalNanos();
        }
        if (nextArrivalNanos >= durationNanos) {
            return false;
        }
        long nextIssueNanos = nextArrivalNanos <= dueNanos
                ? elapsedNanos
                : Math.max(nextArrivalNanos, elapsedNanos + sendIntervalNanos);
        // A delay of at least 1 ns makes it a timer task, which lets the event loop read first.
        scheduleIssue(Math.max(1, startNanos + nextIssueNanos - System.nanoTime()));
        return true;
    }

    private void issueArrival(long nowNanos) {
        boolean write = thread.factory().drawIsWrite();
        GeneratedRequest request =
                getInFlightCount() < MAX_IN_FLIGHT_COUNT ? thread.factory().drawRequest(write) : null;
        if (request == null) {
            measurements.recordUnsent(write, nextArrivalNanos);
        } else {
            submitRequest(request, startNanos + nextArrivalNanos, nowNanos);
        }
    }
}
