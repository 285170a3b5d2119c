package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NodeHealthTest {
    private static final long BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final NodeHealth health = new NodeHealth(0);
    private long nowNanos;

    @Test
    void consecutiveOverloadsOutlastTheBackoffAndExpireAfterOneSecond() {
        refuseRecalls(7);
        assertThat(health.getOverloadPenalty(nowNanos)).isZero();

        refuseRecalls(1);
        assertThat(health.getRecentRefusalCount()).isZero();
        assertThat(health.getOverloadPenalty(nowNanos)).isPositive();

        nowNanos += TimeUnit.SECONDS.toNanos(1);
        assertThat(health.getOverloadPenalty(nowNanos)).isZero();

        refuseRecalls(1);
        assertThat(health.getOverloadPenalty(nowNanos)).isPositive();
    }

    @Test
    void servedRecallResetsTheOverloadCount() {
        refuseRecalls(8);
        health.recordServedRecall();
        refuseRecalls(7);

        assertThat(health.getOverloadPenalty(nowNanos)).isZero();
    }

    private void refuseRecalls(int recallCount) {
        for (int index = 0; index < recallCount; index++) {
            health.recordRefusal();
            health.recordOverloadedRecall(nowNanos);
            nowNanos += BACKOFF_NANOS;
            health.decayRefusals(nowNanos);
        }
    }
}
