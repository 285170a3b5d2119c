package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.Replica;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.network.NodeMasks;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that hold different steps of an exclusion, and the quorums that an exclusion costs. See journal/check-of-exclusion.md. */
class ExclusionHistoryTest extends Scenario {
    @Test
    void truncatedExclusionRestrictsNoQuorum() {
        script.enterRaftPhase(A);
        script.runOnly(A, B);
        proposeStep(D, E);
        assertThat(getState(B).getMembership().listExcluded()).containsExactly(D, E);
        script.runOnly(C, D, E).electLeader(C, RAFT);
        script.runAll().replicateLogs();
        getNode(B).restartProcess(CrashKind.PROCESS);

        script.runOnly(B, D, E).electLeader(B, RAFT);
        script.replicateLogs();

        script.commitWrite(B);
        assertThat(isRecallServed(D)).isTrue();
    }

    /** C and A's old disk still allow the recovery quorum. B holds its end, but not the write. */
    @Test
    void endedRecoveryQuorumElectsNoLeaderBesideAnOldDisk() {
        script.enterRaftPhase(A);
        script.runOnly(A, B, C);
        commitExclusion(D, E);
        DiskImage image = getNode(A).getDisk().copyImage();
        script.runOnly(A, B, D, E).runFor(SECOND);
        assertThat(script.getCluster().getMembership().listExcluded()).isEmpty();
        script.runOnly(A, D, E).commitWrite(A);

        rebootWithOldDisk(A, image);
        script.runOnly(A, B, C).runFor(6 * SECOND);

        for (int candidateId : List.of(C, A, B)) {
            assertThat(script.tryElectLeader(candidateId, RAFT, 3)).isFalse();
        }
    }

    /** The two copies hold the exclusion. E does not count, and A's reply has their later generations. */
    @Test
    void twoOldCopiesThatRejoinedTogetherConfirmNoRecall() {
        script.enterRaftPhase(A);
        script.runOnly(A, B, C, D);
        commitExclusion(E);
        DiskImage copyOfC = moveToHost(C, 1);
        DiskImage copyOfD = moveToHost(D, 1);
        script.runFor(6 * SECOND);
        script.electLeader(A, RAFT);
        List.of(C, D).forEach(nodeId -> waitUntilCurrent(nodeId, RAFT));
        script.replicateLogs();
        script.commitWrite(A);
        script.runOnly().runFor(SECOND);

        startOldCopy(C, copyOfC);
        startOldCopy(D, copyOfD);

        script.runOnly(C, D, E);
        assertThat(isRecallServed(C)).isFalse();
        assertThat(script.tryElectLeader(C, RAFT, 3)).isFalse();
        script.runOnly(A, C, D);
        assertThat(isRecallServed(D)).isFalse();
    }

    /** C's copy and E lack the exclusion, and D holds only its first entry. None of them knows of C's rejoin. */
    @Test
    void oldCopyFromBeforeTheExclusionFormsNoQuorumWithExcludedNodes() {
        useSettings(LONG_LEASE);
        script.enterRaftPhase(A);
        script.runOnly(A, B, D);
        Interceptor replies =
                holdMessages(MessageFilter.ofType(Message.AppendReply.class).from(D));
        proposeStep(D, E);
        script.runOnly(A, B);
        replies.releasePackets();
        exchangeMessages();
        proposeStep(D, E);
        assertThat(getState(A).getMembership().exclusion().allowsRecovery()).isTrue();
        DiskImage copy = moveToHost(C, 1);
        waitUntilUnverified(C);
        script.runOnly(A, B, C);
        waitUntilCurrent(C, RAFT);
        script.replicateLogs();
        script.commitWrite(A);
        script.runOnly().runFor(SECOND);

        startOldCopy(C, copy);
        script.runOnly(C, D, E);

        assertThat(getState(C).getMembership().isInitial()).isTrue();
        for (int nodeId : List.of(C, E, D)) {
            assertThat(isRecallServed(nodeId)).isFalse();
            assertThat(script.tryElectLeader(nodeId, RAFT, 3)).isFalse();
        }
    }

    @Test
    void downloadedSnapshotBringsTheExclusion() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        script.runOnly(A, B, C, D);
        commitExclusion(E);
        commitWrites(A, 60);

        restartWithEmptyDisk(D);
        waitUntilCurrent(D, RAFT);

        assertThat(getState(D).getMembership()).isEqualTo(getState(A).getMembership());
        assertThat(getState(D).getMembership().listExcluded()).containsExactly(E);
    }

    /** Without the exclusion, B, C and D would serve recalls of unchanged namespaces whatever D's lag. */
    @Test
    void returningNodeCountsInNoBarrierUntilItHasCaughtUp() {
        script.enterRaftPhase(A);
        script.runOnly(A, B, C);
        commitExclusion(D, E);
        Interceptor appends = holdMessages(selectAppends(RAFT).to(D));

        script.runOnly(B, C, D).electLeader(B, RAFT);
        assertThat(isRecallServed(B)).isFalse();

        appends.stopIntercepting();
        script.runFor(SECOND);
        assertThat(isRecallServed(B)).isTrue();
    }

    /** Without the exclusion, C, D and E would be a quorum, and A and B would rejoin. */
    @Test
    void twoEmptyIncludedDisksNeedAnOperatorBesideThreeCurrentNodes() {
        script.enterRaftPhase(A);
        script.runOnly(A, B, C, D);
        commitExclusion(E);
        script.commitWrite(A);
        script.replicateLogs();
        List.of(A, B).forEach(this::restartWithEmptyDisk);

        script.runAll().allowElections();
        script.runFor(30 * SECOND);

        assertThat(List.of(C, D, E)).allMatch(nodeId -> getNode(nodeId).getLowestStatus() == DiskStatus.CURRENT);
        assertThat(script.getCluster().getNodes()).noneMatch(node -> node.isLeader(RAFT));
        script.runOnly(A, B, C, D);
        getNode(A).callReplica(Replica::declareCurrent);
        waitUntilCurrent(B, RAFT);
    }

    private void commitExclusion(int... nodeIds) {
        script.runFor(SECOND);
        proposeStep(nodeIds);
        proposeStep(nodeIds);
        script.replicateLogs();
        assertThat(script.getCluster().getMembership().exclusion().hasReached(NodeMasks.toMask(nodeIds)))
                .isTrue();
    }

    private void proposeStep(int... nodeIds) {
        getNode(A).callReplica(replica -> replica.proposeExclusion(NodeMasks.toMask(nodeIds)));
        exchangeMessages();
    }

    private boolean isRecallServed(int nodeId) {
        return script.waitForAnswer(script.submitRecall(nodeId)).isServed();
    }

    /** Returns the copy that matches the witness of the host that the node leaves. */
    private DiskImage moveToHost(int nodeId, int hostId) {
        getNode(nodeId).crashProcess(CrashKind.PROCESS);
        DiskImage copy = getNode(nodeId).getDisk().copyImage();
        getNode(nodeId).getDisk().moveToHost(hostId);
        getNode(nodeId).startProcess();
        return copy;
    }

    private void startOldCopy(int nodeId, DiskImage copy) {
        getNode(nodeId).getDisk().restoreImage(copy);
        getNode(nodeId).getDisk().moveToHost(0);
        getNode(nodeId).startProcess();
        assertThat(getNode(nodeId).getLowestStatus()).isEqualTo(DiskStatus.CURRENT);
    }
}
