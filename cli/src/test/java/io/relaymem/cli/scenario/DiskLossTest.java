package io.relaymem.cli.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.fault.NodeDisk;
import io.relaymem.verification.check.Promise;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nodes that lost acknowledged data never form a quorum with nodes that never had it. */
class DiskLossTest {
    /** Longer than a lease plus an election, so that a cluster that wrongly counted the nodes would have a leader. */
    private static final Duration OBSERVATION_DURATION = Duration.ofMillis(2_500);

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LocalCluster cluster;
    private MemoryRequests requests;

    @ParameterizedTest
    @EnumSource(names = {"LEGACY", "SHADOW", "RAFT"})
    void clusterWaitsForTheOnlyIntactCopyOfAWrite(Phase phase) {
        cluster = fixture.startUnderLoad(ClusterOptions.builder().phase(phase));
        requests = new MemoryRequests(cluster);
        loseTwoOfThreeCopies("empty", NodeDisk::wipe);
        loseTwoOfThreeCopies("old", NodeDisk::restoreCopy);
        loseTwoOfThreeCopies("corrupt", disk -> disk.corrupt(1));
        fixture.checkHistory(Promise.P6_MINORITY, Promise.P7_FENCE);
    }

    private void loseTwoOfThreeCopies(String memoryId, Consumer<NodeDisk> diskFault) {
        int intactId = fixture.waitForLeader();
        int[] otherIds = fixture.listOtherNodes(intactId);
        int[] damagedIds = {otherIds[0], otherIds[1]};
        Arrays.stream(damagedIds).forEach(this::saveDiskCopy);
        fixture.killNodes(otherIds[2], otherIds[3]);
        requests.rememberText(memoryId, "held by three nodes");

        fixture.killNodes(intactId, damagedIds[0], damagedIds[1]);
        Arrays.stream(damagedIds).mapToObj(cluster::getDisk).forEach(diskFault);
        fixture.startNodes(otherIds);
        Arrays.stream(otherIds)
                .mapToObj(nodeId -> CompletableFuture.runAsync(
                        () -> assertNodeKeepsRefusing(nodeId, memoryId), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        Polling.waitForValue(
                "a status that reports the missing quorum",
                ClusterFixture.TIMEOUT,
                () -> cluster.getClusterStatus().findQuorumProblem());

        fixture.startNodes(intactId);
        requests.assertRecallOnEveryNode(memoryId, "held by three nodes");
        Polling.waitUntil(
                "five current disks",
                ClusterFixture.TIMEOUT,
                () -> cluster.getStatuses().stream()
                                .filter(NodeStatus::isDiskCurrent)
                                .count()
                        == 5);
        fixture.waitForWrites();
    }

    private void saveDiskCopy(int nodeId) {
        fixture.pauseNode(nodeId);
        cluster.getDisk(nodeId).saveCopy();
        fixture.resumeNode(nodeId);
    }

    private void assertNodeKeepsRefusing(int nodeId, String memoryId) {
        Instant endTime = Instant.now().plus(OBSERVATION_DURATION);
        Polling.waitUntil("the end of the observation", ClusterFixture.TIMEOUT, () -> {
            MemoryRequests.assertRetryableError(requests.sendOnce(nodeId, "get", MemoryRequests.createGet(memoryId)));
            MemoryRequests.assertRetryableError(
                    requests.sendOnce(nodeId, "remember", MemoryRequests.createRemember("refused", "no quorum")));
            assertThat(cluster.getAdmin(nodeId).getStatus().acceptsWrites())
                    .as("accepts_writes of node %d", nodeId)
                    .isFalse();
            return Instant.now().isAfter(endTime);
        });
    }
}
