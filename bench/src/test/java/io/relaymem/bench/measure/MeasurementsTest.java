package io.relaymem.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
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
        assertThat(measurements.findRecoverySeconds(2.5, 5)).isEqualTo(0.6);
        assertThat(measurements.findRecoverySeconds(1, 2.5)).isZero();
        // The limits hold from 1 s to 2.8 s, but do not stay so.
        assertThat(measurements.findRecoverySeconds(1, 5)).isEqualTo(2.1);
        assertThat(measurements.findRecoverySeconds(1, 3.5)).isNull();
        assertThat(measurements.findRecoverySeconds(4.5, 5)).isNull();
        assertThat(measurements.isWithinLimitsExcept(List.of(2.5), 1)).isTrue();
        assertThat(measurements.isWithinLimitsExcept(List.of(2.0), 1)).isFalse();
    }

    @Test
    void unsentRequestsAreOverTheLimitButNotFailed() {
        Measurements otherThread = new Measurements(5, /* sharding= */ null);
        otherThread.recordUnsent(false, 0);
        measurements.recordSuccess(false, 0, MILLISECOND);
        measurements.addMeasurements(otherThread);

        assertThat(measurements.getRecalls().summarizeSeconds(0, 5))
                .extracting(LatencySummary::count, LatencySummary::failedCount, LatencySummary::unsentCount)
                .containsExactly(2L, 0L, 1L);
        assertThat(measurements.getFailureCounts()).isEmpty();
        assertThat(measurements.isWithinLimits()).isFalse();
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
