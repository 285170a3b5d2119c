package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HedgePolicyTest {
    @Test
    void aRoundTripThatWasMeasuredDuringADelayDoesNotPostponeHedges() {
        HedgePolicy policy = new HedgePolicy();
        policy.setRoundTrip(35_000_000);
        assertThat(policy.getDelayNanos()).isEqualTo(105_000_000);

        for (int i = 0; i < 2_000; i++) {
            policy.recordLatency(2_000_000);
            policy.setRoundTrip(35_000_000);
        }

        assertThat(policy.getDelayNanos()).isBetween(5_900_000L, 6_100_000L);
    }
}
