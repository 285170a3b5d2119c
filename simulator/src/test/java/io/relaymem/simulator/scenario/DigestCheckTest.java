package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.SnapshotLimits;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.request.ReplacementRequest;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A digest difference of node E blocks the handoff until it is resolved. */
class DigestCheckTest extends Scenario {
    @BeforeEach
    void injectDifference() {
        useSettings(ClusterSettings.DEFAULT.withSnapshotLimits(new SnapshotLimits(1000, 1000, 1000, 1 << 20, 0)));
        getNode(E).setDigestDiverged(true);
    }

    @Test
    void differenceBlocksTheHandoffUntilACheckClearsIt() {
        findDifferenceInShadow();
        getNode(E).setDigestDiverged(false);
        assertHandoffIsBlocked(A);
        resolveAndHandOff();
    }

    @Test
    void differingNodeReportsItselfAsDifferent() {
        script.enterShadowPhase(C, A);

        MigrationOutcome outcome = script.waitForAnswer(script.getCluster().submitMigration(E, null))
                .getOutcome();

        assertThat(((MigrationOutcome.Checked) outcome).nodes())
                .filteredOn(node -> node.comparison() == MigrationOutcome.Comparison.DIFFERENT)
                .map(MigrationOutcome.NodeDigest::nodeId)
                .containsExactly(E);
        resolveAndHandOff();
    }

    @Test
    void differenceSurvivesSnapshotsRestartsWipedDisksAndAnAbort() {
        findDifferenceInShadow();
        commitWrites(C, 40);
        script.allowElections();
        for (int nodeId : List.of(A, B, C, D)) {
            getNode(nodeId).restartProcess(CrashKind.PROCESS);
            script.runFor(2 * SECOND);
        }
        assertHandoffIsBlocked(A);
        restartAllNodes(CrashKind.REBOOT);
        assertHandoffIsBlocked(B);
        for (int nodeId : List.of(A, B, C, D)) {
            waitUntilAllAreCurrent();
            restartWithEmptyDisk(nodeId);
        }
        assertHandoffIsBlocked(D);
        script.completeMigrationStep(A, MigrationStep.ABORT);
        script.completeMigrationStep(A, MigrationStep.START);
        assertHandoffIsBlocked(E);
        waitUntilAllAreCurrent();
        resolveAndHandOff();
    }

    @Test
    void differenceFoundBeforeTheMigrationIsRecordedWhenItIsReported() {
        script.enterLegacyPhase(C);
        script.allowElections();
        assertThat(checkDigests(A)).containsExactly(E);
        restartAllNodes(CrashKind.PROCESS);

        script.runOnly(A, B, C, D).completeMigrationStep(A, MigrationStep.START);
        assertHandoffIsBlocked(A);
        resolveAndHandOff();
    }

    @Test
    void checkWithoutTheDifferingNodeResolvesNothing() {
        findDifferenceInShadow();
        script.runOnly(A, B, C, D);
        for (int count = 0; count < 70; count++) {
            assertThat(checkDigests(B)).containsExactly(E);
        }
        assertHandoffIsBlocked(B);
        resolveAndHandOff();
    }

    @Test
    void differenceWithoutAMajorityDigestBlocksTheHandoff() {
        script.enterShadowPhase(C, A);
        script.runOnly(A, C, E);
        assertThat(checkDigests(A)).containsExactly(A, C, E);
        assertHandoffIsBlocked(C);
        resolveAndHandOff();
    }

    @Test
    void replayOfAnEarlierEqualCheckResolvesNothing() {
        getNode(E).setDigestDiverged(false);
        script.enterShadowPhase(C, A);
        Interceptor equalReports =
                holdMessages(MessageFilter.ofType(Message.DigestReport.class).from(E));
        assertThat(checkDigests(A)).isEmpty();
        equalReports.stopIntercepting();
        getNode(E).setDigestDiverged(true);
        assertThat(checkDigests(A)).containsExactly(E);

        equalReports.releasePackets();
        script.replicateLogs();
        assertHandoffIsBlocked(A);
        resolveAndHandOff();
    }

