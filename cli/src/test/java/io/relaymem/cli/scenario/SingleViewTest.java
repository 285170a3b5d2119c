package io.relaymem.cli.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.Concurrency;
import io.relaymem.cli.support.FsyncBreakpoint;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.check.Promise;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** S2: while the layers name different leaders, every endpoint of a node gives the same answer. */
class SingleViewTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LocalCluster cluster;

    @Test
    void endpointsAgreeInEveryPhase() {
        cluster = fixture.startUnderLoad(
                ClusterOptions.builder().leaseMs(10_000).jvmOptions(FsyncBreakpoint.JVM_OPTIONS));
        assertServingNodesAgree(Phase.LEGACY);
        fixture.runMigrationStep(MigrationStep.START);
        Polling.waitUntil("different leaders in the two layers", ClusterFixture.TIMEOUT, this::trySeparateLeaders);
        assertServingNodesAgree(Phase.SHADOW);
        assertNodesAgreeDuringHandoff();
        assertServingNodesAgree(Phase.RAFT);
        fixture.runMigrationStep(MigrationStep.FINALIZE);
        assertServingNodesAgree(Phase.FINALIZED);
        fixture.checkHistory(Promise.P6_MINORITY);
    }

    /** A short pause costs the lease holder its Raft leadership, but not its lease. */
    private boolean trySeparateLeaders() {
        int holderId = fixture.waitForLeader();
        fixture.pauseNode(holderId);
        Polling.waitUntil("another Raft leader", ClusterFixture.TIMEOUT, () -> hasRaftLeaderOtherThan(holderId));
        fixture.resumeNode(holderId);
        Polling.waitUntil("the holder to learn of it", ClusterFixture.TIMEOUT, () -> hasRaftLeaderOtherThan(holderId));
        return fixture.waitForLeader() == holderId;
    }

    private boolean hasRaftLeaderOtherThan(int nodeId) {
        return cluster.getStatuses().stream()
                .allMatch(status -> status.json().at("/layers/raft/leader").asInt(nodeId) != nodeId);
    }

    /** The phase {@code sealing} lasts a few fsyncs, so the test releases them one by one and stops within it. */
    private void assertNodesAgreeDuringHandoff() {
        List<FsyncBreakpoint> breakpoints = cluster.getNodeIds().stream()
                .map(nodeId -> new FsyncBreakpoint(cluster, nodeId))
                .toList();
        CompletableFuture<Void> handoff = CompletableFuture.runAsync(
                () -> fixture.runMigrationStep(MigrationStep.HANDOFF), Thread::startVirtualThread);
        try {
            Polling.waitUntil("the phase sealing", ClusterFixture.TIMEOUT, () -> {
                boolean isSealing = cluster.getStatuses().stream().anyMatch(status -> status.phase() == Phase.SEALING);
                if (!isSealing) {
                    breakpoints.forEach(FsyncBreakpoint::releaseOneFsync);
                }
                return isSealing;
            });
            assertThat(checkEveryNode()).extracting(NodeStatus::phase).contains(Phase.SEALING);
        } finally {
            breakpoints.forEach(FsyncBreakpoint::close);
        }
        handoff.join();
    }

    private void assertServingNodesAgree(Phase expectedPhase) {
        Polling.waitUntil(
                "a sample of every node in phase " + expectedPhase + " with a leader",
                ClusterFixture.TIMEOUT,
                () -> checkEveryNode().stream()
                        .allMatch(status -> status.phase() == expectedPhase && status.leader() != null));
    }

    private List<NodeStatus> checkEveryNode() {
        List<ViewSample> samples =
                Concurrency.mapConcurrently(cluster.getNodeIds(), nodeId -> ViewSample.takeSample(cluster, nodeId));
        samples.forEach(sample -> sample.assertEndpointsAgree(cluster));
        return samples.stream().map(ViewSample::status).toList();
    }
}
