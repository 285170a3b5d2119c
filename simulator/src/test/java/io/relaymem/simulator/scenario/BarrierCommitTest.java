package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.WriteAttempt;
import org.junit.jupiter.api.Test;

/** What a node may conclude from the replies to a read barrier, without the leader. */
class BarrierCommitTest extends Scenario {
    @Test
    void followerLearnsACommitWhileTheLeaderIsPaused() {
        script.enterRaftPhase(A);
        script.submitWrite(A);
        long index = getState(E).getEnd().index() + 1;
        script.runUntil(
                "three followers hold the write",
                () -> getState(C).getEnd().index() == index
                        && getState(D).getEnd().index() == index
                        && getState(E).getEnd().index() == index);
        script.runOnly(C, D, E);
        exchangeMessages();
        assertThat(getState(E).getLayer(RAFT).getCommitIndex()).isLessThan(index);

        assertThat(recallBriefly(E).isServed()).isTrue();
        assertThat(getState(E).getLayer(RAFT).getAppliedIndex()).isEqualTo(index);
    }

    @Test
    void barrierIgnoresOnlyAMinority() {
        script.enterRaftPhase(A);
        script.runOnly(A, B, C).commitWrite(A);
        script.runOnly(B, C, D, E);

        assertThat(recallBriefly(E).isFinished()).isFalse();
    }

    @Test
    void minorityDoesNotCommit() {
        script.enterRaftPhase(A);
        WriteAttempt write = appendOnAAndB();
        script.runOnly(C, D, E).electLeader(C, RAFT);
        script.commitWrite(C);
        holdMessages(selectAppends(RAFT).to(B));
        script.runOnly(B, C, D);

        assertThat(recallBriefly(B).isFinished()).isFalse();
        assertThat(write.isCommitted()).isFalse();
    }

    @Test
    void divergentEntryIsNotCommitted() {
        script.enterRaftPhase(A);
        WriteAttempt write = appendOnAAndB();
        script.runOnly(C, D, E).electLeader(C, RAFT);
        script.replicateLogs();
        assertThat(getState(C).getEnd().index()).isEqualTo(getState(B).getEnd().index());
        holdMessages(selectAppends(RAFT).to(B));
        script.runOnly(B, C, D, E);

        recallBriefly(B);

        assertThat(write.isCommitted()).isFalse();
    }

    private WriteAttempt appendOnAAndB() {
        WriteAttempt write = script.runOnly(A, B).submitWrite(A);
        exchangeMessages();
        return write;
    }

    private RecallAttempt recallBriefly(int nodeId) {
        RecallAttempt recall = script.submitRecall(nodeId);
        exchangeMessages();
        return recall;
    }
}
