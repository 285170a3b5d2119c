package io.relaymem.client.core;

import static io.relaymem.client.core.ProbeBackoff.MAX_SUSPENSION_NANOS;
import static io.relaymem.client.core.ProbeBackoff.MIN_FAILURE_NANOS;
import static io.relaymem.client.core.ProbeBackoff.MIN_SUSPENSION_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProbeBackoffTest {
    private final ProbeBackoff backoff = new ProbeBackoff(0);

    /** One result in {@code failurePeriod} fails. */
    private void recordWindow(int failurePeriod, long nowNanos) {
        for (int index = 0; index < ProbeBackoff.WINDOW_SIZE; index++) {
            backoff.recordResult(index % failurePeriod != 0, nowNanos);
        }
    }

    @ParameterizedTest
    @CsvSource({"7, 0, false", "6, 0, true", "1, -1, false"})
    void suspendsProbesTemporarilyAfterLastingFailures(int failurePeriod, long extraNanos, boolean expected) {
        long nowNanos = MIN_FAILURE_NANOS + extraNanos;

        recordWindow(failurePeriod, 0);
        recordWindow(failurePeriod, nowNanos / 2);
        recordWindow(failurePeriod, nowNanos);

        assertThat(backoff.isSuspended(nowNanos + MIN_SUSPENSION_NANOS - 1)).isEqualTo(expected);
        assertThat(backoff.isSuspended(nowNanos + MIN_SUSPENSION_NANOS)).isFalse();
    }

    @Test
    void separateBurstsOfFailuresSuspendNothing() {
        for (long nowNanos = 0; nowNanos < 10 * MIN_FAILURE_NANOS; nowNanos += MIN_FAILURE_NANOS) {
            recordWindow(1, nowNanos);
            recordWindow(100, nowNanos);

            assertThat(backoff.isSuspended(nowNanos)).isFalse();
        }
    }

    @Test
    void aNewLeaderEndsTheSuspension() {
        recordWindow(1, 0);
        recordWindow(1, MIN_FAILURE_NANOS);
        assertThat(backoff.isSuspended(MIN_FAILURE_NANOS)).isTrue();

        backoff.recordNewLeader(MIN_FAILURE_NANOS);
        recordWindow(1, MIN_FAILURE_NANOS);

        assertThat(backoff.isSuspended(MIN_FAILURE_NANOS)).isFalse();
    }

    @Test
    void theSuspensionDoublesUpToALimitWhileTheFailuresLast() {
        long nowNanos = 0;

        for (int suspension = 0; suspension < 10; suspension++) {
            recordWindow(1, nowNanos);
            nowNanos += MIN_FAILURE_NANOS;
            recordWindow(1, nowNanos);
            nowNanos += Math.min(MIN_SUSPENSION_NANOS << suspension, MAX_SUSPENSION_NANOS);

            assertThat(backoff.isSuspended(nowNanos - 1)).isTrue();
            assertThat(backoff.isSuspended(nowNanos)).isFalse();
        }
    }
}