    @Test
    void handoffWaitsForADifferenceThatOnlyItsNodeKnows() {
        findDifferenceOnlyOn(B);
        assertHandoffIsBlocked(B);
        resolveAndHandOff();
    }

    @Test
    void handoffWaitsForADifferenceThatOnlyTheLeaderKnows() {
        findDifferenceOnlyOn(A);
        assertHandoffIsBlocked(B);
        resolveAndHandOff();
    }

    @Test
    void blockedHandoffMovesNoLeadership() {
        script.enterShadowPhase(C, A);
        holdMessages(MessageFilter.ALL.to(B));
        getNode(B).freezeProcess();
        assertThat(checkDigests(A)).containsExactly(E);
        getNode(B).resumeProcess();

        for (int nodeId : List.of(B, A, C)) {
            script.getCluster().submitPreparedMigration(nodeId, MigrationStep.HANDOFF);
            exchangeMessages();
            assertThat(getNode(A).isLeader(Layer.RAFT)).isTrue();
        }
        resolveAndHandOff();
    }

    @Test
    void replacedDiskResolvesTheDifference() {
        findDifferenceInShadow();
        restartWithEmptyDisk(E);
        getNode(E).setDigestDiverged(false);
        script.runFor(2 * SECOND);
        script.completeMigrationStep(B, MigrationStep.HANDOFF);
    }

    @Test
    void replacedMachineResolvesTheDifferenceBeforeItStarts() {
        findDifferenceInShadow();
        getNode(E).crashProcess(CrashKind.PROCESS);
        script.runFor(2 * SECOND);
        getNode(B).callReplica(replica -> replica.replaceMachine(new ReplacementRequest(E, "host", false), _ -> {}));
        script.getCluster().replaceMachine(E, new Generation(1, "host"));
        script.completeMigrationStep(B, MigrationStep.HANDOFF);
    }

    private void findDifferenceInShadow() {
        script.enterShadowPhase(C, A);
        assertThat(checkDigests(A)).containsExactly(E);
    }

    /** Stops before the node has asked for the difference to be recorded. */
    private void findDifferenceOnlyOn(int nodeId) {
        script.enterShadowPhase(C, A);
        holdMessages(packet -> packet.message() instanceof Message.DigestReport && packet.receiver() != nodeId);
        script.getCluster().submitMigration(nodeId, null);
        script.runUntil(
                "the difference is known",
                () -> getNode(nodeId).getReplica().getProgress().digestDifferenceIndex() != 0);
    }

    /** Returns the nodes with an unresolved difference. */
    private List<Integer> checkDigests(int nodeId) {
        MigrationOutcome outcome = script.waitForAnswer(script.getCluster().submitMigration(nodeId, null))
                .getOutcome();
        assertThat(outcome).isInstanceOf(MigrationOutcome.Checked.class);
        return ((MigrationOutcome.Checked) outcome).unresolvedNodeIds();
    }

    private void assertHandoffIsBlocked(int nodeId) {
        MigrationAttempt handoff =
                script.waitForAnswer(script.getCluster().submitMigration(nodeId, MigrationStep.HANDOFF));
        assertThat(handoff.getOutcome())
                .isInstanceOfSatisfying(
                        MigrationOutcome.Blocked.class,
                        blocked -> assertThat(blocked.reason()).contains("digests differ"));
    }

    private void resolveAndHandOff() {
        getNode(E).setDigestDiverged(false);
        script.getNetwork().removeInterceptors();
        script.runAll().runFor(SECOND);
        assertThat(checkDigests(A)).isEmpty();
        script.completeMigrationStep(B, MigrationStep.HANDOFF);
    }

    private void restartAllNodes(CrashKind kind) {
        script.getCluster().getNodes().forEach(node -> node.crashProcess(kind));
        script.getCluster().startNodes();
    }

    private void waitUntilAllAreCurrent() {
        script.runUntil(
                "all nodes are current",
                () -> script.getCluster().getNodes().stream()
                        .allMatch(node -> node.getLowestStatus() == DiskStatus.CURRENT));
    }
}
