package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Snapshots and compaction must lose nothing that the log established, whenever a node crashes. */
class SnapshotTest extends Scenario {
    @Test
    void laggingRaftLeaderWithAHungDiskDoesNotBlockTheHandoff() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterShadowPhase(A, E);
        script.runOnly(A, B, C, D);
        commitWrites(A, 100);
        Interceptor chunks = holdMessages(MessageFilter.ofType(Message.ChunkReply.class));
        script.runAll().runFor(SECOND);
        getNode(E).setDiskStalled(true);
        chunks.releasePackets();
        script.allowElections();

        MigrationAttempt handoff = script.getCluster().submitMigration(B, MigrationStep.HANDOFF);
        assertThat(script.waitForAnswer(handoff).isDone()).isTrue();
    }

    @Test
    void handoffLeaderWhoseDiskHangsDuringItsDownloadIsReplaced() {
        requireHandoffDespite(node -> node.setDiskStalled(true));
    }

    @Test
    void handoffLeaderWhoseDiskIsTooFullForItsDownloadIsReplaced() {
        requireHandoffDespite(node -> node.getDisk().setFull(true));
    }

    @Test
    void handoffLeaderWithoutASuccessorStepsDownIfItsDiskHangs() {
        requireStepDownWithoutASuccessor(node -> node.setDiskStalled(true));
    }

    @Test
    void handoffLeaderWithoutASuccessorStepsDownIfItsDiskIsFull() {
        requireStepDownWithoutASuccessor(node -> node.getDisk().setFull(true));
    }

    @Test
    void idleLeaderThatCannotReadItsSnapshotIsReplaced() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        script.runOnly(A, B, C, D);
        commitWrites(A, 30);
        script.runFor(SECOND);
        getNode(A).setDiskStalled(true);
        script.runAll().allowElections();
        script.runFor(6 * SECOND);

        assertThat(getNode(A).getView().acceptsWrites()).isFalse();
        assertThat(script.waitForAnswer(script.submitRecall(E)).isServed()).isTrue();
    }

    @Test
    void compactionInShadowKeepsRaftsLogVoteAndEnablement() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterShadowPhase(C, A);
        commitWrites(C, 100);
        HardState hardState = getState(B).getHardState();
        Position raftEnd = getState(B).getLog(RAFT).getEnd();
        script.runOnly(B);
        getNode(B).restartProcess(CrashKind.PROCESS);
        exchangeMessages();

        assertThat(getState(B).getLog(LEGACY).getBase().index()).isPositive();
        assertThat(getState(B).getHardState()).isEqualTo(hardState);
        assertThat(getState(B).getLog(RAFT).getEnd()).isEqualTo(raftEnd);
        assertThat(getState(B).getApplied().isRaftEnabled()).isTrue();
    }

    @Test
    void followerThatCannotStoreASnapshotNeitherAnswersNorLeads() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        script.runOnly(A, B, C, D);
        commitWrites(A, 60);
        getNode(E).getDisk().setFull(true);
        script.runAll().replicateLogs();

        assertThat(script.waitForAnswer(script.submitRecall(E)).getOutcome())
                .isEqualTo(new RecallAttempt.Refused(Refusal.REPLICA_BEHIND));
        assertThat(script.tryElectLeader(E, RAFT, 2)).isFalse();
    }

    @Test
    void bitFlipsOnAMinorityLoseNothing() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        int damagedCount = 0;
        for (int round = 0; round < 30; round++) {
            commitWrites(A, 5);
            for (int nodeId : new int[] {B + round % 2, D + round % 2}) {
                getNode(nodeId).getDisk().flipRandomBit();
                getNode(nodeId).restartProcess(CrashKind.PROCESS);
                damagedCount += getNode(nodeId).getLowestStatus() == DiskStatus.STALE ? 1 : 0;
            }
            script.runFor(SECOND);
        }

        assertThat(damagedCount).isPositive();
        assertThat(getNode(E).getEngine().getStatistics().memoryCount()).isEqualTo(150);
    }

    @Test
    void majorityCrashesAtEveryStepOfSnapshotsAndCompaction() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        List<SimulatedNode> followers = List.of(getNode(B), getNode(C), getNode(D));
        for (int operationCount = 0; operationCount < 80; operationCount++) {
            for (SimulatedNode node : followers) {
                node.crashAfterDiskOperations(operationCount, CrashKind.DEVICE_POWER_LOSS);
            }
            for (int count = 0; count < 12; count++) {
                script.submitWrite(A);
            }
            script.replicateLogs();
            followers.forEach(node -> node.restartProcess(CrashKind.DEVICE_POWER_LOSS));
            script.replicateLogs();
        }

        assertThat(followers).allSatisfy(node -> {
            assertThat(node.getReplica().getProgress().snapshotIndex()).isPositive();
            assertThat(node.getEngine().getDigest())
                    .isEqualTo(getNode(A).getEngine().getDigest());
        });
    }

    /** No other node may lead, so E cannot resign because its fetch is slow. */
    private void requireStepDownWithoutASuccessor(Consumer<SimulatedNode> diskFault) {
        beginHandoffWithDiskFault(diskFault);
        setOtherNodesAcceptClients(false);
        script.getCluster().getEvents().runUntil(() -> !getNode(E).isLeader(RAFT), 3 * SECOND);
        setOtherNodesAcceptClients(true);
        assertThat(getNode(E).isLeader(RAFT)).isFalse();
    }

    private void setOtherNodesAcceptClients(boolean acceptsClients) {
        List.of(A, B, C, D)
                .forEach(nodeId -> getNode(nodeId).callReplica(replica -> replica.setAcceptsClients(acceptsClients)));
    }

    private void requireHandoffDespite(Consumer<SimulatedNode> diskFault) {
        MigrationAttempt handoff = beginHandoffWithDiskFault(diskFault);
        script.getCluster().getEvents().runUntil(() -> !getNode(E).isLeader(RAFT), 3 * SECOND);
        assertThat(getNode(E).isLeader(RAFT)).isFalse();
        assertThat(getNode(E).isRunning()).isTrue();
        assertThat(script.waitForAnswer(handoff).isDone()).isTrue();
    }

    /** The Raft leader E has sealed a quorum and needs a snapshot for its fetch when {@code diskFault} begins. */
    private MigrationAttempt beginHandoffWithDiskFault(Consumer<SimulatedNode> diskFault) {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterShadowPhase(A, E);
        script.runOnly(A, B, C, D);
        commitWrites(A, 30);
        holdMessages(selectAppends(LEGACY).to(E));
        Interceptor offers = holdMessages(MessageFilter.ofType(Message.FetchSnapshot.class));
        MigrationAttempt handoff = script.runAll().getCluster().submitMigration(B, MigrationStep.HANDOFF);
        script.runUntil("the fetch needs a snapshot", offers::hasPackets);
        script.replicateLogs();

        diskFault.accept(getNode(E));
        offers.releasePackets();
        script.allowElections();
        return handoff;
    }
}
