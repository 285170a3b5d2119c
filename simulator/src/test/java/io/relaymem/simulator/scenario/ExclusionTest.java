package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.MembershipChange;
import io.relaymem.consensus.message.Message;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.disk.DiskImage;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.network.NodeMasks;
import io.relaymem.simulator.script.LivenessCheck;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The quorums under an exclusion. Node A leads first. Where a rule is missing, the last steps lose a write, and an invariant fails. */
class ExclusionTest extends Scenario {
    private static final int FIRST_HOST = 0;
    private static final int SECOND_HOST = 1;

    @Test
    void zoneRebootsWithOldDisksBesideADeadNode() {
        script.enterRaftPhase(A);
        DiskImage imageOfA = getNode(A).getDisk().copyImage();
        DiskImage imageOfB = getNode(B).getDisk().copyImage();
        excludeNodes(E);
        script.runOnly(A, B, C).commitWrite(A);

        rebootWithOldDisk(A, imageOfA);
        rebootWithOldDisk(B, imageOfB);

        assertRecovers(A, B, C, D);
    }

    @Test
    void thirdNodeRebootsWithAnOldDiskWhileAZoneIsDown() {
        script.enterRaftPhase(A);
        DiskImage image = getNode(C).getDisk().copyImage();
        excludeNodes(D, E);
        script.commitWrite(A);

        rebootWithOldDisk(C, image);

        assertRecovers(A, B, C);
    }

    @Test
    void rebootedLeaderWithTheLongestLogIsElected() {
        script.enterRaftPhase(A);
        excludeNodes(D, E);
        appendInIsolation(A);

        getNode(A).restartProcess(CrashKind.REBOOT);

        assertRecovers(A, B, C);
    }

    @Test
    void quorumMissesAtMostOneIncludedNode() {
        script.enterRaftPhase(A);
        excludeNodes(E);
        DiskImage imageOfA = getNode(A).getDisk().copyImage();
        DiskImage imageOfB = getNode(B).getDisk().copyImage();
        WriteAttempt write = submitWriteAmong(A, B, E);

        rebootWithOldDisk(A, imageOfA);
        rebootWithOldDisk(B, imageOfB);

        assertRecovers(A, B, C, D);
        assertThat(write.isAcknowledged()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "A quorum misses at most one included node", withExceptions = AssertionError.class)
    void excludedNodeThatReturnsCompletesAMajority() {
        script.enterRaftPhase(A);
        excludeNodes(E);

        script.runOnly(C, D, E).allowElections();
        script.runFor(15 * SECOND);

        assertThat(List.of(C, D, E))
                .anyMatch(nodeId ->
                        script.waitForAnswer(script.submitWrite(nodeId)).isAcknowledged());
    }

    @Test
    void recoveryNeedsTwoCurrentNodes() {
        script.enterRaftPhase(A);
        excludeNodes(D, E);
        DiskImage imageOfA = getNode(A).getDisk().copyImage();
        DiskImage imageOfB = getNode(B).getDisk().copyImage();
        assertThat(submitWriteAmong(A, B, D).isAcknowledged()).isTrue();

        rebootWithOldDisk(A, imageOfA);
        rebootWithOldDisk(B, imageOfB);

        assertThat(tryElectAmong(C, A, B)).isFalse();
    }

    @Test
    void twoCurrentNodesCommitNothingWithoutAThirdCopy() {
        script.enterRaftPhase(A);
        excludeNodes(D, E);

        assertThat(submitWriteAmong(A, B).isAcknowledged()).isFalse();
    }

    /** The first counterexample to a rule under which any two current included nodes sufficed. */
    @Test
    void oldCopyAndANodeThatWasCutOffLoseNoWrite() {
        script.enterRaftPhase(A);
        excludeNodes(E);
        DiskImage imageOfA = getNode(A).getDisk().copyImage();
        DiskImage copy = moveToSecondHost(C);
        boolean isRecovered = tryElectAmong(B, A, C);
        submitWriteAmong(B, A, C);

        startCopyOnFirstHost(C, copy);
        rebootWithOldDisk(A, imageOfA);

        assertThat(tryElectAmong(D, A, C)).isFalse();
        assertThat(isRecovered).isFalse();
    }

    /** The second counterexample: D and E know neither the exclusion nor the rejoin. */
    @Test
    void oldCopyAndNodesWithoutTheExclusionConfirmNoRecall() {
        script.enterRaftPhase(A);
        excludeNodes(D, E);

        assertOldCopyAndExcludedNodesConfirmNoRecall();
    }

    @Test
    void oldCopyAndNodesThatHoldTheirExclusionConfirmNoRecall() {
        script.enterRaftPhase(A);
        excludeListeningNodes(D, E);

        assertOldCopyAndExcludedNodesConfirmNoRecall();
    }

    @Test
    void recoveryWaitsForTheCommitOfTheExclusion() {
        script.enterRaftPhase(A);
        DiskImage image = getNode(C).getDisk().copyImage();
        script.runOnly(A, B, C).runFor(SECOND);
        script.runOnly(A, B);
        proposeExclusion(D, E);
        assertThat(getState(B).getMembership().listExcluded()).containsExactly(D, E);
        script.runOnly(C, D, E).electLeader(C, RAFT);
        assertThat(submitWriteAmong(C, D, E).isAcknowledged()).isTrue();

        rebootWithOldDisk(C, image);

        assertThat(tryElectAmong(B, A, C)).isFalse();
    }

    @Test
    void recoveryEndsBeforeTheExclusion() {
        assertRecoveryEndsBefore(() -> proposeExclusion());
    }

    @Test
    void recoveryEndsBeforeAChangeOfTheVoters() {
        assertRecoveryEndsBefore(() -> {
            MembershipChange removal = new MembershipChange(
                    getState(A).getMembership().withoutNode(B),
                    Generations.INITIAL.merge(B, new Generation(1, "removed")));
            getNode(A).callReplica(replica -> replica.proposeMembership(removal));
        });
    }

    @Test
    void excludedLeaderCountsNoUnverifiedNodeAndYields() {
        script.enterRaftPhase(A);
        excludeListeningNodes(D, E);
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.REBOOT));
        int entryCount = script.getCluster().getHistory().size();

