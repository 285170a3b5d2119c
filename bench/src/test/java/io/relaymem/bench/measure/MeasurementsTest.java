package io.relaymem.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks the reported figures on synthetic outcomes: one recall each millisecond for five seconds. */
class MeasurementsTest {
    private static final long MILLISECOND = 1_000_000;

    private final Measurements measurements = new Measurements(5, /* sharding= */ null);

    @Test
    void stallShowsInGapWorstSecondAndRecoveryTime() {
        for (long ms = 0; ms < 5_000; ms++) {
            boolean stalled = ms >= 2_800 && ms < 3_100;
            measurements.recordSuccess(false, ms * MILLISECOND, (stalled ? 3_101 : ms + 1) * MILLISECOND);
        }

        LatencySummary summary = measurements.getRecalls().summarizeSeconds(0, 5);
        assertThat(summary.p50Ms()).isCloseTo(1, within(0.01));
        assertThat(summary.p99Ms()).isCloseTo(251, within(3.0));
        assertThat(summary.longestGapMs()).isCloseTo(301, within(0.2));
        assertThat(summary.worstSecond()).isEqualTo(2);
        assertThat(measurements.isWithinLimits()).isFalse();
        assertThat(measurements.findRecoverySeconds(2.5, 2.8)).isEqualTo(0.6);
        assertThat(measurements.findRecoverySeconds(1, 1)).isZero();
        assertThat(measurements.findRecoverySeconds(4.5, 4.5)).isNull();
    }

    @Test
    void failuresCountAsOverTheLimit() {
        for (long ms = 0; ms < 4_950; ms++) {
            measurements.recordSuccess(false, ms * MILLISECOND, (ms + 1) * MILLISECOND);
        }
        IntStream.range(0, 50).forEach(_ -> measurements.recordFailure(false, 0, "OVERLOADED"));
        assertThat(measurements.isWithinLimits()).isTrue();

        Measurements otherThread = new Measurements(5, /* sharding= */ null);
        otherThread.recordFailure(false, 0, "OVERLOADED");
        measurements.addMeasurements(otherThread);

        assertThat(measurements.isWithinLimits()).isFalse();
        assertThat(measurements.getRecalls().summarizeSeconds(0, 5).p99Ms()).isInfinite();
        assertThat(measurements.getRecalls().summarizeSeconds(0, 5).failedCount())
                .isEqualTo(51);
    }
}
