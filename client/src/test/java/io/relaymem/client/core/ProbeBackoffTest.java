package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProbeBackoffTest {
    @ParameterizedTest
    @CsvSource({
        "20, false, 5, false",
        "14, false, 1, true",
        "20, true, 5, false",
        "5, true, 4, false",
        "5, true, 5, true"
    })
    void suspendsProbesTemporarilyAboveAFailureRate(
            int failurePeriod, boolean isNetworkSlow, int windowCount, boolean expected) {
        ProbeBackoff backoff = new ProbeBackoff(0);

        long nowNanos = 0;
        for (int index = 0; index < windowCount * ProbeBackoff.WINDOW_SIZE; index++) {
            nowNanos += 50_000;
            backoff.recordResult(index % failurePeriod != 0, isNetworkSlow, nowNanos);
        }

        assertThat(backoff.isSuspended(nowNanos + ProbeBackoff.MIN_SUSPENSION_NANOS - 1))
                .isEqualTo(expected);
        assertThat(backoff.isSuspended(nowNanos + ProbeBackoff.MIN_SUSPENSION_NANOS))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"25, 1", "100, 16"})
    void onlyASampleIsProbedUntilFewResultsFail(int failurePeriod, long expectedRoundCount) {
        ProbeBackoff backoff = new ProbeBackoff(0);
        for (int index = 0; index < ProbeBackoff.WINDOW_SIZE; index++) {
            backoff.recordResult(/* confirmed= */ false, /* isNetworkSlow= */ false, 0);
        }
        assertThat(countAdmittedRounds(backoff, 0)).isZero();
        long nowNanos = ProbeBackoff.MIN_SUSPENSION_NANOS;
        assertThat(countAdmittedRounds(backoff, nowNanos)).isOne();

        for (int index = 0; index < ProbeBackoff.WINDOW_SIZE; index++) {
            backoff.recordResult(index % failurePeriod != 0, /* isNetworkSlow= */ false, nowNanos);
        }

        assertThat(countAdmittedRounds(backoff, nowNanos)).isEqualTo(expectedRoundCount);
    }

    private static long countAdmittedRounds(ProbeBackoff backoff, long nowNanos) {
        return IntStream.range(0, ProbeBackoff.SAMPLE_PERIOD)
                .filter(_ -> backoff.admitsRound(nowNanos))
                .count();
    }

    @Test
    void theSuspensionDoublesUpToALimitWhileTheFailuresLast() {
        ProbeBackoff backoff = new ProbeBackoff(0);
        long nowNanos = 0;

        for (int window = 0; window < 10; window++) {
            for (int index = 0; index < ProbeBackoff.WINDOW_SIZE; index++) {
                backoff.recordResult(/* confirmed= */ false, /* isNetworkSlow= */ false, nowNanos);
            }
            nowNanos += Math.min(ProbeBackoff.MIN_SUSPENSION_NANOS << window, ProbeBackoff.MAX_SUSPENSION_NANOS);

            assertThat(backoff.isSuspended(nowNanos - 1)).isTrue();
            assertThat(backoff.isSuspended(nowNanos)).isFalse();
        }
    }
}
