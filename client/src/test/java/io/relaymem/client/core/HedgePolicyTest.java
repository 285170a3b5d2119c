package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HedgePolicyTest {
    @Test
    void aClientWithALowRateStopsHedgingSoonAfterAllLatenciesHaveRisen() {
        HedgePolicy policy = new HedgePolicy();
        long gapNanos = 50_000_000;
        long nowNanos = 0;
        for (int sample = 0; sample < 20_000; sample++) {
            nowNanos += gapNanos;
            policy.recordLatency(5_000_000, nowNanos);
        }

        int hedgeCount = 0;
        for (int sample = 0; sample < 60; sample++) {
            nowNanos += gapNanos;
            policy.recordLatency(1_000_000_000, nowNanos);
            hedgeCount += policy.tryAcquireToken() ? 1 : 0;
        }

        assertThat(hedgeCount).isBetween(8, 20);
        assertThat(policy.getDelayNanos()).isGreaterThan(1_000_000_000);
    }

    @Test
    void aRoundTripThatWasMeasuredDuringADelayDoesNotPostponeHedges() {
        HedgePolicy policy = new HedgePolicy();
        policy.setRoundTrip(35_000_000);
        assertThat(policy.getDelayNanos()).isEqualTo(105_000_000);

        for (int i = 0; i < 2_000; i++) {
            policy.recordLatency(2_000_000, 0);
            policy.setRoundTrip(35_000_000);
        }

        assertThat(policy.getDelayNanos()).isBetween(5_900_000L, 6_100_000L);
    }
}
