package io.relaymem.simulator.scenario;

import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.request.MigrationStep;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.network.Packet;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;
import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;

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

    @Test
    void digestDifferenceBlocksTheHandoffUntilACheckClearsIt() {
        script.enterShadowPhase(C, A);
        Interceptor reports = holdMessages(MessageFilter.ofType(Message.DigestReport.class).from(E));
        script.getCluster().submitMigration(A, null);
        exchangeMessages();
        reports.stopIntercepting();
        for (Packet packet : reports.getPackets()) {
            Message.DigestReport report = (Message.DigestReport) packet.message();
            Envelope different = packet.envelope().withMessage(new Message.DigestReport(report.index(), ~report.digest()));
            script.getNetwork().deliverPacket(new Packet(packet.receiver(), different, packet.checksum()));
        }
        exchangeMessages();

        MigrationAttempt handoff = script.waitForAnswer(script.getCluster().submitMigration(B, MigrationStep.HANDOFF));
        assertThat(handoff.getOutcome()).isInstanceOf(MigrationOutcome.Blocked.class);
        script.waitForAnswer(script.getCluster().submitMigration(B, null));
        script.completeMigrationStep(B, MigrationStep.HANDOFF);
    }
}
