package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.message.RoundKind;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** After a reboot, a node cannot tell whether its disk is an old copy. */
class OldDiskTest extends Scenario {
    @Test
    void votesOfSuccessiveOldDisksDoNotAddUp() {
        script.enterRaftPhase(C);
        Map<Integer, DiskImage> oldDisks = copyDisks(B, D, E);
        script.runOnly(B, C, D, E).commitWrite(C);
        // An append that is still in transit would end the candidacy.
        holdMessages(selectAppends(RAFT).to(A));
        Interceptor requests = holdMessages(selectRequests(RoundKind.VOTE).from(A));
        script.runOnly(A).startElection(A, RAFT);
        exchangeMessages();

        for (int nodeId : oldDisks.keySet()) {
            rebootWithOldDisk(nodeId, oldDisks.get(nodeId));
            waitUntilUnverified(nodeId);
            script.runOnly(A, nodeId);
            deliverHeldMessages(requests, nodeId);
            assertThat(getNode(A).isLeader(RAFT)).isFalse();
            if (nodeId == B) {
                // C wins the term in which A is still a candidate.
                script.runOnly(C, D, E);
                restartAndElect(C, RAFT);
            }
            script.runOnly(B, C, D, E);
            waitUntilCurrent(nodeId, RAFT);
        }

        // An empty disk answers as present, so that all nodes have answered.
        restartWithEmptyDisk(C);
        script.runOnly(A, C);
        deliverHeldMessages(requests, C);
        assertThat(getNode(A).isLeader(RAFT)).isFalse();
    }

    @Test
    void restoredNodeDoesNotLeadItsTermAgain() {
        script.enterRaftPhase(C);
        DiskImage oldDisk = getNode(A).getDisk().copyImage();
        script.runOnly(A, B, C).electLeader(A, RAFT);
        script.runOnly(A, E).replicateLogs();
        rebootWithOldDisk(A, oldDisk);
        waitUntilUnverified(A);

        assertThat(script.runOnly(A, B, C, D).tryElectLeader(A, RAFT, 1)).isFalse();
    }

    @Test
    void acknowledgementsOfSuccessiveOldDisksDoNotAddUp() {
        Map<Integer, DiskImage> oldDisks = deposeDWithoutItsKnowledge();
        rebootWithOldDisk(A, oldDisks.get(A));
        waitUntilUnverified(A);
        WriteAttempt lateWrite = script.runOnly(A, D, E).submitWrite(D);
        script.runFor(3 * SECOND);
        script.runOnly(A, B, C, E);
        waitUntilCurrent(A, LEGACY);

        rebootWithOldDisk(B, oldDisks.get(B));
        waitUntilUnverified(B);
        script.runOnly(B, D).replicateLogs();
        assertThat(lateWrite.isCommitted()).isFalse();

        // An empty disk answers as present, so that all nodes have answered.
        restartWithEmptyDisk(C);
        script.runOnly(C, D).runFor(SECOND);
        assertThat(lateWrite.isCommitted()).isFalse();
    }

