package io.relaymem.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.view.ClusterView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the policies of five nodes on a manual clock. */
class ResignationPolicyTest {
    private static final int NODE_COUNT = 5;

    private final List<ResignationPolicy> policies = IntStream.rangeClosed(1, NODE_COUNT)
            .mapToObj(ResignationPolicy::new)
            .toList();
    private long nowSeconds = -100;
    private int leaderId = 1;
    private boolean transfersSucceed = true;

    @Test
    void impairedLeaderResignsAtOnceAndOnlyOnce() {
        runFor(60, _ -> false);

        assertThat(runFor(600, nodeId -> nodeId == 1)).containsExactly(0L);
    }

    @Test
    void faultThatFollowsTheLeadershipDoublesTheHoldoffOnAllNodes() {
        runFor(60, _ -> false);

        assertThat(runFor(2_000, _ -> true)).containsExactly(0L, 5L, 15L, 35L, 75L, 155L, 315L, 635L, 1_235L, 1_835L);
    }

    @Test
    void failedTransfersDoubleTheHoldoffToo() {
        runFor(60, _ -> false);
        transfersSucceed = false;

        assertThat(runFor(100, _ -> true)).containsExactly(0L, 5L, 15L, 35L, 75L);
    }

    @Test
    void shortReliefDoesNotEndALongHoldoff() {
        runFor(160, _ -> true);
        runFor(30, _ -> false);

        assertThat(runFor(100, _ -> true)).isEmpty();
    }

    @Test
    void healthyLeaderEndsTheHoldoff() {
        runFor(160, _ -> true);
        runFor(400, _ -> false);

        assertThat(runFor(20, _ -> true)).containsExactly(0L, 5L, 15L);
    }

    @Test
    void newLeaderDoesNotResignBeforeTheMinimumTenure() {
        assertThat(runFor(3, _ -> true))
                .containsExactly(TimeUnit.NANOSECONDS.toSeconds(ResignationPolicy.MIN_TENURE_NANOS));
    }

    /** Returns the seconds of this period at which a leader resigned. */
    private List<Long> runFor(long durationSeconds, IntPredicate isImpaired) {
        List<Long> resignationSeconds = new ArrayList<>();
        for (long second = 0; second < durationSeconds; second++, nowSeconds++) {
            observeLeader(leaderId, isImpaired);
            if (isImpaired.test(leaderId)
                    && policies.get(leaderId - 1).tryResign(TimeUnit.SECONDS.toNanos(nowSeconds))) {
                resignationSeconds.add(second);
                observeLeader(ClusterView.NO_NODE, _ -> false);
                leaderId = transfersSucceed ? leaderId % NODE_COUNT + 1 : leaderId;
                observeLeader(leaderId, isImpaired);
            }
        }
        return resignationSeconds;
    }

    private void observeLeader(int nodeId, IntPredicate isImpaired) {
        policies.forEach(policy -> policy.observeLeader(nodeId, isImpaired, TimeUnit.SECONDS.toNanos(nowSeconds)));
    }
}
