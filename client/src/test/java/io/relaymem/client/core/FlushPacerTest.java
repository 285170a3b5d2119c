package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushPacerTest {
    private final FlushPacer pacer = new FlushPacer(0);
    private long nowNanos;

    private void sendRequests(int requestsPerSecond, int pendingCount) {
        for (int i = 0; i < requestsPerSecond / 10; i++) {
            nowNanos += 1_000_000_000 / requestsPerSecond;
            pacer.recordRequest(pendingCount, nowNanos);
            pacer.recordFlush(nowNanos);
        }
    }

    @ParameterizedTest
    @CsvSource({"100000, 200, 100, true", "10000, 200, 100, false", "100000, 200, 190, false", "100000, 16, 4, false"})
    void defersOnlyAtAHighRateWhileMoreRequestsCanCome(
            int requestsPerSecond, int peakCount, int pendingCount, boolean expected) {
        sendRequests(requestsPerSecond, peakCount);

        pacer.recordRequest(pendingCount, nowNanos);

        assertThat(pacer.defersFlush(pendingCount, nowNanos + 100_000)).isEqualTo(expected);
    }

    @Test
    void theWaitAndTheBatchAreBounded() {
        sendRequests(100_000, 1_000);
        pacer.recordRequest(1, nowNanos);
        assertThat(pacer.defersFlush(1, nowNanos)).isTrue();
        assertThat(pacer.defersFlush(1, nowNanos + 1_000_000)).isFalse();

        for (int pendingCount = 2; pendingCount <= 256; pendingCount++) {
            pacer.recordRequest(pendingCount, nowNanos);
        }

        assertThat(pacer.defersFlush(256, nowNanos)).isFalse();
    }
}
