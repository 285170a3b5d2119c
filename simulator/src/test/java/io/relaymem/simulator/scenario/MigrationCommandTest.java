package io.relaymem.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.request.MigrationStep;
import io.relaymem.simulator.cluster.MigrationAttempt;
import org.junit.jupiter.api.Test;

/** Operator commands are judged by the phase at their own log entry. */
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
}
