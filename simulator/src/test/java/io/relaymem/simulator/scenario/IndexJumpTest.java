package io.relaymem.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.numbering.IndexJump;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Jumps of the client index and epoch in a running history. */
class IndexJumpTest extends Scenario {
    private static final IndexJump JUMP = new IndexJump(IndexJump.LIMIT - 1_000_000, IndexJump.LIMIT - 1_000_000);

    @ParameterizedTest
    @EnumSource(Layer.class)
    void writesAroundAJumpCommitOnceAndSkippedIndexesAreServed(Layer layer) {
        if (layer == Layer.LEGACY) {
            script.enterLegacyPhase(A);
        } else {
            script.enterRaftPhase(A);
        }
        ClusterView.FenceView fence = getNode(B).getView().fence();
        getNode(A).callReplica(replica -> replica.proposeIndexJump(JUMP));
        long jumpIndex = getState(A).getLog(layer).getLastIndex() + 1;
        Interceptor laterEntries = holdMessages(MessageFilter.ofType(
                Message.AppendReply.class, reply -> reply.layer() == layer && reply.index() > jumpIndex));
        script.runUntil("the jump is durable", () -> getState(B).getDurableEnd().index() == jumpIndex);
        WriteAttempt direct = script.submitWrite(A);
        WriteAttempt forwarded = script.getCluster().submitWrite(B, script.createWrite(Script.NAMESPACE), true);
        exchangeMessages();
        laterEntries.releasePackets();
        script.replicateLogs();

        for (WriteAttempt write : List.of(direct, forwarded)) {
            assertThat(write.isAcknowledged()).isTrue();
            assertThat(write.getCommittedEntries())
                    .singleElement()
                    .matches(entry -> entry.index() > JUMP.minIndex() && entry.epoch() == JUMP.minEpoch());
        }
        assertThat(getNode(B).getView().fence()).isEqualTo(fence);
        assertThat(script.waitForAnswer(script.getCluster()
                                .submitRecall(C, Requests.createList(Script.NAMESPACE, JUMP.minIndex() - 1)))
                        .isServed())
                .isTrue();
    }

    @Test
    void followerJustBehindAJumpKeepsServingAndReportsItsLagInEntries() {
        script.enterRaftPhase(A);
        holdMessages(selectAppends(Layer.RAFT).to(E));
        getNode(A).callReplica(replica -> replica.proposeIndexJump(JUMP));
        script.runUntil(
                "node E hears of the jump",
                () -> getNode(E).getReplica().getProgress().lagEntries() > 0);
        exchangeMessages();

        assertThat(getNode(E).getReplica().getProgress().lagEntries()).isEqualTo(1);
        assertThat(getNode(E).getView().servesRecalls()).isTrue();
    }
}
