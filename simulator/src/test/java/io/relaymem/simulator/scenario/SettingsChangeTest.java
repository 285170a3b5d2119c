package io.relaymem.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.simulator.network.Interceptor;
import io.relaymem.simulator.network.MessageFilter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only an operator's command changes a setting. After it, every node's configuration differs from the value in force. */
class SettingsChangeTest extends Scenario {
    private static final long MAX_MEMORY_BYTES = 123_456;

    @Test
    void changeSurvivesElectionsTheHandoffSnapshotsAndRestarts() {
        useSettings(FREQUENT_SNAPSHOTS);
        script.enterShadowPhase(C, A);
        changeMaxMemory(B, MAX_MEMORY_BYTES);
        script.completeMigrationStep(A, MigrationStep.HANDOFF);
        commitWrites(A, 40);
        assertMaxMemoryOnAllNodes();

        restartWithEmptyDisk(D);
        waitUntilCurrent(D, Layer.RAFT);
        restartAndElect(D, Layer.RAFT);
        assertMaxMemoryOnAllNodes();
    }

    @Test
    void delayedChangeDoesNotUndoALaterOne() {
        script.enterLegacyPhase(C);
        Interceptor requests =
                holdMessages(MessageFilter.ofType(Message.ControlRequest.class).from(B));
        assertThat(changeMaxMemory(B, 50_000)).isInstanceOf(MaintenanceOutcome.Unavailable.class);
        assertThat(changeMaxMemory(D, MAX_MEMORY_BYTES)).isInstanceOf(MaintenanceOutcome.Done.class);

        requests.releasePackets();
        assertMaxMemoryOnAllNodes();
    }

    private MaintenanceOutcome changeMaxMemory(int nodeId, long byteCount) {
        List<MaintenanceOutcome> outcomes = new ArrayList<>();
        byte[] change = getNode(nodeId).getEngine().getSettings().encodeChange(byteCount, null);
        getNode(nodeId).callReplica(replica -> replica.changeSettings(change, outcomes::add));
        script.runUntil("the change is answered", () -> !outcomes.isEmpty());
        return outcomes.getFirst();
    }

    private void assertMaxMemoryOnAllNodes() {
        script.replicateLogs();
        assertThat(script.getCluster().getNodes())
                .extracting(node -> node.getEngine().getSettings().maxMemoryBytes())
                .containsOnly(MAX_MEMORY_BYTES);
    }
}
