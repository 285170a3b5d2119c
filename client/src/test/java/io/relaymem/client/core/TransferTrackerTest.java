package io.relaymem.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TransferTrackerTest {
    private final TransferTracker tracker = new TransferTracker(0);

    @Test
    void laterUploadsDoNotHideAnUnansweredOne() {
        for (int sequence = 0; sequence < 10; sequence++) {
            tracker.recordUpload(
                    sequence + 1, 65_536, /* hasLargeCommand= */ true, MILLISECONDS.toNanos(100L * sequence));
        }

        assertThat(tracker.isActive(0, MILLISECONDS.toNanos(901))).isFalse();
    }

    @Test
    void bufferedUploadGetsItsTimeAfterItsPredecessorIsAnswered() {
        tracker.recordUpload(1, 500_000, /* hasLargeCommand= */ true, 0);
        tracker.recordUpload(2, 500_000, /* hasLargeCommand= */ true, 0);

        assertThat(tracker.isActive(1, MILLISECONDS.toNanos(900))).isTrue();
        assertThat(tracker.isActive(1, MILLISECONDS.toNanos(1_800))).isTrue();
        assertThat(tracker.isActive(1, MILLISECONDS.toNanos(2_000))).isFalse();
    }

    @Test
    void onlyAnUploadWithALargeCommandExplainsMissingReplies() {
        tracker.recordUpload(100, 500_000, /* hasLargeCommand= */ false, 0);
        tracker.recordUpload(101, 500_000, /* hasLargeCommand= */ true, 0);

        assertThat(tracker.isActive(0, MILLISECONDS.toNanos(100))).isTrue();
        assertThat(tracker.isDelayingReplies(0, MILLISECONDS.toNanos(100))).isFalse();
        assertThat(tracker.isDelayingReplies(100, MILLISECONDS.toNanos(900))).isTrue();
        assertThat(tracker.isDelayingReplies(100, MILLISECONDS.toNanos(2_000))).isFalse();
    }

    @Test
    void partialReplyExplainsMissingReplies() {
        tracker.recordDownload(100_000, 0);

        assertThat(tracker.isDelayingReplies(0, MILLISECONDS.toNanos(100))).isTrue();
        assertThat(tracker.isDelayingReplies(0, MILLISECONDS.toNanos(300))).isFalse();
    }
}
