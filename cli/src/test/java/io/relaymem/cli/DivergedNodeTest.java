package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An operator declares an old disk current while the third holder of a write is cut off. */
@ShortWarmup
class DivergedNodeTest {
    private static final int EXIT_DIVERGED = 65;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void contradictedNodeExitsAndKeepsItsFiles() throws IOException {
        try (LocalCluster cluster =
                fixture.startCluster(ClusterOptions.builder().phase(Phase.RAFT).proxyPeers(true))) {
            MemoryRequests requests = new MemoryRequests(cluster);
            forkHistory(cluster, requests);

            cluster.getNetwork().heal();
            Polling.waitUntil("node 3 to exit", ClusterFixture.TIMEOUT, () -> !cluster.isRunning(3));

            assertThat(cluster.getLogFile(3)).content().contains("node 3 has diverged");
            Commands.assertOneLineError(
                    Commands.runCommand("cluster", "start-node", "--dir", fixture.getDirectory(), "--node", 3),
                    "node 3 has diverged");
            ProgramResult restart = Commands.runInNewProcess("node", "--config", cluster.getConfigFile(3));
            assertThat(restart.exitCode()).isEqualTo(EXIT_DIVERGED);
            Path keptDirectory = Files.move(
                    cluster.getNode(3).dataDir(), fixture.getDirectory().resolve("diverged-data"));
            assertThat(keptDirectory.resolve("wal-000000000001"))
                    .content(StandardCharsets.ISO_8859_1)
                    .contains("held only by node 3");

            cluster.startNode(3);
            requests.assertRecallOnEveryNode("new", "written without node 3");
        }
    }

    @Test
    void loneRestartedNodeServesMinIndexOnlyAfterItIsDeclaredCurrent() throws IOException {
        try (LocalCluster cluster = fixture.startCluster(ClusterOptions.builder())) {
            MemoryRequests requests = new MemoryRequests(cluster);
            requests.rememberText("kept", "on every disk");
            requests.assertRecallOnEveryNode("kept", "on every disk");
            cluster.killNodes(1, 2, 3, 4, 5);
            cluster.startNode(1);
            JsonNode recall = MemoryRequests.createGet("kept").put("min_index", 0);
            assertThat(requests.sendOnce(1, "get", recall).body()).contains("NO_QUORUM");

            declareFirstNodeCurrent();

            assertThat(requests.sendOnce(1, "get", recall).parseJson().has("index"))
                    .isTrue();
        }
    }

    private void forkHistory(LocalCluster cluster, MemoryRequests requests) {
        cluster.killNodes(4, 5);
        for (int nodeId : List.of(1, 2)) {
            cluster.pauseNode(nodeId);
            cluster.getDisk(nodeId).saveCopy();
            cluster.resumeNode(nodeId);
        }
        for (int count = 0; count < 20; count++) {
            requests.rememberText("lost" + count, "held only by node 3");
        }
        cluster.getNetwork().partition(List.of(3));
        cluster.killNodes(1, 2);
        for (int nodeId : List.of(1, 2)) {
            cluster.getDisk(nodeId).restoreCopy();
            cluster.getDisk(nodeId).removeWitness();
        }
        cluster.startNodes(1, 2, 4, 5);
        Polling.waitUntil(
                "the status to ask for node 3",
                ClusterFixture.TIMEOUT,
                () -> Commands.runCommand("cluster", "status", "--dir", fixture.getDirectory())
                        .requireOutput()
                        .contains("start or reconnect"));
        declareFirstNodeCurrent();
        requests.sendUntilSuccess(4, "remember", MemoryRequests.createRemember("new", "written without node 3"));
    }

    private void declareFirstNodeCurrent() {
        Commands.runCommand(
                        "recover",
                        "declare-current",
                        "--dir",
                        fixture.getDirectory(),
                        "--node",
                        1,
                        "--accept-data-loss")
                .requireOutput();
    }
}
