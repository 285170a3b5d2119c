package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.Concurrency;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A user's path through the {@code cluster} commands, with {@code curl} and {@code redis-cli} as the clients. */
@ShortWarmup
class ClusterCommandTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final Path directory = fixture.getDirectory();

    @Test
    void clusterServesStockClientsAndKeepsItsStateAcrossCommands() throws IOException {
        JsonNode report = Commands.runInNewProcess(
                        "cluster",
                        "up",
                        "--dir",
                        directory,
                        "--base-port",
                        FreePorts.findBasePort(),
                        "--hosts",
                        "127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5",
                        "--phase",
                        "shadow",
                        "--json")
                .requireJson();
        assertThat(report.findValuesAsText("state")).hasSize(5).containsOnly("serving");
        assertThat(report.findValuesAsText("phase")).containsOnly("shadow");
        assertThat(Files.getPosixFilePermissions(directory.resolve("secret")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        LocalCluster cluster = LocalCluster.open(directory);
        cluster.getNodes().forEach(ClusterCommandTest::rememberAndRecallWithStockClients);
        restartNodesConcurrently(cluster, 2, 4);
        Commands.runCommand("migrate", "abort", "--dir", directory).requireOutput();

        cluster.pauseNode(1);
        Commands.runCommand("cluster", "down", "--dir", directory).requireOutput();
        assertThat(cluster.getNodeIds()).noneMatch(cluster::isRunning);
        Commands.assertOneLineError(Commands.runCommand("cluster", "status", "--dir", directory), "no node answers");

        ProgramResult restart = Commands.runCommand("cluster", "up", "--dir", directory, "--nodes", 3);
        assertThat(restart.requireOutput())
                .startsWith("phase legacy")
                .contains("127.0.0.5:" + cluster.getNode(5).httpPort());
        assertThat(restart.errorOutput()).contains("an existing cluster keeps its own");
        new MemoryRequests(cluster).assertRecallOnEveryNode("http-3", "likes tea");
    }

    private void restartNodesConcurrently(LocalCluster cluster, int... nodeIds) {
        cluster.killNodes(nodeIds);
        assertThat(Commands.runCommand("cluster", "status", "--dir", directory, "--json")
                        .requireJson()
                        .findValuesAsText("state"))
                .filteredOn("stopped"::equals)
                .hasSize(nodeIds.length);
        List<Integer> eachNodeTwice = IntStream.concat(Arrays.stream(nodeIds), Arrays.stream(nodeIds))
                .boxed()
                .toList();
        Concurrency.mapConcurrently(
                        eachNodeTwice,
                        nodeId ->
                                Commands.runInNewProcess("cluster", "start-node", "--dir", directory, "--node", nodeId))
                .forEach(ProgramResult::requireOutput);
        assertThat(cluster.getNodeIds()).allMatch(cluster::isRunning);
    }

    private static void rememberAndRecallWithStockClients(ClusterNode node) {
        String httpId = "http-" + node.id();
        String respId = "resp-" + node.id();
        assertThat(runCurl(node, "remember", MemoryRequests.createRemember(httpId, "likes tea"))
                        .required("count")
                        .asInt())
                .isOne();
        assertThat(runRedisCliUntilSuccess(
                        node,
                        "-c",
                        "MEM.REMEMBER",
                        MemoryRequests.NAMESPACE,
                        respId,
                        "REQID",
                        respId,
                        "TEXT",
                        "likes coffee"))
                .endsWith("1");

        assertThat(MemoryRequests.listTexts(runCurl(node, "get", MemoryRequests.createGet(respId))))
                .containsExactly("likes coffee");
        assertThat(runRedisCliUntilSuccess(node, "-c", "MEM.GET", MemoryRequests.NAMESPACE, httpId))
                .contains("likes tea");
    }

    private static JsonNode runCurl(ClusterNode node, String operation, JsonNode request) {
        String url = "http://%s:%d/v1/%s".formatted(node.host(), node.httpPort(), operation);
        return ProgramResult.runProgram(new ProcessBuilder(
                        "curl",
                        "--silent",
                        "--show-error",
                        "--fail",
                        "--noproxy",
                        "*",
                        "--retry",
                        "4",
                        "--header",
                        "Content-Type: application/json",
                        "--data",
                        request.toString(),
                        url))
                .requireJson();
    }

    private static List<String> runRedisCliUntilSuccess(ClusterNode node, String... arguments) {
        return Polling.waitForValue(
                "a reply other than CLUSTERDOWN",
                ClusterFixture.TIMEOUT,
                () -> Optional.of(ProgramResult.runRedisCli(node, arguments))
                        .filter(lines -> !lines.getFirst().startsWith("CLUSTERDOWN")));
    }
}
