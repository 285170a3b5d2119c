package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Only a node that answers fewer recalls than the mean has a weight above 1. */
class RecallThroughputTest {
    private final RecallThroughput fast = new RecallThroughput();
    private final RecallThroughput slow = new RecallThroughput();

    private void recordIntervals(int fastCount, int slowCount) {
        for (int interval = 0; interval < 200; interval++) {
            recordRecalls(fast, fastCount);
            recordRecalls(slow, slowCount);
            RecallThroughput.updateWeights(List.of(fast, slow));
        }
    }

    private static void recordRecalls(RecallThroughput node, int count) {
        for (int i = 0; i < count; i++) {
            node.recordRecall();
        }
    }

    @Test
    void halfTheMeanThroughputDoublesTheCount() {
        recordIntervals(300, 100);

        assertThat(fast.weightCount(100)).isEqualTo(100);
        assertThat(slow.weightCount(100)).isBetween(195, 200);
    }

    @Test
    void weightIsBoundedAndEndsWithTheLoad() {
        recordIntervals(300, 0);
        assertThat(slow.weightCount(100)).isEqualTo(800);

        recordIntervals(0, 0);
        assertThat(slow.weightCount(100)).isEqualTo(100);
    }
}
