package io.relaymem.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PinningPolicyTest {
    private final PinningPolicy policy = new PinningPolicy(new SplittableRandom(1));

    @Test
    void pinsOnlyWhileTheThreadIsBusy() {
        assertThat(isPinnedAfter(10, 0.2, 0)).isFalse();
        assertThat(isPinnedAfter(1, 0.8, 0.05)).isTrue();
        assertThat(isPinnedAfter(10, 0.2, 0)).isTrue();
        assertThat(isPinnedAfter(1, 0.01, 0)).isFalse();
    }

    @Test
    void leavesASharedCpuButToleratesOneInterruption() {
        assertThat(isPinnedAfter(1, 0.8, 0)).isTrue();
        assertThat(isPinnedAfter(1, 0.5, 0.5)).isTrue();
        assertThat(isPinnedAfter(20, 0.5, 0.5)).isFalse();
    }

    private boolean isPinnedAfter(int intervalCount, double runFraction, double waitFraction) {
        for (int count = 0; count < intervalCount; count++) {
            policy.recordInterval(runFraction, waitFraction);
        }
        return policy.isPinned();
    }
}
