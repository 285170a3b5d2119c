package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    private final ConcurrencyLimit limit = new ConcurrencyLimit(0);

    @Test
    void halvesOncePerRoundTripAndGrowsWithReplies() {
        assertThat(refillAttempts()).isEqualTo(1_000);

        limit.recordOverload(0);
        assertThat(refillAttempts()).isBetween(500, 510);
        limit.recordOverload(1);
        assertThat(refillAttempts()).isBetween(500, 510);
        limit.recordOverload(100_000_000);
        assertThat(refillAttempts()).isBetween(250, 260);

        for (int round = 0; round < 400; round++) {
            refillAttempts();
        }
        assertThat(limit.getInFlightCount()).isEqualTo(1_000);
    }

    private int refillAttempts() {
        while (limit.getInFlightCount() > 0) {
            limit.removeAttempt();
        }
        while (limit.hasCapacity() && limit.getInFlightCount() < 1_000) {
            limit.addAttempt();
        }
        return limit.getInFlightCount();
    }
}
