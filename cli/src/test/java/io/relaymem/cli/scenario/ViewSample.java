package io.relaymem.cli.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.AdminClient;
import io.relaymem.admin.AdminResponse;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.RequestIds;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.LocalCluster;
import java.util.List;
import java.util.Optional;

/** What every endpoint of one node answered while its {@code view_version} stayed the same. */
record ViewSample(
        NodeStatus status, AdminResponse health, String metrics, List<String> clusterNodes, List<String> writeReply) {
    static ViewSample takeSample(LocalCluster cluster, int nodeId) {
        AdminClient admin = cluster.getAdmin(nodeId);
        ClusterNode node = cluster.getNode(nodeId);
        return Polling.waitForValue(
                "a stable view on node " + nodeId,
                ClusterFixture.TIMEOUT,
                () -> Optional.of(new ViewSample(
                                admin.getStatus(),
                                admin.get("/health"),
                                admin.get("/metrics").body(),
                                ProgramResult.runRedisCli(node, "CLUSTER", "NODES"),
                                ProgramResult.runRedisCli(
                                        node,
                                        "MEM.FORGET",
                                        MemoryRequests.NAMESPACE,
                                        "absent",
                                        "REQID",
                                        RequestIds.generateId())))
                        .filter(sample -> sample.status().viewVersion()
                                == admin.getStatus().viewVersion()));
    }

    void assertEndpointsAgree(LocalCluster cluster) {
        assertHealthAgrees();
        assertMetricsAgree();
        if (status.leader() == null) {
            assertThat(writeReply.getFirst()).startsWith("CLUSTERDOWN");
            return;
        }
        ClusterNode leader = cluster.getNode(status.leader());
        String leaderAddress = leader.formatRespAddress();
        assertThat(clusterNodes)
                .filteredOn(line -> line.contains("master"))
                .singleElement()
                .asString()
                .contains(leaderAddress);
        if (!status.acceptsWrites()) {
            assertThat(writeReply.getFirst()).startsWith("MOVED").endsWith(leaderAddress);
        } else if (!writeReply.getFirst().startsWith("CLUSTERDOWN OVERLOADED")) {
            assertThat(writeReply.getFirst())
                    .as("the epoch of the acknowledgement")
                    .isEqualTo(Long.toString(status.epoch()));
        }
    }

    private void assertHealthAgrees() {
        assertThat(health.statusCode()).isEqualTo(status.servesRecalls() ? 200 : 503);
        for (String field : List.of("view_version", "phase", "owner", "epoch", "leader", "accepts_writes")) {
            assertThat(health.parseJson().required(field))
                    .as(field)
                    .isEqualTo(status.json().required(field));
        }
    }

    private void assertMetricsAgree() {
        assertThat(metrics.lines())
                .contains(
                        "relaymem_view_version " + (double) status.viewVersion(),
                        "relaymem_phase{phase=" + status.json().required("phase") + "} 1.0",
                        "relaymem_owner{owner=" + status.json().required("owner") + "} 1.0",
                        "relaymem_epoch " + (double) status.epoch(),
                        "relaymem_leader " + status.json().required("leader").asDouble(0),
                        "relaymem_accepts_writes " + (status.acceptsWrites() ? 1.0 : 0.0));
    }
}
