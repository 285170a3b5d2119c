package io.relaymem.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.relaymem.bench.workload.Workload;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Checks the arrival schedule. */
class PoissonArrivalsTest {
    @Test
    void burstMultipliesTheThreadsShareOfTheRate() {
        PoissonArrivals arrivals = new PoissonArrivals(
                new Traffic(20_000, 3, List.of(new Workload.Burst(1, 1, 5))), 2, new SplittableRandom(1));
        int[] countsBySecond = new int[3];

        for (long nanos = arrivals.drawArrivalNanos(); nanos < 3_000_000_000L; nanos = arrivals.drawArrivalNanos()) {
            countsBySecond[(int) (nanos / 1_000_000_000)]++;
        }

        assertThat(countsBySecond[0]).isCloseTo(10_000, withinPercentage(4));
        assertThat(countsBySecond[1]).isCloseTo(50_000, withinPercentage(4));
        assertThat(countsBySecond[2]).isCloseTo(10_000, withinPercentage(4));
    }
}
