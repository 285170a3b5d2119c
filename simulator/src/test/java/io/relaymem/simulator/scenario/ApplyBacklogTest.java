package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import org.junit.jupiter.api.Test;

/** A node can know that more entries are committed than it applies in one poll. */
class ApplyBacklogTest extends Scenario {
    @Test
    void recallWaitsUntilCommittedWritesAreApplied() {
        script.enterRaftPhase(A);
        script.runOnly(A, B, E);
        Interceptor replies = holdMessages(MessageFilter.ofType(Message.AppendReply.class));
        for (int count = 0; count < 4 * getState(E).getContext().getLimits().applyBatchCount(); count++) {
            script.submitWrite(A);
        }
        exchangeMessages();
        script.runUntil(
                "B and E have synced all writes",
                () -> getState(B).getDurableEnd().equals(getState(A).getEnd())
                        && getState(E).getDurableEnd().equals(getState(A).getEnd()));
        holdMessages(selectAppends(RAFT).to(E));
        replies.releasePackets();
        exchangeMessages();

        // The leader's reply to this recall's barrier commits all writes at once.
        Interceptor leaderReply =
                holdMessages(MessageFilter.ofType(Message.BarrierReply.class).from(A));
        RecallAttempt recall = script.submitRecall(E);
        exchangeMessages();
        leaderReply.releasePackets();

        assertThat(script.waitForAnswer(recall).isServed()).isTrue();
        assertThat(getState(E).getLayer(RAFT).getAppliedIndex())
                .isEqualTo(getState(A).getEnd().index());
    }
}
