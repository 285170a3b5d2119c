package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.message.RoundKind;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.network.Interceptor;
import org.junit.jupiter.api.Test;

/** The seal must stop the lease holder, and must take effect only for a handoff that will complete. */
class SealTest extends Scenario {
    @Test
    void twoSealsDoNotPermitAFence() {
        script.enterShadowPhase(C, A);
        holdMessages(selectAppends(RAFT).to(C));
        commitIntent(A).stopIntercepting();
        script.runOnly(A, B).runFor(SECOND);
        assertThat(getState(B).getHardState().sealed()).isTrue();

        script.runOnly(C, D, E).commitWrite(C);
        script.runOnly(A, B, D).replicateLogs();
    }

    @Test
    void sealThatWasLostWithItsDiskIsNotCounted() {
        script.enterShadowPhase(C, A);
        holdMessages(selectAppends(RAFT).to(C));
        Interceptor seals = commitIntent(A);
        script.runOnly(A, B);
        deliverHeldMessages(seals, B);
        restartWithEmptyDisk(B);
        script.runOnly(B, C, D, E);
        waitUntilCurrent(B, LEGACY);

        holdMessages(selectAppends(RAFT).to(B));
        script.runOnly(A, B, D);
        deliverHeldMessages(seals, D);
        script.runOnly(B, C, E).commitWrite(C);
    }

    @Test
    void uncommittedIntentSealsNothing() {
        script.enterShadowPhase(C, A);
        holdMessages(selectAppends(RAFT).from(A));
        script.getCluster().submitMigration(A, MigrationStep.HANDOFF);
        exchangeMessages();
        getNode(A).crashProcess(CrashKind.PROCESS);

        script.electLeader(B, RAFT);
        assertThat(script.waitForAnswer(script.submitWrite(C)).isAcknowledged()).isTrue();
    }

    @Test
    void copySealsANodeThatMissedTheRequest() {
        script.enterShadowPhase(C, A);
        holdMessages(selectRequests(RoundKind.SEAL).to(E));
        script.completeMigrationStep(A, MigrationStep.HANDOFF);
        script.replicateLogs();

        assertThat(getNode(E).getView().phase()).isEqualTo(Phase.RAFT);
        assertThat(getState(E).getHardState().sealed()).isTrue();
    }

    @Test
    void snapshotThatIncludesTheFenceSealsItsReceivers() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterShadowPhase(C, A);
        script.runOnly(A, B, D, E).completeMigrationStep(A, MigrationStep.HANDOFF);
        commitWrites(A, 60);
        for (int nodeId : new int[] {D, E}) {
            restartWithEmptyDisk(nodeId);
            waitUntilCurrent(nodeId, LEGACY);
            assertThat(getState(nodeId).getHardState().sealed()).isTrue();
        }

        WriteAttempt lateWrite = script.runOnly(C, D, E).submitWrite(C);
        assertThat(script.waitForAnswer(lateWrite).isAcknowledged()).isFalse();
    }

    @Test
    void sealedHolderAcknowledgesAWriteThatTheFenceIncludes() {
        script.enterShadowPhase(C, A);
        WriteAttempt write = appendInIsolation(C);
        holdMessages(selectAppends(LEGACY));
        script.runOnly(A, B, C).completeMigrationStep(A, MigrationStep.HANDOFF);

        assertThat(script.waitForAnswer(write).isAcknowledged()).isTrue();
    }
}
