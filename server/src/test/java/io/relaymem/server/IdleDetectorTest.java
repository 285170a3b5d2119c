package io.relaymem.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.server.loop.WakeupGrid;
import java.time.Instant;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 follows the lease holder 2 and the Raft leader 3, and is idle at the start of each test. */
class IdleDetectorTest {
    private final IdleDetector detector = new IdleDetector();
    private ClusterView view = createView(2, 2);
    private long nowNanos;

    @BeforeEach
    void becomeIdle() {
        assertThat(advanceClock(0, 2, 3)).isFalse();
        assertThat(advanceClock(IdleDetector.IDLE_DELAY_NANOS, 2, 3)).isTrue();
    }

    @Test
    void aRequestKeepsTimersExactUntilItsDeadline() {
        detector.recordRequest();

        assertThat(advanceClock(0, 2, 3)).isFalse();
        assertThat(advanceClock(IdleDetector.IDLE_DELAY_NANOS - 1, 2, 3)).isFalse();
        assertThat(advanceClock(1, 2, 3)).isTrue();
    }

    @Test
    void oneMissedHeartbeatOfEitherLayerMakesTimersExact() {
        assertThat(advanceClock(IdleDetector.WAKEUP_INTERVAL_NANOS, 2)).isTrue();
        assertThat(advanceClock(IdleDetector.WAKEUP_INTERVAL_NANOS, 2)).isFalse();
        assertThat(advanceClock(IdleDetector.WAKEUP_INTERVAL_NANOS, 3)).isTrue();
        assertThat(advanceClock(IdleDetector.WAKEUP_INTERVAL_NANOS, 3)).isFalse();
    }

    @Test
    void aNodeWithoutALeaderIsNeverIdle() {
        view = createView(4, ClusterView.NO_NODE);

        assertThat(advanceClock(0, 2, 3)).isFalse();
        assertThat(advanceClock(IdleDetector.IDLE_DELAY_NANOS, 2, 3)).isFalse();
    }

    @Test
    void aShortWaitIsNotPostponed() {
        assertThat(detector.canPostponeTimers(1, view, IdleDetector.MIN_POSTPONED_WAIT_NANOS - 1, nowNanos))
                .isFalse();
    }

    @Test
    void aTimerThatFiresEarlySkipsToTheNextMultiple() {
        assertThat(WakeupGrid.computeDelayNanos(Instant.ofEpochMilli(1_230), IdleDetector.WAKEUP_INTERVAL_NANOS))
                .isEqualTo(70_000_000);
        assertThat(WakeupGrid.computeDelayNanos(Instant.ofEpochMilli(1_299), IdleDetector.WAKEUP_INTERVAL_NANOS))
                .isEqualTo(101_000_000);
    }

    /** Delivers a message from each of {@code senderIds}, and returns whether timers may be postponed. */
    private boolean advanceClock(long elapsedNanos, int... senderIds) {
        nowNanos += elapsedNanos;
        Arrays.stream(senderIds).forEach(detector::recordMessage);
        return detector.canPostponeTimers(1, view, IdleDetector.MIN_POSTPONED_WAIT_NANOS, nowNanos);
    }

    private static ClusterView createView(long version, int leaseHolderId) {
        ClusterView.Layers layers =
                new ClusterView.Layers(leaseHolderId, false, DiskStatus.CURRENT, 3, DiskStatus.CURRENT);
        return new ClusterView(version, Phase.SHADOW, 1, leaseHolderId, false, true, null, layers, 0, null, 1, 0);
    }
}