        assertThat(tryElectAmong(D, A, B, C, E)).isTrue();

        assertThat(script.getCluster().getHistory()).hasSize(entryCount);
        assertRecovers(A, B, C, D, E);
    }

    @Test
    void snapshotHoldsTheExclusion() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        excludeNodes(D, E);
        commitWrites(A, 60);

        List.of(A, B).forEach(nodeId -> getNode(nodeId).restartProcess(CrashKind.PROCESS));
        getNode(C).restartProcess(CrashKind.REBOOT);

        assertRecovers(A, B, C);
    }

    @Test
    void onlyFiveVotersExcludeANode() {
        useSettings(LONG_LEASE.withNodeCount(4));
        script.enterRaftPhase(A);

        script.runOnly(A, B, C).runFor(SECOND);
        proposeExclusion(D);

        assertThat(getState(A).getMembership().listExcluded()).isEmpty();
    }

    /** A, D and E are a majority after {@code change}, and meet the recovery quorum only in A's old disk. */
    private void assertRecoveryEndsBefore(Runnable change) {
        script.enterRaftPhase(A);
        Interceptor replies = excludeListeningNodes(D, E);
        DiskImage image = getNode(A).getDisk().copyImage();
        script.runOnly(A, D, E);
        replies.releasePackets();
        script.runFor(0);
        change.run();
        WriteAttempt write = submitWriteAmong(A, D, E);

        rebootWithOldDisk(A, image);

        assertRecovers(A, B, C);
        assertThat(write.isAcknowledged()).isFalse();
    }

    private void assertOldCopyAndExcludedNodesConfirmNoRecall() {
        script.runOnly(A, B, C);
        DiskImage copy = moveToSecondHost(C);

        assertRecovers(A, B, C);

        // No message with the new generation stays in transit.
        script.runOnly().runFor(SECOND);
        startCopyOnFirstHost(C, copy);
        assertThat(getNode(C).getLowestStatus()).isEqualTo(DiskStatus.CURRENT);

        script.runOnly(C, D, E);

        for (int nodeId : List.of(C, D)) {
            assertThat(script.waitForAnswer(script.submitRecall(nodeId)).isServed())
                    .isFalse();
        }
    }

    /** Cuts off {@code nodeIds} before their exclusion. */
    private void excludeNodes(int... nodeIds) {
        List<Integer> excludedIds = Arrays.stream(nodeIds).boxed().toList();
        script.runOnly(List.of(A, B, C, D, E).stream()
                .filter(nodeId -> !excludedIds.contains(nodeId))
                .mapToInt(Integer::intValue)
                .toArray());
        commitExclusion(nodeIds);
    }

    /** The nodes receive their exclusion, because only their replies are held. */
    private Interceptor excludeListeningNodes(int... nodeIds) {
        Interceptor replies =
                holdMessages(MessageFilter.ofType(Message.AppendReply.class).from(nodeIds));
        commitExclusion(nodeIds);
        replies.stopIntercepting();
        return replies;
    }

    private void commitExclusion(int... nodeIds) {
        script.runFor(SECOND);
        proposeExclusion(nodeIds);
        proposeExclusion(nodeIds);
        script.replicateLogs();
        assertThat(script.getCluster().getMembership().exclusion().hasReached(NodeMasks.toMask(nodeIds)))
                .isTrue();
    }

    private void proposeExclusion(int... nodeIds) {
        getNode(A).callReplica(replica -> replica.proposeExclusion(NodeMasks.toMask(nodeIds)));
        exchangeMessages();
    }

    /** Sends a write to the first of {@code nodeIds}. */
    private WriteAttempt submitWriteAmong(int... nodeIds) {
        return script.waitForAnswer(script.runOnly(nodeIds).submitWrite(nodeIds[0]));
    }

    /** The first of {@code nodeIds} campaigns once no rebooted node acts as stale, and may then commit. */
    private boolean tryElectAmong(int... nodeIds) {
        script.runOnly(nodeIds).runFor(6 * SECOND);
        boolean isElected = script.tryElectLeader(nodeIds[0], RAFT, 3);
        script.runFor(SECOND);
        return isElected;
    }

    private void assertRecovers(int... nodeIds) {
        script.runOnly(nodeIds).allowElections();
        script.runFor(10 * SECOND);
        for (int nodeId : nodeIds) {
            assertThat(getNode(nodeId).getLowestStatus()).isEqualTo(DiskStatus.CURRENT);
        }
        new LivenessCheck(script)
                .requireProgress(Arrays.stream(nodeIds).mapToObj(this::getNode).toList());
    }

    /** Returns the copy that matches the first host's witness. */
    private DiskImage moveToSecondHost(int nodeId) {
        getNode(nodeId).crashProcess(CrashKind.PROCESS);
        DiskImage copy = getNode(nodeId).getDisk().copyImage();
        getNode(nodeId).getDisk().moveToHost(SECOND_HOST);
        getNode(nodeId).startProcess();
        return copy;
    }

    private void startCopyOnFirstHost(int nodeId, DiskImage copy) {
        getNode(nodeId).getDisk().restoreImage(copy);
        getNode(nodeId).getDisk().moveToHost(FIRST_HOST);
        getNode(nodeId).startProcess();
    }
}
