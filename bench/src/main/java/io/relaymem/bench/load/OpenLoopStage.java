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

    /** A generator that is behind its schedule reads replies after this many arrivals, so its backlog needs no memory. */
    private static final int MAX_BATCH_SIZE = 512;

    /** An arrival that is this old is not sent, so that a run ends even if the generator is too slow. */
    private static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ArrivalSchedule schedule;
    private final long lateSendNanos;
    private final long[] arrivalNanos = new long[MAX_BATCH_SIZE];

    OpenLoopStage(GeneratorThread thread, Measurements measurements, long startNanos, ArrivalSchedule schedule) {
        super(thread, measurements, startNanos);
        this.schedule = schedule;
        lateSendNanos =
                TimeUnit.MICROSECONDS.toNanos(thread.dataset().workload().sendIntervalMicros())
                        + Measurements.MAX_SEND_LAG.toNanos();
    }

    @Override
    boolean issueRequests(long nowNanos) {
        long elapsedNanos = nowNanos - startNanos;
        int count = schedule.takeArrivals(elapsedNanos, arrivalNanos);
        for (int index = 0; index < count; index++) {
            issueArrival(arrivalNanos[index], nowNanos);
        }
        if (schedule.isExhausted()) {
            return false;
        }
        // A delay of at least 1 ns makes it a timer task, which lets the event loop read first.
        scheduleIssue(Math.max(1, startNanos + schedule.reserveTurn(elapsedNanos) - System.nanoTime()));
        return true;
    }

    private void issueArrival(long offsetNanos, long nowNanos) {
        boolean write = thread.factory().drawIsWrite();
        long scheduledNanos = startNanos + offsetNanos;
        if (nowNanos - scheduledNanos > lateSendNanos) {
            measurements.recordLateSend(offsetNanos);
        }
        boolean sends = getInFlightCount() < MAX_IN_FLIGHT_COUNT && nowNanos - scheduledNanos < MAX_LAG_NANOS;
        GeneratedRequest request = sends ? thread.factory().drawRequest(write) : null;
        if (request == null) {
            measurements.recordUnsent(write, offsetNanos);
        } else {
            submitRequest(request, scheduledNanos, nowNanos);
        }
    }
}
