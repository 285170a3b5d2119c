package io.relaymem.bench.load;

import io.relaymem.bench.workload.Workload.Burst;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The load of one run: Poisson arrivals at {@code rate} requests per second, or a closed loop. */
public record Traffic(long rate, int durationSeconds, List<Burst> bursts) {
    /** The {@code rate} that selects a closed loop, in which each answer causes the next request. */
    public static final long SATURATION = 0;

    private static final int RAMP_STEP_COUNT = 5;

    /** Returns traffic that doubles in equal steps up to {@code rate}, so that uncompiled code builds no backlog. */
    public static Traffic createRamp(long rate, int durationSeconds) {
        double stepSeconds = (double) durationSeconds / RAMP_STEP_COUNT;
        return new Traffic(
                rate,
                durationSeconds,
                IntStream.range(1, RAMP_STEP_COUNT)
                        .mapToObj(step -> new Burst(0, step * stepSeconds, 0.5))
                        .toList());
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
