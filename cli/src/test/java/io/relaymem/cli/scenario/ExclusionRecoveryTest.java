package io.relaymem.cli.scenario;

import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.check.Promise;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Once the dead nodes are excluded, service resumes by itself after all others but two have rebooted, also with old disks. */
class ExclusionRecoveryTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LocalCluster cluster;

    @Test
    void rebootsWithOldDisksBesideDeadNodesNeedNoOperatorAndLoseNoWrite() {
        cluster = fixture.startUnderLoad(ClusterOptions.builder().phase(Phase.RAFT));
        for (int nodeId : List.of(1, 2, 3)) {
            fixture.pauseNode(nodeId);
            cluster.getDisk(nodeId).saveCopy();
            fixture.resumeNode(nodeId);
        }

        fixture.killNodes(4, 5);
        waitForExclusion("[4,5]", 3);
        rebootWithOldDisks(3);
        waitForExclusion("[4,5]", 3);

        fixture.startNodes(4);
        waitForExclusion("[5]", 4);
        rebootWithOldDisks(1, 2);

        fixture.startNodes(5);
        waitForExclusion("[]", 5);
        fixture.checkHistory(Promise.P6_MINORITY, Promise.P7_FENCE);
    }

    private void rebootWithOldDisks(int... nodeIds) {
        fixture.killNodes(nodeIds);
        Arrays.stream(nodeIds).mapToObj(cluster::getDisk).forEach(disk -> {
            disk.restoreCopy();
            disk.removeWitness();
        });
        fixture.startNodes(nodeIds);
        fixture.waitForWrites();
    }

    private void waitForExclusion(String excludedJson, int currentCount) {
        Polling.waitUntil(
                currentCount + " current nodes that show the exclusion of " + excludedJson,
                ClusterFixture.TIMEOUT,
                () -> cluster.getStatuses().stream()
                                .filter(NodeStatus::isDiskCurrent)
                                .filter(status -> excludedJson.equals(
                                        status.json().at("/membership/excluded").toString()))
                                .count()
                        == currentCount);
    }
}
