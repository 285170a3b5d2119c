package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.JavaClientLoad;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster restart} as for separate machines: it knows one address, and a shell command restarts each node. */
class RemoteRestartTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @TempDir
    private Path directory;

    private LocalCluster cluster;
    private int leaderId;

    @BeforeEach
    void startCluster() {
        cluster = fixture.startCluster(ClusterOptions.builder().nodeCount(3).phase(Phase.RAFT));
        leaderId = cluster.waitForLeader(ClusterFixture.TIMEOUT);
    }

    @Test
    void rerunStartsTheNodeThatAFailedCommandLeftStopped() throws IOException {
        List<ClusterNode> formerNodes = cluster.getNodes();
        Path orderFile = directory.resolve("order");
        try (JavaClientLoad load = new JavaClientLoad(cluster)) {
            assertThat(runRestart("--command", formatNodeCommand("stop-node") + "; exit 3")
                            .errorOutput())
                    .contains("exited with status 3");
            assertThat(cluster.getStatuses()).hasSize(2);

            runRestart(
                            "--command",
                            "echo $RELAYMEM_CLUSTER $RELAYMEM_HOST $RELAYMEM_NODE >>'%s' && %s && %s"
                                    .formatted(
                                            orderFile, formatNodeCommand("stop-node"), formatNodeCommand("start-node")))
                    .requireOutput();

            load.waitForWrites();
        }
        assertThat(cluster.getNodes()).doesNotContainAnyElementsOf(formerNodes);
        assertThat(Files.readAllLines(orderFile)).hasSize(4).endsWith("c1 127.0.0.1 " + leaderId);
    }

    @Test
    void restartStopsAtANodeThatWasNotRestartedOrIsDown() throws IOException {
        Path callFile = directory.resolve("calls");
        String command = "--command=echo call >>'" + callFile + "'";

        assertThat(runRestart("--json").errorOutput()).contains("need --command");
        assertThat(runRestart(command, "--node-timeout=1").errorOutput()).contains("still runs its former process");
        assertThat(callFile).hasContent("call");

        Files.delete(callFile);
        int lastFollowerId = leaderId == 3 ? 2 : 3;
        cluster.killNodes(lastFollowerId);
        assertThat(runRestart(command).errorOutput()).contains("node " + lastFollowerId + " is unreachable");
        assertThat(callFile).doesNotExist();
    }

    private String formatNodeCommand(String subcommand) {
        return Commands.buildJavaCommand("cluster", subcommand, "--dir", fixture.getDirectory()).stream()
                .collect(Collectors.joining("' '", "'", "' --node $RELAYMEM_NODE"));
    }

    private ProgramResult runRestart(String... options) {
        List<String> arguments = new ArrayList<>(List.of(
                "cluster", "restart", "--endpoint", cluster.getNode(leaderId).formatHttpAddress()));
        arguments.addAll(List.of(options));
        return Commands.runWithEnvironment(Map.of("XDG_STATE_HOME", directory.toString()), arguments.toArray());
    }
}
