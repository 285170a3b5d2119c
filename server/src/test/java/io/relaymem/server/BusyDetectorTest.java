package io.relaymem.server;

import static io.relaymem.server.BusyDetector.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BusyDetectorTest {
    private long requestCount;
    private long probedRecallCount;
    private long nowNanos = -3 * WINDOW_NANOS;
    private final BusyDetector detector = new BusyDetector(() -> requestCount, () -> probedRecallCount, nowNanos);

    private boolean serveWindow(int requestsPerSecond) {
        requestCount += requestsPerSecond * WINDOW_NANOS / 1_000_000_000;
        nowNanos += WINDOW_NANOS;
        return detector.isBusy(nowNanos);
    }

    @Test
    void rateBetweenTheThresholdsKeepsTheDecision() {
        assertThat(Stream.of(80_000, 100_000, 80_000, 60_000, 80_000).map(this::serveWindow))
                .containsExactly(false, true, true, false, false);
    }

    @Test
    void probedRecallCountsThreeTimes() {
        assertThat(serveWindow(32_000)).isFalse();

        probedRecallCount = requestCount;

        assertThat(serveWindow(32_000)).isTrue();
    }

    @Test
    void burstCountsOnlyWhenItsWindowEnds() {
        requestCount = 10_000;

        assertThat(detector.isBusy(nowNanos + WINDOW_NANOS / 100)).isFalse();
        assertThat(detector.isBusy(nowNanos + WINDOW_NANOS)).isFalse();
    }

    @Test
    void firstRequestAfterAnIdlePeriodFindsTheNodeIdle() {
        assertThat(serveWindow(200_000)).isTrue();
        requestCount += 50_000;

        assertThat(detector.isBusy(nowNanos + 4 * WINDOW_NANOS)).isFalse();
    }
}
