package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.MembershipChange;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.request.CompactionOutcome;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.MembershipRequest;
import io.relaymem.consensus.request.MembershipRequest.Kind;
import io.relaymem.consensus.view.Membership;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes are added, promoted and removed while others are cut off. Node A leads first. */
class MembershipTest extends Scenario {
    private static final int F = 6;

    @Test
    void clusterGrowsMovesEveryNodeAndShrinks() {
        startCluster(FREQUENT_SNAPSHOTS, 3);
        script.allowElections();
        commitWrites(A, 30);
        addVoter(A, D);
        addVoter(A, E);
        int freeId = F;
        for (int movedId = A; movedId <= E; movedId++) {
            addVoter(movedId, freeId);
            SimulatedNode removed = getNode(movedId);
            assertThat(runCommand(freeId, Kind.REMOVE, movedId)).isInstanceOf(MaintenanceOutcome.Done.class);
            assertStopsAtFirstContact(removed, freeId);
            commitWrites(getNode(freeId).getView().leader(), 10);
            freeId = movedId;
        }
        for (int removedId : List.of(B, C)) {
            assertThat(runCommand(A, Kind.REMOVE, removedId)).isInstanceOf(MaintenanceOutcome.Done.class);
        }
        assertThat(getState(A).getMembership().listVoters()).containsExactly(A, D, F);
        assertThat(runCommand(A, Kind.REMOVE, F)).isInstanceOf(MaintenanceOutcome.Rejected.class);
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.REBOOT));
    }

    @Test
    void learnerCountsInNoQuorum() {
        startCluster(LONG_LEASE, 5);
        addLearner();
        WriteAttempt write = script.runOnly(A, B, F).submitWrite(A);
        RecallAttempt recall = script.submitRecall(B);
        script.replicateLogs();
        assertThat(write.isAcknowledged()).isFalse();
        assertThat(recall.isServed()).isFalse();
        assertThat(script.tryElectLeader(B, RAFT, 1)).isFalse();
    }

    @Test
    void learnerNeitherReportsNorCampaigns() {
        startCluster(LONG_LEASE, 5);
        addLearner();
        script.runOnly(A, B, E).commitWrite(A);
        getNode(F).callReplica(replica -> replica.setAcceptsClients(true));
        assertThat(script.runOnly(B, C, D, E, F).tryElectLeader(F, RAFT, 1)).isFalse();
        assertThat(getState(F).getEpoch(RAFT)).isEqualTo(getState(A).getEpoch(RAFT));
    }

    @Test
    void learnerIsPromotedOnlyOnceItIsCurrent() {
        startCluster(LONG_LEASE, 5);
        assertThat(runCommand(B, Kind.ADD, F)).isInstanceOf(MaintenanceOutcome.Done.class);
        Interceptor rejoins =
                holdMessages(MessageFilter.ofType(Message.ControlRequest.class).from(F));
        getNode(F).startProcess();
        script.runFor(SECOND);
        assertThat(getState(A).getMembership().listLearners()).containsExactly(F);
        rejoins.stopIntercepting();
        waitUntilVoter(F);
    }

    @Test
    void secondChangeWaitsForTheFirstToCommit() {
        startCluster(LONG_LEASE, 5);
        script.runOnly(A, B);
        proposeRemoval(A, E);
        proposeRemoval(A, D);
        assertThat(script.waitForAnswer(script.submitWrite(A)).isAcknowledged()).isFalse();
        replaceLeaderAndCommit(C, D, E);
    }

    /** The flaw in the first publication of single-node changes: two uncommitted ones have disjoint majorities. */
    @Test
    void changeWaitsForACommitInTheLeadersTerm() {
        startCluster(LONG_LEASE, 4);
        script.runOnly(A);
        proposeRemoval(A, D);
        script.runOnly(B, C, D).electLeader(B, RAFT);
        script.runOnly(B, D).replicateLogs();
        proposeRemoval(B, A);
        script.replicateLogs();
        assertThat(getState(B).getMembership().revision()).isZero();
        replaceLeaderAndCommit(A, C);
    }

    @Test
    void changeCountsFromItsAppendUntilItsTruncation() {
        startCluster(LONG_LEASE, 5);
        script.runOnly(A, B, E);
        proposeRemoval(A, E);
        script.replicateLogs();
        assertThat(script.getCluster().getMembership().revision()).isZero();
        replaceLeaderAndCommit(C, D, E);
        script.runAll().replicateLogs();
        assertThat(getState(A).getMembership().listVoters()).containsExactly(A, B, C, D, E);
    }

    @Test
    void majorityOfAnEarlierMembershipConfirmsNoRecall() {
        startCluster(LONG_LEASE, 3);
        script.runOnly(A, B);
        for (int nodeId : List.of(D, E)) {
            assertThat(runCommand(A, Kind.ADD, nodeId)).isInstanceOf(MaintenanceOutcome.Done.class);
            getNode(nodeId).startProcess();
            script.runOnly(A, B, D, E);
            waitUntilVoter(nodeId);
        }
        script.runOnly(A, D, E).commitWrite(A);
        RecallAttempt recall = script.runOnly(B, C).submitRecall(C);
        assertThat(script.waitForAnswer(recall).isServed()).isFalse();
    }

    @Test
    void snapshotHoldsTheMembershipAndARestoreResetsIt() {
        startCluster(FREQUENT_SNAPSHOTS, 5);
        runCommand(A, Kind.REMOVE, E);
        commitWrites(A, 60);
        restartWithEmptyDisk(D);
        waitUntilCurrent(D, RAFT);
        getNode(D).restartProcess(CrashKind.PROCESS);
        assertThat(getState(D).getMembership().listVoters()).containsExactly(A, B, C, D);

        List<CompactionOutcome> outcomes = new ArrayList<>();
        getNode(A).callReplica(replica -> replica.getStorageCommands().beginBackup(outcomes::add));
        script.runUntil("the backup's snapshot exists", () -> !outcomes.isEmpty());
        SnapshotMetadata metadata =
                SnapshotMetadata.decode(ByteBuffer.wrap(((CompactionOutcome.Done) outcomes.getFirst()).metadata())
                        .order(ByteOrder.LITTLE_ENDIAN));
        assertThat(metadata.membership()).isEqualTo(getState(D).getMembership());
        assertThat(metadata.toRestored(1).membership()).isNull();
    }

    @Test
    void leaderResignsBeforeItsRemovalAndThenStops() {
        startCluster(LONG_LEASE, 5);
        SimulatedNode removed = getNode(A);
        assertThat(runCommand(A, Kind.REMOVE, A)).isInstanceOf(MaintenanceOutcome.Rejected.class);
        assertThat(runCommand(B, Kind.REMOVE, A)).isInstanceOf(MaintenanceOutcome.Done.class);
        script.runFor(SECOND);
        assertThat(getNode(B).getView().leader()).isIn(B, C, D, E);
        assertStopsAtFirstContact(removed, B);
    }

    @Test
    void lateRequestDoesNotUndoLaterChanges() {
        startCluster(LONG_LEASE, 5);
        Interceptor requests =
                holdMessages(MessageFilter.ofType(Message.ControlRequest.class).from(B));
        assertThat(runCommand(B, Kind.REMOVE, C)).isInstanceOf(MaintenanceOutcome.Unavailable.class);
        runCommand(A, Kind.REMOVE, E);
        deliverHeldMessages(requests, A);
        assertThat(getState(A).getMembership().listVoters()).containsExactly(A, B, C, D);
    }

    @Test
    void laggingNodeDoesNotAnswerFromItsOwnMembership() {
        startCluster(LONG_LEASE, 5);
        script.runOnly(A, B, C);
        runCommand(A, Kind.ADD, F);
        script.runOnly(E);
        assertThat(runCommand(E, Kind.REMOVE, F)).isInstanceOf(MaintenanceOutcome.Unavailable.class);
    }

    @Test
    void removalThatWouldLeaveNoMajorityIsRefused() {
        startCluster(LONG_LEASE, 5);
        script.runOnly(A, B, C).runFor(2 * SECOND);
        assertThat(runCommand(B, Kind.REMOVE, C)).isInstanceOf(MaintenanceOutcome.Unavailable.class);
        proposeRemoval(A, C);
        assertThat(getState(A).getMembership().revision()).isZero();
        assertThat(runCommand(B, Kind.REMOVE, D)).isInstanceOf(MaintenanceOutcome.Done.class);
    }

    @Test
    void commandsAreIdempotentAndCheckTheirId() {
        startCluster(LONG_LEASE, 3);
        assertThat(runCommand(B, Kind.ADD, C)).isInstanceOf(MaintenanceOutcome.Rejected.class);
        assertThat(runCommand(B, Kind.ADD, E)).isInstanceOf(MaintenanceOutcome.Rejected.class);
        for (Kind kind : List.of(Kind.ADD, Kind.ADD, Kind.REMOVE, Kind.REMOVE)) {
            assertThat(runCommand(B, kind, D)).isInstanceOf(MaintenanceOutcome.Done.class);
        }
        assertThat(getState(A).getMembership()).isEqualTo(new Membership(2, 0b1110, 0, D));
    }

    @Test
    void membershipIsFixedBeforeTheFence() {
        script.enterShadowPhase(A, A);
        assertMembershipIsFixed();
    }

    @Test
    void membershipIsFixedAtTheFirstClusterVersion() {
        startCluster(LONG_LEASE.withInitialVersion(NodeVersions.FIRST_VERSION), 5);
        assertMembershipIsFixed();
    }

    /** The promotion and a write commit on A, B and E, which are only half of the four voters that C and D know. */
    @Test
    void oldAndEmptyDiskHideNoWriteOfTheNextMembership() {
        startCluster(LONG_LEASE, 4);
        runCommand(A, Kind.ADD, E);
        getNode(E).startProcess();
        getNode(E).callReplica(replica -> replica.setAcceptsClients(false));
        waitUntilCurrent(E, RAFT);
        script.replicateLogs();
        DiskImage image = getNode(A).getDisk().copyImage();
        getNode(E).callReplica(replica -> replica.setAcceptsClients(true));
        script.runOnly(A, B, E);
        waitUntilVoter(E);
        script.commitWrite(A);

        script.runOnly(A, B, C, D);
        rebootWithOldDisk(A, image);
        restartWithEmptyDisk(B);
        script.runFor(6 * SECOND);
        assertThat(script.tryElectLeader(C, RAFT, 3)).isFalse();
    }

    private void startCluster(ClusterSettings settings, int nodeCount) {
        useSettings(settings.withNodeCount(nodeCount));
        script.getCluster().reserveNodeIds();
        script.enterRaftPhase(A);
    }

    /** The members send it nothing. In a server, the hello of its next connection has this effect. */
    private void assertStopsAtFirstContact(SimulatedNode removed, int memberId) {
        Interceptor reports =
                holdMessages(MessageFilter.ofType(Message.PeerReport.class).from(memberId));
        script.runUntil("a member reports", reports::hasPackets);
        reports.stopIntercepting();
        script.getNetwork().deliverPacket(reports.getPackets().getFirst().withReceiver(removed.getId()));
        exchangeMessages();
        assertThat(removed.isRunning()).isFalse();
    }

    private void assertMembershipIsFixed() {
        assertThat(runCommand(B, Kind.REMOVE, E)).isInstanceOf(MaintenanceOutcome.Rejected.class);
        proposeRemoval(A, E);
        assertThat(getState(A).getMembership().revision()).isZero();
    }

    private MaintenanceOutcome runCommand(int receiverId, Kind kind, int nodeId) {
        List<MaintenanceOutcome> outcomes = new ArrayList<>();
        MembershipRequest request = new MembershipRequest(kind, nodeId, "host" + nodeId);
        getNode(receiverId).callReplica(replica -> replica.changeMembership(request, outcomes::add));
        script.runUntil(request + " is answered", () -> !outcomes.isEmpty());
        return outcomes.getFirst();
    }

    private void addVoter(int receiverId, int nodeId) {
        assertThat(runCommand(receiverId, Kind.ADD, nodeId)).isInstanceOf(MaintenanceOutcome.Done.class);
        getNode(nodeId).startProcess();
        waitUntilVoter(nodeId);
    }

    /** Node F becomes current, but stays a learner, because it accepts no clients. */
    private void addLearner() {
        runCommand(A, Kind.ADD, F);
        getNode(F).startProcess();
        getNode(F).callReplica(replica -> replica.setAcceptsClients(false));
        waitUntilCurrent(F, RAFT);
        script.runFor(SECOND);
        assertThat(getState(A).getMembership().listLearners()).containsExactly(F);
    }

    private void waitUntilVoter(int nodeId) {
        script.runUntil(
                "node " + nodeId + " is a voter",
                () -> script.getCluster().getMembership().isVoter(nodeId));
        script.replicateLogs();
    }

    private void proposeRemoval(int leaderId, int nodeId) {
        MembershipChange change = new MembershipChange(
                getState(leaderId).getMembership().withoutNode(nodeId),
                Generations.INITIAL.merge(nodeId, new Generation(1, "removed")));
        getNode(leaderId).callReplica(replica -> replica.proposeMembership(change));
        exchangeMessages();
    }

    private void replaceLeaderAndCommit(int... nodeIds) {
        script.runOnly(nodeIds);
        restartAndElect(nodeIds[0], RAFT);
        script.replicateLogs();
        script.commitWrite(nodeIds[0]);
    }
}
