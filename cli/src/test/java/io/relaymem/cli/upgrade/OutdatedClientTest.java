package io.relaymem.cli.upgrade;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cluster.LocalCluster;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes tell the clients of the previous release, which cannot follow a move of slots, from all others. */
class OutdatedClientTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void countsTheReleasedClientsWhileTheyAreConnected() {
        PreviousRelease release = PreviousRelease.buildRelease();
        LocalCluster cluster =
                fixture.startCluster(ClusterOptions.builder().nodeCount(3).phase(Phase.RAFT));
        String address = cluster.getNode(1).formatRespAddress();

        for (Supplier<ClientProcess> starter : List.<Supplier<ClientProcess>>of(
                () -> ClientProcess.startJavaClient(release, address, fixture.getDirectory()),
                () -> ClientProcess.startPythonClient(release, address, fixture.getDirectory()))) {
            try (ClientProcess client = starter.get()) {
                client.waitForWrites();
                // After a reply that takes 0.3 s, the Python client has no connection until its next attempt.
                Polling.waitUntil(
                        "the client's host to be listed",
                        ClusterFixture.TIMEOUT,
                        () -> listOutdatedHosts(cluster).contains("127.0.0.1"));
            }
            Polling.waitUntil(
                    "the connections to close",
                    ClusterFixture.TIMEOUT,
                    () -> listOutdatedHosts(cluster).isEmpty());
        }
    }

    private static List<String> listOutdatedHosts(LocalCluster cluster) {
        return cluster.getNodeIds().stream()
                .map(nodeId -> cluster.getAdmin(nodeId)
                        .post("/v1/clients/outdated", "")
                        .requireSuccess())
                .flatMap(reply -> reply.get("hosts").valueStream())
                .map(JsonNode::asText)
                .toList();
    }
}
