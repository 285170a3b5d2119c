package io.relaymem.simulator.scenario;

import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.ReplacementRequest;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.network.MessageFilter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a power failure, node E does not return. The other nodes wait until the operator replaces its machine. */
class AbsentNodeTest extends Scenario {
    private static final Generation SECOND_MACHINE = new Generation(1, "second");

    @Test
    void replacementCompletesTheQuorumBeforeItsDownloadEnds() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterRaftPhase(E);
        commitWrites(E, 50);
        holdMessages(MessageFilter.ofType(Message.ChunkReply.class));

        replaceEAfterPowerFailure();

        assertThat(getState(E).getStatus(Layer.RAFT)).isEqualTo(DiskStatus.STALE);
    }

    @Test
    void replacementCompletesTheLeaseQuorum() {
        script.enterShadowPhase(E, A);

        replaceEAfterPowerFailure();

        assertThat(getNode(A).getView().phase()).isEqualTo(Phase.SHADOW);
    }

    @Test
    void replacementCompletesTheSealQuorum() {
        script.enterShadowPhase(E, A);
        commitIntent(A).stopIntercepting();

        replaceEAfterPowerFailure();

        assertThat(getNode(A).getView().phase()).isEqualTo(Phase.RAFT);
    }

    @Test
    void quarantinedNodeWithTheLongestLogCanBeReplaced() {
        getNode(E).setDigestDiverged(true);
        script.enterRaftPhase(E);
        var reports = holdMessages(packet -> packet.receiver() == E
                && (packet.message() instanceof Message.DigestReport
                        || packet.message() instanceof Message.DigestConflict));
        script.waitForAnswer(script.getCluster().submitMigration(A, null));
        appendInIsolation(E);
        deliverHeldMessages(reports, E);
        script.replicateLogs();
        assertThat(getState(E).isQuarantined()).isTrue();
        assertThat(getState(E).getEnd()).isGreaterThan(getState(A).getEnd());
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.REBOOT));
        script.runAll().allowElections();
        script.runFor(9 * SECOND);

        replaceEAfterPowerFailure();
    }

    private void replaceEAfterPowerFailure() {
        script.getCluster().getNodes().forEach(node -> node.restartProcess(CrashKind.REBOOT));
        getNode(E).crashProcess(CrashKind.REBOOT);
        script.runAll().allowElections();
        script.runFor(9 * SECOND);
        assertThat(getNode(A).getView().leader()).isEqualTo(ClusterView.NO_NODE);

        List<MaintenanceOutcome> outcomes = new ArrayList<>();
        ReplacementRequest request = new ReplacementRequest(E, SECOND_MACHINE.address(), false);
        getNode(A).callReplica(replica -> replica.replaceMachine(request, outcomes::add));
        script.runUntil("the command is answered", () -> !outcomes.isEmpty());
        assertThat(outcomes.getFirst()).isInstanceOf(MaintenanceOutcome.Done.class);
        script.getCluster().replaceMachine(E, SECOND_MACHINE);
        getNode(E).startProcess();

        script.runFor(3 * SECOND);
        assertThat(getNode(A).getView().leader()).isNotEqualTo(ClusterView.NO_NODE);
        WriteAttempt write = script.submitWrite(getNode(A).getView().leader());
        assertThat(script.waitForAnswer(write).isAcknowledged()).isTrue();
    }
}
