package io.relaymem.bench.load;

import io.relaymem.bench.data.GeneratedRequest;
import io.relaymem.bench.measure.Measurements;

/** Keeps a fixed number of requests in flight, to measure the throughput at saturation. */
final class ClosedLoopStage extends TimedStage {
    private final int concurrency;

    ClosedLoopStage(GeneratorThread thread, Measurements measurements, long startNanos, int concurrency) {
        super(thread, measurements, startNanos);
        this.concurrency = concurrency;
    }

    @Override
    boolean issueRequests(long nowNanos) {
        if (nowNanos - startNanos >= durationNanos) {
            return false;
        }
        for (int missing = concurrency - getInFlightCount(); missing > 0; missing--) {
            GeneratedRequest request =
                    thread.factory().drawRequest(thread.factory().drawIsWrite());
            if (request == null) {
                return false;
            }
            submitRequest(request, nowNanos, nowNanos);
        }
        return true;
    }
}
