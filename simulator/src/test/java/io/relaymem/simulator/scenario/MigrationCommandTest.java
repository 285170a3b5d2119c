package io.relaymem.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.event.EventQueue;
import org.junit.jupiter.api.Test;

/** Operator commands are validated against the phase at their own log entry. */
class MigrationCommandTest extends Scenario {
    @Test
    void intentAfterAnAbortHasNoEffect() {
        script.enterShadowPhase(C, A);
        MigrationAttempt abort = script.getCluster().submitMigration(A, MigrationStep.ABORT);
        MigrationAttempt handoff = script.waitForAnswer(script.getCluster().submitMigration(A, MigrationStep.HANDOFF));

        assertThat(abort.isDone()).isTrue();
        assertThat(handoff.getOutcome()).isInstanceOf(MigrationOutcome.Blocked.class);
        script.commitWrite(C);
    }

    @Test
    void abortAfterTheIntentHasNoEffect() {
        script.enterShadowPhase(C, A);
        MigrationAttempt handoff = script.getCluster().submitMigration(A, MigrationStep.HANDOFF);
        MigrationAttempt abort = script.waitForAnswer(script.getCluster().submitMigration(A, MigrationStep.ABORT));

        assertThat(abort.getOutcome()).isInstanceOf(MigrationOutcome.Blocked.class);
        assertThat(script.waitForAnswer(handoff).isDone()).isTrue();
    }

    @Test
    void laggingRaftLeaderHandsOffWithoutALeaseHolder() {
        script.enterShadowPhase(C, A);
        holdMessages(selectAppends(Layer.LEGACY).to(A));
        int writeCount = 2 * getState(A).getContext().getLimits().applyBatchCount();
        for (int count = 0; count < writeCount; count++) {
            script.submitWrite(C);
        }
        script.commitWrite(C);
        script.replicateLogs();
        script.runOnly(A, B, D).runFor(EventQueue.SECOND);
        assertThat(getState(B).getApplied().getClientIndex()).isGreaterThan(writeCount);

        script.completeMigrationStep(B, MigrationStep.HANDOFF);
    }

    @Test
    void nodeThatMissedTheStartHandsOffWithoutALeaseHolder() {
        script.runOnly(A, B, C, D).enterShadowPhase(C, A);
        script.runOnly(A, B, E).replicateLogs();
        assertThat(getState(E).getApplied().isRaftEnabled()).isFalse();

        script.completeMigrationStep(E, MigrationStep.HANDOFF);
    }
}
