package io.relaymem.server.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Tests how the duration of a loop's iterations changes the timeout of new requests. */
class RequestTimeoutTest {
    private final RequestTimeout timeout = new RequestTimeout(0);

    @Test
    void ignoresTheTimeForWhichTheLoopMayBlock() {
        recordIteration(0, 0);
        recordIteration(1_000, 1_001);
        assertThat(getTimeoutMs()).isEqualTo(1_396);
    }

    @Test
    void shrinksForTwoSecondsAfterASlowIteration() {
        recordIteration(0, 100);
        recordIteration(2_000, 2_000);
        assertThat(getTimeoutMs()).isEqualTo(1_000);
        recordIteration(2_101, 2_101);
        assertThat(getTimeoutMs()).isEqualTo(1_400);
    }

    @Test
    void shrinksToTheMinimumWithinASlowIteration() {
        timeout.recordActivity(0);
        timeout.recordActivity(MILLISECONDS.toNanos(200));
        assertThat(getTimeoutMs()).isEqualTo(900);
    }

    @Test
    void countsALateWakeupAsPartOfTheIteration() {
        timeout.endIteration(0, MILLISECONDS.toNanos(20));
        recordIteration(110, 120);

        assertThat(getTimeoutMs()).isEqualTo(1_000);
    }

    @Test
    void shrinksFurtherForThreeIterationsAfterAStall() {
        recordIteration(0, 300);
        for (int timeMs = 301; timeMs <= 303; timeMs++) {
            assertThat(getTimeoutMs()).isEqualTo(600);
            recordIteration(timeMs, timeMs);
        }

        assertThat(getTimeoutMs()).isEqualTo(900);
    }

    private void recordIteration(long startMs, long endMs) {
        timeout.recordActivity(MILLISECONDS.toNanos(startMs));
        timeout.recordActivity(MILLISECONDS.toNanos(endMs));
        timeout.endIteration(MILLISECONDS.toNanos(endMs), Long.MAX_VALUE);
    }

    private long getTimeoutMs() {
        return NANOSECONDS.toMillis(timeout.getTimeoutNanos());
    }
}
