package io.relaymem.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.LivenessCheck;
import io.relaymem.simulator.script.Script;
import org.junit.jupiter.api.Test;

/** S1: a lease holder is suspended across the handoff, and resumes with a lease that is valid on its own clock. */
class FrozenLeaseHolderTest {
    private static final int HOLDER = 1;
    private static final int RAFT_LEADER = 2;

    @Test
    void onlyTheSealStopsAHolderWhoseClockWasFrozen() {
        try (Script script = new Script(ClusterSettings.DEFAULT.withTimeouts(Timeouts.createDefault(10_000)), 1)) {
            script.enterShadowPhase(HOLDER, RAFT_LEADER);
            script.commitWrite(HOLDER);

            script.runOnly(2, 3, 4, 5).completeMigrationStep(RAFT_LEADER, MigrationStep.HANDOFF);
            script.commitWrite(RAFT_LEADER);
            WriteAttempt lateWrite = script.submitWrite(HOLDER);
            RecallAttempt lateRecall = script.submitRecall(HOLDER);
            script.runFor(8 * EventQueue.SECOND);

            // The holder reaches every node but hears nothing of Raft, so it cannot stop itself.
            script.getNetwork()
                    .interceptMessages(MessageFilter.ALL.from(RAFT_LEADER).to(HOLDER));
            EntryLog holderLog = script.getNode(HOLDER).getState().getLog(Layer.LEGACY);
            long lastIndexBeforeResume = holderLog.getLastIndex();
            script.runAll().replicateLogs();

            assertThat(script.getNode(HOLDER).getView().acceptsWrites()).isTrue();
            assertThat(holderLog.getLastIndex()).isEqualTo(lastIndexBeforeResume + 1);
            assertThat(lateWrite.isFinished()).isFalse();
            assertThat(lateRecall.isServed()).isFalse();

            new LivenessCheck(script).endFaults().requireProgress();
            assertThat(lateWrite.getOutcome()).isEqualTo(new WriteOutcome.Redirected(RAFT_LEADER));
            assertThat(lateWrite.isCommitted()).isFalse();
        }
    }
}
