package io.relaymem.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PinningPolicyTest {
    private final PinningPolicy policy = new PinningPolicy();

    @Test
    void pinsOnlyWhileTheThreadIsBusy() {
        assertThat(recordIntervals(10, 0.2, 0).isPinned()).isFalse();
        assertThat(recordIntervals(1, 0.8, 0.05).isPinned()).isTrue();
        assertThat(recordIntervals(20, 0.2, 0).isPinned()).isTrue();
        assertThat(recordIntervals(10, 0.01, 0).isPinned()).isFalse();
    }

    @Test
    void leavesASharedCpuButToleratesAnInterruption() {
        assertThat(recordIntervals(1, 0.8, 0).isPinned()).isTrue();
        assertThat(recordIntervals(5, 1, 0.5).isPinned()).isTrue();
        assertThat(recordIntervals(5, 1, 0.5).isPinned()).isFalse();
    }

    @Test
    void sharesItsCpuWithItsOwnCompilerButNotWithAnOversubscribedMachine() {
        KernelThread.Load contended = new KernelThread.Load(2_000_000_000, 1, 0.5);
        policy.recordLoad(contended, false, true);
        policy.recordLoad(contended, false, true);
        assertThat(policy.isPinned()).isTrue();

        policy.recordLoad(contended, true, true);
        assertThat(policy.isPinned()).isFalse();
    }

    @Test
    void backlogNeedsUninterruptedDemand() {
        assertThat(recordIntervals(15, 1, 0).hasBacklog()).isFalse();
        assertThat(recordIntervals(15, 1, 0).hasBacklog()).isTrue();
        assertThat(recordIntervals(1, 0.1, 0).hasBacklog()).isFalse();
    }

    private PinningPolicy recordIntervals(int intervalCount, double demand, double waitFraction) {
        for (int count = 0; count < intervalCount; count++) {
            policy.recordLoad(new KernelThread.Load(100_000_000, demand, waitFraction), false, false);
        }
        return policy;
    }
}
