package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.Phase;
import io.relaymem.simulator.network.Interceptor;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Recalls do not wait for a handoff, however long it takes. */
class HandoffRecallTest extends Scenario {
    @Test
    void everyNodeServesRecallsWhileNoLayerAcceptsWrites() {
        script.enterShadowPhase(A, B);
        commitWrites(A, 1);
        Interceptor seals = commitIntent(B);
        Interceptor fenceAppends = holdMessages(selectAppends(RAFT));
        seals.stopIntercepting();
        waitForFence(B);

        for (int nodeId : List.of(A, B, C, D, E)) {
            assertThat(script.waitForAnswer(script.submitRecall(nodeId)).isServed())
                    .as("recall on node %d", nodeId)
                    .isTrue();
            assertThat(getNode(nodeId).getView().phase()).isEqualTo(Phase.SEALING);
            assertThat(getNode(nodeId).getView().acceptsWrites()).isFalse();
        }
        fenceAppends.stopIntercepting();
    }
}
