package io.relaymem.bench.load;

import java.util.SplittableRandom;

/** The arrival times of one thread's share of the traffic: a Poisson process with a piecewise constant rate. */
final class PoissonArrivals {
    private final Traffic traffic;
    private final int threadCount;
    private final SplittableRandom random;
    private double seconds;
    private double nextChangeSeconds;
    private double meanGapSeconds;

    PoissonArrivals(Traffic traffic, int threadCount, SplittableRandom random) {
        this.traffic = traffic;
        this.threadCount = threadCount;
        this.random = random;
    }

    /** Returns the next arrival in nanoseconds since the start of the run. */
    long drawArrivalNanos() {
        seconds += random.nextExponential() * meanGapSeconds;
        // The process is memoryless, so it can restart at each change of the rate.
        while (seconds >= nextChangeSeconds) {
            double change = nextChangeSeconds;
            meanGapSeconds = threadCount / traffic.computeRateAt(change);
            nextChangeSeconds = traffic.findNextChange(change);
            seconds = change + random.nextExponential() * meanGapSeconds;
        }
        return (long) (seconds * 1e9);
    }
}
