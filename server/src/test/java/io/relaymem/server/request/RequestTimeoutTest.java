package io.relaymem.server.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Tests how the duration of a loop's iterations changes the timeout of new requests. */
class RequestTimeoutTest {
    private final RequestTimeout timeout = new RequestTimeout();

    @Test
    void ignoresTheTimeBetweenIterations() {
        recordIteration(0, 0);
        recordIteration(1_000, 1_001);
        assertThat(getTimeoutMs()).isEqualTo(1_646);
    }

    @Test
    void shrinksForTwoSecondsAfterASlowIteration() {
        recordIteration(0, 100);
        recordIteration(2_000, 2_000);
        assertThat(getTimeoutMs()).isEqualTo(1_250);
        recordIteration(2_101, 2_101);
        assertThat(getTimeoutMs()).isEqualTo(1_650);
    }

    @Test
    void shrinksToTheMinimumWithinASlowIteration() {
        timeout.recordActivity(0);
        timeout.recordActivity(MILLISECONDS.toNanos(8_000));
        assertThat(getTimeoutMs()).isEqualTo(900);
    }

    private void recordIteration(long startMs, long endMs) {
        timeout.recordActivity(MILLISECONDS.toNanos(startMs));
        timeout.recordActivity(MILLISECONDS.toNanos(endMs));
        timeout.endIteration();
    }

    private long getTimeoutMs() {
        return NANOSECONDS.toMillis(timeout.getTimeoutNanos());
    }
}
