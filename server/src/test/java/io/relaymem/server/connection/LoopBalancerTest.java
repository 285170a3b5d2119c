package io.relaymem.server.connection;

import static io.relaymem.server.connection.LoopBalancer.NO_LOOP;
import static io.relaymem.server.connection.LoopBalancer.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopBalancerTest {
    @Test
    void packsOnTheFirstLoopThatHasRoom() {
        assertThat(createBalancer(true, 0.1, 0.1, 0.1).findPackingTarget(2, 0)).isZero();
        assertThat(createBalancer(true, 0.25, 0.1, 0.1).findPackingTarget(2, 0)).isEqualTo(1);
        assertThat(createBalancer(true, 0.6, 0.4, 0.4).findPackingTarget(2, 0)).isEqualTo(NO_LOOP);
        assertThat(createBalancer(true, 0.1, 0, 0).findPackingTarget(0, 0)).isEqualTo(NO_LOOP);
    }

    @Test
    void treatsALoopWithoutARecentLoadAsIdle() {
        assertThat(createBalancer(true, 0.9, 0.1).findPackingTarget(1, 10 * WINDOW_NANOS))
                .isZero();
    }

    @Test
    void busyReplicaLoopGivesUpAllConnectionsAndTakesNone() {
        assertThat(createBalancer(true, 0.8, 0.9, 0.95).selectSpreadTarget(0, 0.1, 0))
                .isEqualTo(1);
        assertThat(createBalancer(true, 0, 0.9, 0.95).selectSpreadTarget(2, 0.1, 0))
                .isEqualTo(NO_LOOP);
    }

    @Test
    void spreadsUntilTheLoadsAreEven() {
        LoopBalancer balancer = createBalancer(false, 1, 0);

        assertThat(IntStream.range(0, 8).map(_ -> balancer.selectSpreadTarget(0, 0.125, 0)))
                .containsExactly(1, 1, 1, 1, NO_LOOP, NO_LOOP, NO_LOOP, NO_LOOP);
    }

    @Test
    void fillsALoopInUseBeforeAnIdleOne() {
        assertThat(createBalancer(true, 0.5, 0.9, 0.2, 0).selectSpreadTarget(1, 0.2, 0))
                .isEqualTo(2);
    }

    @Test
    void onlyASaturatedLoopMovesAConnectionForASmallGain() {
        assertThat(createBalancer(true, 0.5, 1, 0.7).selectSpreadTarget(1, 0.25, 0))
                .isEqualTo(2);
        assertThat(createBalancer(true, 0.5, 0.9, 0.6).selectSpreadTarget(1, 0.25, 0))
                .isEqualTo(NO_LOOP);
    }

    @Test
    void keepsAConnectionThatFillsItsLoopAlone() {
        assertThat(createBalancer(true, 0, 1, 0).selectSpreadTarget(1, 1, 0)).isEqualTo(NO_LOOP);
    }

    @Test
    void packsLoopsWithShortBurstsToAHigherLoad() {
        LoopBalancer balancer = createBalancer(true, 0.5, 0.45, 0.45, 0.45);
        balancer.recordBursts(2, true);
        balancer.recordBursts(3, true);

        assertThat(balancer.findPackingTarget(2, 0)).isEqualTo(NO_LOOP);
        assertThat(balancer.findPackingTarget(3, 0)).isEqualTo(2);
    }

    @Test
    void onlyAClientLoopWithShortBurstsHasRoomAtAHighLoad() {
        LoopBalancer balancer = createBalancer(true, 0.8, 0.8, 0.95, 0.8);
        IntStream.range(0, 3).forEach(loopIndex -> balancer.recordBursts(loopIndex, true));

        assertThat(IntStream.range(0, 4).mapToObj(balancer::isBusy)).containsExactly(true, false, true, true);
    }

    private static LoopBalancer createBalancer(boolean isReplicaLoopDedicated, double... loads) {
        LoopBalancer balancer = new LoopBalancer(loads.length, isReplicaLoopDedicated, 0);
        for (int loopIndex = 0; loopIndex < loads.length; loopIndex++) {
            balancer.recordLoad(loopIndex, loads[loopIndex], 0);
        }
        return balancer;
    }
}
