package io.relaymem.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A cluster is busy from 3,000 writes per second. */
final class WriteRateSamplerTest {
    private final WriteRateSampler sampler = new WriteRateSampler(Duration.ofMillis(250));

    private boolean isBusyAt(long timeMs, long index) {
        return sampler.isBusy(() -> index, Duration.ofMillis(timeMs).toNanos());
    }

    @Test
    void judgesOnlyTheLastCompleteInterval() {
        assertThat(isBusyAt(0, 1_000_000)).isTrue();
        assertThat(isBusyAt(1_000, 1_003_000)).isTrue();
        assertThat(isBusyAt(1_100, 1_003_000)).isTrue();
        assertThat(isBusyAt(2_000, 1_005_900)).isFalse();
    }
}
