package io.relaymem.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.request.MigrationStep;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.network.Packet;
import org.junit.jupiter.api.Test;

/** Runs without the invariants, because they reject the digest difference that this test plants. */
class DigestCheckTest {
    @Test
    void differenceBlocksTheHandoffUntilACheckClearsIt() {
        try (SimulatedCluster cluster = new SimulatedCluster(ClusterSettings.DEFAULT, new SeededRandom(1))) {
            cluster.startNodes();
            assertThat(runCommand(cluster, MigrationStep.START)).isInstanceOf(MigrationOutcome.Done.class);
            Interceptor reports = cluster.getNetwork()
                    .interceptMessages(
                            MessageFilter.ofType(Message.DigestReport.class).from(5));
            runCommand(cluster, null);
            reports.stopIntercepting();
            reports.getPackets().forEach(packet -> cluster.getNetwork().deliverPacket(invertDigest(packet)));

            assertThat(runCommand(cluster, MigrationStep.HANDOFF)).isInstanceOf(MigrationOutcome.Blocked.class);
            runCommand(cluster, null);
            assertThat(runCommand(cluster, MigrationStep.HANDOFF)).isInstanceOf(MigrationOutcome.Done.class);
        }
    }

    private static MigrationOutcome runCommand(SimulatedCluster cluster, MigrationStep step) {
        MigrationAttempt command = cluster.submitMigration(1, step);
        cluster.getEvents().runUntil(command::isFinished, 30 * EventQueue.SECOND);
        return command.getOutcome();
    }

    private static Packet invertDigest(Packet packet) {
        Message.DigestReport report = (Message.DigestReport) packet.message();
        return packet.withMessage(new Message.DigestReport(report.index(), ~report.digest()));
    }
}
