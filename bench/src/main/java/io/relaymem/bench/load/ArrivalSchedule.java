package io.relaymem.bench.load;

/**
 * The arrivals of the generator threads that model one client. The threads take turns, and each sends all that is due. So
 * more threads do not make the batches smaller, and a slow thread sends less. All times count from the start of the run.
 * See journal/client-batches.md.
 */
final class ArrivalSchedule {
    private final PoissonArrivals arrivals;
    private final long durationNanos;
    private final long sendIntervalNanos;
    private long nextArrivalNanos;
    private long lastTurnNanos;

    ArrivalSchedule(PoissonArrivals arrivals, long durationNanos, long sendIntervalNanos) {
        this.arrivals = arrivals;
        this.durationNanos = durationNanos;
        this.sendIntervalNanos = sendIntervalNanos;
        nextArrivalNanos = arrivals.drawArrivalNanos();
    }

    /** Moves the oldest arrivals up to {@code elapsedNanos} into {@code arrivalNanos}, and returns their count. */
    synchronized int takeArrivals(long elapsedNanos, long[] arrivalNanos) {
        int count = 0;
        while (count < arrivalNanos.length && nextArrivalNanos <= elapsedNanos && !isExhausted()) {
            arrivalNanos[count++] = nextArrivalNanos;
            nextArrivalNanos = arrivals.drawArrivalNanos();
        }
        return count;
    }

    synchronized boolean isExhausted() {
        return nextArrivalNanos >= durationNanos;
    }

    /** Returns when the calling thread, which last took arrivals at {@code elapsedNanos}, should take the next ones. */
    synchronized long reserveTurn(long elapsedNanos) {
        if (nextArrivalNanos <= elapsedNanos) {
            return elapsedNanos;
        }
        lastTurnNanos = Math.max(nextArrivalNanos, Math.max(lastTurnNanos, elapsedNanos) + sendIntervalNanos);
        return lastTurnNanos;
    }
}
