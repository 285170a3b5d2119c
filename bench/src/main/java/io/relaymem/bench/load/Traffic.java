package io.relaymem.bench.load;

import io.relaymem.bench.workload.Workload.Burst;
import java.util.List;
import java.util.stream.Stream;

/** The load of one run: Poisson arrivals at {@code rate} requests per second, or a closed loop. */
public record Traffic(long rate, int durationSeconds, List<Burst> bursts) {
    /** The {@code rate} that selects a closed loop, in which each answer causes the next request. */
    public static final long SATURATION = 0;

    /** Returns traffic that rises in two steps to {@code rate}, so that code not yet compiled builds no backlog. */
    public static Traffic forWarmup(long rate, int durationSeconds) {
        return new Traffic(
                rate,
                durationSeconds,
                List.of(
                        new Burst(0, durationSeconds / 4.0, 0.25),
                        new Burst(durationSeconds / 4.0, durationSeconds / 4.0, 0.5)));
    }

    double computeRateAt(double seconds) {
        double current = (double) rate;
        for (Burst burst : bursts) {
            if (seconds >= burst.atSeconds() && seconds < burst.atSeconds() + burst.durationSeconds()) {
                current *= burst.factor();
            }
        }
        return current;
    }

    /** Returns the first time after {@code seconds} at which the rate changes, or infinity. */
    double findNextChange(double seconds) {
        return bursts.stream()
                .flatMap(burst -> Stream.of(burst.atSeconds(), burst.atSeconds() + burst.durationSeconds()))
                .filter(change -> change > seconds)
                .min(Double::compare)
                .orElse(Double.POSITIVE_INFINITY);
    }
}
