package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RequestRateTest {
    private final RequestRate rate = new RequestRate();
    private long nowNanos;

    private boolean isHighAfterOneSecondAt(int requestsPerSecond) {
        for (int i = 0; i < requestsPerSecond; i++) {
            nowNanos += TimeUnit.SECONDS.toNanos(1) / requestsPerSecond;
            rate.recordRequest(nowNanos);
        }
        return rate.isHigh();
    }

    @Test
    void ratesBetweenTheThresholdsKeepTheirClass() {
        assertThat(isHighAfterOneSecondAt(600)).isFalse();
        assertThat(isHighAfterOneSecondAt(1_500)).isTrue();
        assertThat(isHighAfterOneSecondAt(600)).isTrue();
        assertThat(isHighAfterOneSecondAt(100)).isFalse();
        assertThat(rate.isVeryHigh(nowNanos)).isFalse();
        assertThat(isHighAfterOneSecondAt(100_000)).isTrue();
        assertThat(rate.isVeryHigh(nowNanos)).isTrue();
        assertThat(rate.isVeryHigh(nowNanos + TimeUnit.SECONDS.toNanos(6))).isFalse();
        assertThat(isHighAfterOneSecondAt(1)).isFalse();
    }
}
