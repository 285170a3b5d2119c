package io.relaymem.cli.scenario;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.fault.NodeDisk;
import io.relaymem.verification.check.Promise;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Acknowledged writes survive SIGKILL of any two nodes or of all five, a wiped disk, and a reboot. */
class CrashRecoveryTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void killingEachPairOfNodesDuringTheMigrationLosesNoWrite() {
        LocalCluster cluster = fixture.startUnderLoad(ClusterOptions.builder());
        Map<Integer, MigrationStep> stepAfterPairsOfNode =
                Map.of(1, MigrationStep.START, 2, MigrationStep.HANDOFF, 3, MigrationStep.FINALIZE);
        for (int firstId = 1; firstId <= 5; firstId++) {
            for (int secondId = firstId + 1; secondId <= 5; secondId++) {
                fixture.killNodes(firstId, secondId);
                fixture.waitForWrites();
                fixture.startNodes(firstId, secondId);
                cluster.waitUntilServing(ClusterFixture.TIMEOUT);
            }
            Optional.ofNullable(stepAfterPairsOfNode.get(firstId)).ifPresent(fixture::runMigrationStep);
        }
        fixture.checkHistory(Promise.P6_MINORITY);
    }

    @Test
    void killingAllNodesOrWipingTheLeaderLosesNoWriteInAnyPhase() {
        LocalCluster cluster = fixture.startUnderLoad(ClusterOptions.builder().snapshotTriggerBytes(32 << 10));
        for (MigrationStep nextStep : List.of(MigrationStep.START, MigrationStep.HANDOFF, MigrationStep.FINALIZE)) {
            restartNodes(cluster, _ -> {}, fixture.listAllNodes());
            restartNodes(cluster, NodeDisk::wipe, fixture.waitForLeader());
            fixture.runMigrationStep(nextStep);
        }
        restartNodes(cluster, NodeDisk::removeWitness, fixture.listAllNodes());
        fixture.checkHistory(Promise.P6_MINORITY);
    }

    private void restartNodes(LocalCluster cluster, Consumer<NodeDisk> diskFault, int... nodeIds) {
        fixture.killNodes(nodeIds);
        Arrays.stream(nodeIds).mapToObj(cluster::getDisk).forEach(diskFault);
        fixture.startNodes(nodeIds);
        cluster.waitUntilServing(ClusterFixture.TIMEOUT);
        fixture.waitForWrites();
    }
}
