package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.config.LogLimits;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import org.junit.jupiter.api.Test;

/** Schedules in which other systems counted a replica that they did not have. */
class ReplicationTest extends Scenario {
    @Test
    void acknowledgementFromAnEarlierTermIsNotCounted() {
        script.enterRaftPhase(A);
        Interceptor replies =
                holdMessages(MessageFilter.ofType(Message.AppendReply.class).from(B));
        for (int count = 0; count < 3; count++) {
            script.runOnly(A, B).submitWrite(A);
        }
        exchangeMessages();
        script.runOnly(C, D, E).electLeader(C, RAFT);
        script.runOnly(A, C, D, E).replicateLogs();
        script.electLeader(A, RAFT);
        script.replicateLogs();

        WriteAttempt write = script.runOnly(A, C).submitWrite(A);
        exchangeMessages();
        deliverHeldMessages(replies, A);
        assertThat(write.isCommitted()).isFalse();
    }

    /** Figure 8 of the Raft paper. */
    @Test
    void replicasOfAnEarlierTermsEntryDoNotCommitIt() {
        WriteAttempt write = replicateEntryOfAnEarlierTerm();

        script.runOnly(B, D, E);
        restartAndElect(E, RAFT);
        script.commitWrite(E);
        assertThat(write.isCommitted()).isFalse();
    }

    @Test
    void barrierRepliesDoNotCommitAnEarlierTermsEntry() {
        WriteAttempt write = replicateEntryOfAnEarlierTerm();

        script.runOnly(A, B, C, D).replicateLogs();
        RecallAttempt recall = script.submitRecall(B);
        exchangeMessages();

        assertThat(recall.isFinished()).isFalse();
        assertThat(write.isCommitted()).isFalse();
    }

    @Test
    void startEntryCommitsThePredecessorsWrite() {
        script.enterRaftPhase(A);
        WriteAttempt write = script.runOnly(A, B).submitWrite(A);
        exchangeMessages();
        script.runOnly(B, C, D).electLeader(B, RAFT);
        script.replicateLogs();

        assertThat(write.isCommitted()).isTrue();
    }

    @Test
    void queuedDiskWritesOfSuccessiveLeadersAreNotAcknowledged() {
        script.enterRaftPhase(A);
        getNode(B).setDiskStalled(true);
        script.runOnly(A, B).submitWrite(A);
        exchangeMessages();
        script.runOnly(C, D, E).electLeader(C, RAFT);
        script.runAll().replicateLogs();
        script.electLeader(A, RAFT);
        exchangeMessages();

        WriteAttempt write = script.runOnly(A, B, C).submitWrite(A);
        exchangeMessages();
        assertThat(getState(B).getEnd()).isEqualTo(getState(A).getEnd());
        assertThat(write.isCommitted()).isFalse();
        getNode(B).setDiskStalled(false);
        assertThat(script.waitForAnswer(write).isAcknowledged()).isTrue();
    }

    @Test
    void leaderCountsItselfOnlyAfterItsOwnFsync() {
        script.enterRaftPhase(A);
        getNode(A).setDiskStalled(true);
        WriteAttempt write = script.runOnly(A, B, C).submitWrite(A);
        script.replicateLogs();

        assertThat(write.isCommitted()).isFalse();
    }

    @Test
    void repliesFromBeforeAReconnectDoNotStallReplication() {
        script.enterRaftPhase(A);
        Interceptor replies =
                holdMessages(MessageFilter.ofType(Message.AppendReply.class).from(B));
        commitWrites(A, 3);
        restartWithEmptyDisk(B);
        getNode(B).closeConnections();
        commitWrites(A, 3);
        replies.releasePackets();
        commitWrites(A, 3);

        assertThat(getState(B).getEnd()).isEqualTo(getState(A).getEnd());
    }

    @Test
    void powerLossOfTheOnlyCommonNodeLosesNoWrite() {
        script.enterRaftPhase(E);
        for (int round = 0; round < 10; round++) {
            script.runOnly(C, D, E).commitWrite(E);
            script.runOnly(A, B, C);
            getNode(C).restartProcess(CrashKind.DEVICE_POWER_LOSS);
            assertThat(getState(C).getEnd()).isEqualTo(getState(E).getEnd());
        }

        assertThat(script.tryElectLeader(A, RAFT, 1)).isFalse();
        assertThat(script.tryElectLeader(C, RAFT, 1)).isTrue();
        script.commitWrite(C);
    }

    /** Figure 8 of the Raft paper: A, B and C hold the write, but E can still replace it. */
    private WriteAttempt replicateEntryOfAnEarlierTerm() {
        useSettings(ClusterSettings.DEFAULT.withLogLimits(new LogLimits(
                4096,
                1,
                1 << 16,
                1 << 20,
                64,
                ClusterSettings.DEFAULT.logLimits().snapshots())));
        script.enterRaftPhase(A);
        WriteAttempt write = appendInIsolation(A);
        long writeIndex = getState(A).getEnd().index();
        script.runOnly(C, D, E).electLeader(E, RAFT);
        script.runOnly(E);
        exchangeMessages();
        holdMessages(MessageFilter.ofType(
                        Message.Append.class,
                        append -> append.previous().index() == writeIndex
                                && append.entries().entryCount() > 0)
                .from(A));
        script.runOnly(A, B, C);
        restartAndElect(A, RAFT);
        script.replicateLogs();

        assertThat(getState(C).getEnd().index()).isEqualTo(writeIndex);
        return write;
    }
}
