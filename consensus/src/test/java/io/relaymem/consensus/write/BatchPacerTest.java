package io.relaymem.consensus.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BatchPacerTest {
    private static final long ROUND_TRIP_NANOS = 10_000;
    private static final long SERVICE_NANOS = 700;

    private final BatchPacer pacer = new BatchPacer();

    @BeforeEach
    void commitOneBatchAndAppendAnother() {
        pacer.onBatchAppended(1, 0);
        pacer.observeCommit(1, ROUND_TRIP_NANOS, ROUND_TRIP_NANOS + SERVICE_NANOS);
        pacer.onBatchAppended(5, 20_000);
    }

    @Test
    void batchWaitsForTheServiceTimeButNotForTheNetwork() {
        assertThat(pacer.getDelayNanos(20_100)).isEqualTo(SERVICE_NANOS - 100);
        assertThat(pacer.getDelayNanos(20_000 + SERVICE_NANOS)).isZero();
    }

    @Test
    void commitOfTheWholeBatchEndsTheWait() {
        pacer.observeCommit(4, 0, 20_100);
        assertThat(pacer.getDelayNanos(20_100)).isPositive();

        pacer.observeCommit(5, 0, 20_200);
        assertThat(pacer.getDelayNanos(20_200)).isZero();
    }

    @Test
    void busyNodePausesInProportionToTheLastBatchUnlessTheNextIsFull() {
        pacer.recordBatchSize(10);
        pacer.observeCommit(5, 0, 20_000);
        assertThat(pacer.getDelayNanos(1, false, 20_000)).isZero();
        assertThat(pacer.getDelayNanos(511, true, 20_000)).isEqualTo(400_000);
        assertThat(pacer.getDelayNanos(512, true, 20_000)).isZero();
        pacer.recordBatchSize(1_000);
        assertThat(pacer.getDelayNanos(1, true, 20_000)).isEqualTo(2_500_000);
    }

    @Test
    void overlappingBatchDoesNotRestartTheMeasurement() {
        pacer.onBatchAppended(6, 25_000);
        pacer.observeCommit(5, ROUND_TRIP_NANOS, 33_000);
        pacer.onBatchAppended(7, 33_000);

        assertThat(pacer.getDelayNanos(33_000)).isEqualTo(3_000);
    }
}
