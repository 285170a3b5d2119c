package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import org.junit.jupiter.api.Test;

/** What a node may conclude from the replies to a read barrier. */
class BarrierCommitTest extends Scenario {
    @Test
    void followerDoesNotLearnACommitBeforeTheLeader() {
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

        RecallAttempt recall = recallBriefly(E);
        assertThat(getState(E).getLayer(RAFT).getCommitIndex()).isLessThan(index);

        script.allowElections();
        assertThat(script.waitForAnswer(recall).isServed()).isTrue();
    }

    @Test
    void followerLearnsACommitFromTheLeadersReply() {
        script.enterRaftPhase(A);
        holdCommitMessages();
        script.commitWrite(A);

        assertThat(recallBriefly(E).isServed()).isTrue();
    }

    @Test
    void recallDoesNotWaitForAWriteThatTheLeaderHasNotCommitted() {
        script.enterRaftPhase(A);
        holdMessages(MessageFilter.ofType(Message.AppendReply.class));
        WriteAttempt write = script.submitWrite(A);
        exchangeMessages();

        assertThat(recallBriefly(E).isServed()).isTrue();
        assertThat(recallBriefly(A).isServed()).isTrue();
        assertThat(write.isCommitted()).isFalse();
    }

    @Test
    void commitPositionOfADeposedLeaderIsNoBarrier() {
        script.enterRaftPhase(A);
        script.runOnly(C, D, E).electLeader(E, RAFT);
        script.commitWrite(E);

        assertThat(recallBesideTheOldLeaderA().isServed()).isFalse();
    }

    @Test
    void commitPositionOfAFencedLeaseHolderIsNoBarrier() {
        useSettings(LONG_LEASE);
        script.enterShadowPhase(A, E);
        script.runOnly(C, D, E).completeMigrationStep(E, MigrationStep.HANDOFF);
        script.commitWrite(E);

        assertThat(recallBesideTheOldLeaderA().isServed()).isFalse();
    }

    @Test
    void commitPositionOfANewLeaderIsNoBarrier() {
        script.enterRaftPhase(A);
        holdCommitMessages();
        script.runOnly(A, B, C).commitWrite(A);
        holdMessages(selectAppends(RAFT));
        script.runOnly(B, C, D, E).electLeader(B, RAFT);

        assertThat(recallBriefly(D).isServed()).isFalse();
    }

    @Test
    void repeatedRepliesOfOneNodeAreNoMajority() {
        script.enterRaftPhase(A);
        script.runOnly(A, B, C).commitWrite(A);
        Interceptor replies = holdMessages(MessageFilter.ofType(Message.BarrierReply.class));
        script.runOnly(D, E);
        RecallAttempt recall = recallBriefly(E);

        deliverHeldMessages(replies, E);
        deliverHeldMessages(replies, E);

        assertThat(recall.isServed()).isFalse();
    }

    @Test
    void repliesToAnEarlierProcessAreNotCounted() {
        script.enterRaftPhase(A);
        Interceptor replies = holdMessages(MessageFilter.ofType(Message.BarrierReply.class));
        recallBriefly(E);
        script.runOnly(A, B, C).commitWrite(A);
        script.runOnly(E);
        getNode(E).restartProcess(CrashKind.PROCESS);
        RecallAttempt recall = recallBriefly(E);

        deliverHeldMessages(replies, E);

        assertThat(recall.isServed()).isFalse();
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

    @Test
    void copyToASealedNodeDoesNotCompleteACommit() {
        script.enterShadowPhase(A, E);
        WriteAttempt write = appendOnAAndB();
        Position writePosition = getState(A).getEnd();
        appendFenceWithoutAAndB();
        holdMessages(selectAppends(RAFT).from(C).to(A, B));
        script.runOnly(A, B, C).electLeader(C, RAFT);
        waitForFence(C);
        script.runOnly(C, D)
                .runUntil("D receives the copy", () -> getState(D).getEnd().equals(writePosition));

        recallWithDurableEnd(writePosition, D, A, B);
        assertThat(write.isCommitted()).isFalse();

        // The first fence, which excludes the write, can still commit.
        script.runOnly(A, B, E);
        restartAndElect(E, RAFT);
        script.commitWrite(E);
        assertThat(write.isCommitted()).isFalse();
    }

    @Test
    void nodeThatLostItsRaftVoteDoesNotCompleteACommit() {
        script.enterShadowPhase(B, A);
        Interceptor intentReplies = replicateIntentWithoutCommit();
        Interceptor appendsOfE = holdMessages(selectAppends(RAFT).from(E));
        script.runOnly(C, D, E).electLeader(E, RAFT);
        restartWithEmptyDisk(C);
        script.runOnly(B, C, D, E);
        waitUntilCurrent(C, LEGACY);
        script.runOnly(A, B, C);
        deliverHeldMessages(intentReplies, A);
        intentReplies.stopIntercepting();
        waitForFence(C);
        script.replicateLogs();

        recallWithDurableEnd(getState(A).getEnd(), B, A, C);
        assertThat(getState(B).getApplied().hasFence()).isFalse();

        // E won its term with the lost vote, and removes the fence.
        appendsOfE.stopIntercepting();
        script.runOnly(B, D, E)
                .runUntil("B removes the fence", () -> getState(B).getFence() == null);
    }

    /** Leaves a fence only at E, from the seals of C, D and E. */
    private void appendFenceWithoutAAndB() {
        holdMessages(selectAppends(LEGACY));
        script.runAll();
        commitIntent(E).stopIntercepting();
        script.runOnly(C, D, E);
        waitForFence(E);
        script.runOnly(E);
        exchangeMessages();
    }

    /** The returned interceptor holds the acknowledgements for the Raft leader A. */
    private Interceptor replicateIntentWithoutCommit() {
        Interceptor replies =
                holdMessages(MessageFilter.ofType(Message.AppendReply.class).to(A));
        script.getCluster().submitMigration(A, MigrationStep.HANDOFF);
        script.replicateLogs();
        return replies;
    }

    /** Runs only {@code nodeIds}, which must all have {@code expectedEnd} on disk, and recalls at the first. */
    private void recallWithDurableEnd(Position expectedEnd, int... nodeIds) {
        script.runOnly(nodeIds);
        exchangeMessages();
        for (int nodeId : nodeIds) {
            script.requireStep(
                    "node " + nodeId + " has stored " + expectedEnd,
                    getState(nodeId).getDurableEnd().equals(expectedEnd));
        }
        recallBriefly(nodeIds[0]);
    }

    private void holdCommitMessages() {
        holdMessages(MessageFilter.ofType(
                Message.Append.class, append -> append.entries().entryCount() == 0));
    }

    /** Recalls at B, which exchanges only barrier messages with A and with the new leader E. */
    private RecallAttempt recallBesideTheOldLeaderA() {
        holdMessages(packet ->
                !(packet.message() instanceof Message.Barrier || packet.message() instanceof Message.BarrierReply));
        script.runOnly(A, B, E);
        return recallBriefly(B);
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
