package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.network.MessageFilter;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** After the handoff, a digest difference of node E is found without a command, and no check passes until it has ended. */
class DigestVerdictTest extends Scenario {
    @BeforeEach
    void injectDifference() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(A);
        getNode(E).setDigestDiverged(true);
    }

    @Test
    void differenceSurvivesRestartsWhileItsNodeIsDown() {
        assertUnresolvedNodes(A, E);
        getNode(E).crashProcess(CrashKind.PROCESS);
        commitWrites(A, 40);
        List.of(A, B, C, D).forEach(nodeId -> getNode(nodeId).restartProcess(CrashKind.PROCESS));
        script.electLeader(A, RAFT);

        assertUnresolvedNodes(B, E);
        resolveDifference();
        List.of(A, B, C, D, E).forEach(nodeId -> getNode(nodeId).restartProcess(CrashKind.PROCESS));
        script.runOnly(A, B, C, D).electLeader(A, RAFT);
        assertUnresolvedNodes(B);
    }

    @Test
    void nodeThatMissedTheCheckLearnsTheDifference() {
        getNode(B).crashProcess(CrashKind.PROCESS);
        assertUnresolvedNodes(A, E);
        getNode(E).crashProcess(CrashKind.PROCESS);
        restartWithEmptyDisk(B);

        assertUnresolvedNodes(B, E);
        resolveDifference();
    }

    @Test
    void differenceIsDurableWhenItIsReported() {
        holdMessages(MessageFilter.ofType(Message.DigestReport.class).to(A, C, D, E));
        assertUnresolvedNodes(B, E);
        getNode(B).restartProcess(CrashKind.PROCESS);

        assertThat(getNode(B).getReplica().getProgress().digestDifferenceIndex())
                .isPositive();
        resolveDifference();
    }

    @Test
    void equalDigestsOfAMinorityPassNoCheck() {
        holdMessages(MessageFilter.ofType(Message.DigestReport.class).from(C, D, E));

        assertThat(checkDigests(A)).isInstanceOf(MigrationOutcome.Unavailable.class);
        resolveDifference();
    }

    @Test
    void differingNodeIsQuarantinedWithoutACommand() {
        script.runFor(61 * SECOND);

        assertThat(getState(E).isQuarantined()).isTrue();
        assertThat(getNode(E).getView().servesRecalls()).isFalse();
        resolveDifference();
    }

    @ParameterizedTest
    @ValueSource(ints = {A, E})
    void nodeThatAppliesAWriteDifferentlyIsQuarantinedWithinASecond(int nodeId) {
        getNode(E).setDigestDiverged(false);
        assertUnresolvedNodes(A);
        script.runFor(2 * SECOND);
        getNode(nodeId).setDigestDiverged(true);

        commitWrites(A, 1);
        script.runFor(SECOND);

        assertThat(script.getCluster().getNodes())
                .filteredOn(node -> node.getState().isQuarantined())
                .containsExactly(getNode(nodeId));
        getNode(nodeId).setDigestDiverged(false);
        script.allowElections();
        resolveDifference();
    }

    @Test
    void equalSamplesStartNoCheck() {
        getNode(E).setDigestDiverged(false);
        assertUnresolvedNodes(A);
        int entryCount = script.getCluster().getHistory().size();

        for (int count = 0; count < 3; count++) {
            commitWrites(A, 1);
            script.runFor(SECOND);
        }

        assertThat(script.getCluster().getHistory()).hasSize(entryCount + 3);
    }

    @Test
    @ExpectedToFail(value = "a recall does not wait for a comparison of digests", withExceptions = AssertionError.class)
    void differingNodeServesNoRecall() {
        commitWrites(A, 1);
        boolean isServed = script.waitForAnswer(script.submitRecall(E)).isServed();
        resolveDifference();

        assertThat(isServed).isFalse();
    }

    @Test
    void idleClusterRepeatsNoCheck() {
        getNode(E).setDigestDiverged(false);
        assertUnresolvedNodes(A);
        int entryCount = script.getCluster().getHistory().size();

        script.runFor(61 * SECOND);

        assertThat(script.getCluster().getHistory()).hasSize(entryCount);
    }

    private MigrationOutcome checkDigests(int nodeId) {
        return script.waitForAnswer(script.getCluster().submitMigration(nodeId, null))
                .getOutcome();
    }

    private void assertUnresolvedNodes(int checkingNodeId, Integer... expectedNodeIds) {
        assertThat(checkDigests(checkingNodeId))
                .isInstanceOfSatisfying(
                        MigrationOutcome.Checked.class,
                        result -> assertThat(result.unresolvedNodeIds()).containsExactly(expectedNodeIds));
    }

    private void resolveDifference() {
        getNode(E).setDigestDiverged(false);
        script.getNetwork().removeInterceptors();
        script.getCluster().startNodes();
        script.runAll().runFor(SECOND);
        assertUnresolvedNodes(A);
    }
}