    @Test
    void unverifiedNodesCommitNothingBeforeTheirRejoinEntries() {
        script.enterRaftPhase(A);
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.REBOOT));
        holdMessages(MessageFilter.ofType(Message.ControlRequest.class));
        int entryCount = script.getCluster().getHistory().size();
        script.runFor(6 * SECOND);

        script.electLeader(A, RAFT);
        script.runFor(SECOND);

        assertThat(script.getCluster().getHistory()).hasSize(entryCount);
    }

    @Test
    void unverifiedNodeDoesNotCountInAReadBarrier() {
        Map<Integer, DiskImage> oldDisks = deposeDWithoutItsKnowledge();
        rebootWithOldDisk(A, oldDisks.get(A));
        waitUntilUnverified(A);

        RecallAttempt recall = script.runOnly(A, D, E).submitRecall(D);
        assertThat(script.waitForAnswer(recall).isServed()).isFalse();
    }

    @Test
    void unverifiedNodeDoesNotCountInANamespaceBarrier() {
        Map<Integer, DiskImage> oldDisks = deposeDWithoutItsKnowledge();
        rebootWithOldDisk(A, oldDisks.get(A));
        waitUntilUnverified(A);
        // Reports after the freeze would make D append a wall offset, which blocks recalls in every namespace.
        holdMessages(MessageFilter.ofType(Message.PeerReport.class).to(D));

        // B supplies a barrier that D cannot reach, so D asks for the namespace's last write.
        RecallAttempt recall = script.runOnly(A, B, D, E).submitRecall(D);
        assertThat(script.waitForAnswer(recall).isServed()).isFalse();
    }

    @Test
    void twoOldDisksAtOnceWaitForTheOtherThreeNodes() {
        deposeDWithoutItsKnowledge().forEach(this::rebootWithOldDisk);

        WriteAttempt lateWrite = script.runOnly(A, B, D, E).submitWrite(D);
        assertThat(script.waitForAnswer(lateWrite).isCommitted()).isFalse();

        // The first write can also time out while the rebooted nodes adopt the cluster time.
        script.runFor(SECOND);
        assertThat(script.waitForAnswer(script.submitWrite(D)).isCommitted()).isFalse();
    }

    @Test
    void twoOldDisksDoNotCommitForADeposedLeader() {
        Map<Integer, DiskImage> oldDisks = deposeDWithoutItsKnowledge();
        oldDisks.forEach(this::rebootWithOldDisk);
        oldDisks.keySet().forEach(this::waitUntilUnverified);
        long commitIndex = getState(D).getLayer(LEGACY).getCommitIndex();

        script.runOnly(A, B, D, E).runFor(3 * SECOND);

        assertThat(getState(D).getLayer(LEGACY).getCommitIndex()).isEqualTo(commitIndex);
    }

    @Test
    void twoOldDisksElectNoRaftLeaderWithoutTheIntactNode() {
        script.enterRaftPhase(C);
        assertWriteSurvivesTwoOldDisks();
    }

    @Test
    void twoOldDisksGrantNoLeaseWithoutTheIntactNode() {
        script.enterLegacyPhase(C);
        assertWriteSurvivesTwoOldDisks();
    }

    @Test
    void unverifiedNodeActsAsStaleForItsFirstFiveSeconds() {
        script.enterRaftPhase(C);
        getNode(A).restartProcess(CrashKind.REBOOT);

        script.runOnly(A).runFor(4 * SECOND);
        assertThat(getState(A).getStatus(RAFT)).isEqualTo(DiskStatus.STALE);
        script.runFor(2 * SECOND);
        assertThat(getState(A).getStatus(RAFT)).isEqualTo(DiskStatus.UNVERIFIED);
    }

    @Test
    void unverifiedNodeStaysOutWhileACurrentQuorumCatchesItUp() {
        script.enterRaftPhase(C);
        holdMessages(MessageFilter.ofType(Message.ControlRequest.class));
        getNode(A).restartProcess(CrashKind.REBOOT);
        script.runFor(8 * SECOND);

        assertThat(getState(A).getStatus(RAFT)).isEqualTo(DiskStatus.STALE);
    }

    @Test
    void fourNodesRestartAfterAPowerCut() {
        script.enterRaftPhase(C);
        script.commitWrite(C);
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.REBOOT));
        restartWithEmptyDisk(E);
        script.allowElections();
        script.runFor(7 * SECOND);
        script.runOnly(A, B, C, D);

        // With three nodes left, the leader's own acknowledgement must count as current.
        int leaderId = getNode(A).getView().leader();
        assertThat(leaderId).isNotEqualTo(ClusterView.NO_NODE);
        getNode(leaderId == A ? B : A).crashProcess(CrashKind.PROCESS);
        long epoch = getNode(leaderId).getView().epoch();
        script.runFor(3 * SECOND);
        assertThat(getNode(leaderId).getView().acceptsWrites()).isTrue();
        assertThat(getNode(leaderId).getView().epoch()).isEqualTo(epoch);
    }

    private void assertWriteSurvivesTwoOldDisks() {
        Map<Integer, DiskImage> oldDisks = copyDisks(A, B);
        script.runOnly(A, B, C).commitWrite(C);
        oldDisks.forEach(this::rebootWithOldDisk);
        script.runOnly(A, B, D, E).allowElections();
        script.runFor(9 * SECOND);
        assertThat(getNode(D).getView().leader()).isEqualTo(ClusterView.NO_NODE);
        assertThat(getNode(D).getView().quorumProblem()).contains("node 3 is unreachable", "start or reconnect");

        // While C acts as stale, it must not complete a quorum that ignores its log.
        getNode(C).restartProcess(CrashKind.REBOOT);
        script.runAll().runFor(3 * SECOND);
        assertThat(getNode(D).getView().leader()).isEqualTo(ClusterView.NO_NODE);
    }

    /** Lets A, B and C commit in a new epoch while D and E are frozen. Returns the earlier disks of A and B. */
    private Map<Integer, DiskImage> deposeDWithoutItsKnowledge() {
        useSettings(LONG_LEASE);
        script.enterLegacyPhase(D);
        Map<Integer, DiskImage> oldDisks = copyDisks(A, B);
        script.runOnly(A, B, C).electLeader(C, LEGACY);
        script.commitWrite(C);
        return oldDisks;
    }

    private Map<Integer, DiskImage> copyDisks(int... nodeIds) {
        Map<Integer, DiskImage> images = new TreeMap<>();
        for (int nodeId : nodeIds) {
            images.put(nodeId, getNode(nodeId).getDisk().copyImage());
        }
        return images;
    }
}
