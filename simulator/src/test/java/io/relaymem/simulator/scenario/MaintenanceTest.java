package io.relaymem.simulator.scenario;

import static io.relaymem.consensus.log.Layer.LEGACY;
import static io.relaymem.consensus.log.Layer.RAFT;
import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static io.relaymem.simulator.event.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Owner;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.network.MessageFilter;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A planned change of leader waits for no lease and no timeout, and refuses no write. */
class MaintenanceTest extends Scenario {
    @ParameterizedTest
    @EnumSource
    void followerTakesTheTransferCommand(Layer layer) {
        useSettings(LONG_LEASE);
        script.enterShadowPhase(A, A);
        if (layer == RAFT) {
            script.completeMigrationStep(B, MigrationStep.HANDOFF);
        }

        List<MaintenanceOutcome> outcomes = requestTransfer(B, D);
        WriteAttempt write = script.getCluster().submitWrite(B, script.createWrite(Script.NAMESPACE), true);
        script.runFor(20 * MILLISECOND);

        assertThat(outcomes).containsExactly(new MaintenanceOutcome.Done());
        assertThat(getNode(D).getView().acceptsWrites()).isTrue();
        assertThat(write.isAcknowledged()).isTrue();
    }

    @Test
    void successorsRequestMayOvertakeTheResignation() {
        useSettings(LONG_LEASE);
        script.enterLegacyPhase(A);
        holdMessages(MessageFilter.ofType(Message.Resignation.class).from(A).to(B, C, E));

        requestTransfer(A, D);
        script.runFor(20 * MILLISECOND);

        assertThat(getNode(D).getView().acceptsWrites()).isTrue();
    }

    @Test
    void leaderStaysIfTheTargetIsNotCurrent() {
        script.enterRaftPhase(A);
        holdMessages(MessageFilter.ofType(Message.ControlRequest.class));
        restartWithEmptyDisk(D);
        script.runFor(SECOND);

        List<MaintenanceOutcome> outcomes = requestTransfer(B, D);
        script.runFor(4 * SECOND);

        assertThat(outcomes).singleElement().isInstanceOf(MaintenanceOutcome.Unavailable.class);
        assertThat(getNode(A).getView().acceptsWrites()).isTrue();
    }

    @Test
    void leaderResignsOnlyToANodeThatAcceptsClients() {
        script.enterRaftPhase(A);
        List.of(B, C, E).forEach(nodeId -> getNode(nodeId).callReplica(replica -> replica.setAcceptsClients(false)));
        exchangeMessages();

        requestTransfer(A, ClusterView.NO_NODE);
        script.runFor(20 * MILLISECOND);

        assertThat(getNode(D).getView().acceptsWrites()).isTrue();
    }

    @Test
    void stoppingNodePassesOnBothLayersAndCampaignsNoMore() {
        useSettings(LONG_LEASE);
        script.enterShadowPhase(A, A);
        AtomicBoolean isReady = new AtomicBoolean();

        getNode(A).callReplica(replica -> replica.prepareStop(() -> isReady.set(true)));
        script.runFor(20 * MILLISECOND);

        assertThat(isReady).isTrue();
        ClusterView.Layers layers = getNode(A).getView().layers();
        assertThat(List.of(layers.legacyLeader(), layers.raftLeader())).doesNotContain(A, ClusterView.NO_NODE);
        assertThat(script.tryElectLeader(A, RAFT, 2)).isFalse();
    }

    @Test
    void wipedNodeNamesNoOwnerUntilItKnowsOne() {
        useSettings(LONG_LEASE);
        script.enterShadowPhase(A, C);
        script.runOnly(C, D, E).completeMigrationStep(C, MigrationStep.HANDOFF);
        script.runOnly(A).runFor(SECOND);
        restartWithEmptyDisk(B);

        script.runOnly(A, B).replicateLogs();
        assertThat(getState(B).getLayer(LEGACY).getLeaderId()).isEqualTo(A);
        assertThat(getNode(B).getView())
                .extracting(ClusterView::phase, ClusterView::owner, ClusterView::leader)
                .containsExactly(Phase.UNKNOWN, Owner.NONE, ClusterView.NO_NODE);

        script.runAll().replicateLogs();
        assertThat(getNode(B).getView().phase()).isEqualTo(Phase.RAFT);
    }

    private List<MaintenanceOutcome> requestTransfer(int nodeId, int targetId) {
        List<MaintenanceOutcome> outcomes = new ArrayList<>();
        getNode(nodeId).callReplica(replica -> replica.requestTransfer(targetId, outcomes::add));
        return outcomes;
    }
}
