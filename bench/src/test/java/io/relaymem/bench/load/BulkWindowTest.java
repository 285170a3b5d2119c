package io.relaymem.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BulkWindowTest {
    private static final long SECOND = 1_000_000_000;

    private final BulkWindow window = new BulkWindow(0);

    private void recordSuccesses(long sentNanos, long nowNanos) {
        for (int count = 0; count < 10_000; count++) {
            window.recordSuccess(sentNanos, nowNanos);
        }
    }

    @Test
    void slowRepliesHalveTheSizeOnceForEachRoundTrip() {
        recordSuccesses(0, 1);
        assertThat(window.getSize()).isEqualTo(BulkWindow.MAX_SIZE);

        recordSuccesses(0, SECOND);
        assertThat(window.getSize()).isEqualTo(BulkWindow.MAX_SIZE / 2);

        for (int second = 1; second < 20; second++) {
            recordSuccesses(second * SECOND, (second + 1) * SECOND);
        }
        assertThat(window.getSize()).isEqualTo(BulkWindow.MIN_SIZE);
    }

    @Test
    void aLoadStallsThirtySecondsAfterItsLastSuccess() {
        window.recordSuccess(0, 20 * SECOND);
        window.decreaseSize(20 * SECOND, 30 * SECOND);

        assertThat(window.isStalled(49 * SECOND)).isFalse();
        assertThat(window.isStalled(50 * SECOND)).isTrue();
    }
}
