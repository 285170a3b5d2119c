package io.relaymem.cli;

import static io.relaymem.cli.Commands.assertOneLineError;
import static io.relaymem.cli.Commands.runCommand;
import static io.relaymem.cli.support.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.config.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code cluster set} and {@code fleet set}, and the events that must not change a setting. */
@ShortWarmup
class SettingsCommandTest {
    private static final long MIB = 1 << 20;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @TempDir
    private Path directory;

    private LocalCluster cluster;

    @AfterEach
    void destroyFleet() {
        LocalFleet.open(directory).destroy();
    }

    @Test
    void onlyTheCommandChangesASetting() throws IOException {
        runCommand(
                        "fleet",
                        "up",
                        "--dir",
                        directory,
                        "--clusters=1",
                        "--nodes=3",
                        "--max-memory=1m",
                        "--base-port",
                        FreePorts.findBasePort())
                .requireOutput();
        cluster = LocalFleet.open(directory).getClusters().getFirst();

        electANodeWithAnotherFile();
        refuseBadValues();
        changeWithTheDirectory();
        changeWithAnEndpoint();
        restoreWithAnotherLimit();
    }

    private void electANodeWithAnotherFile() throws IOException {
        Path configFile = cluster.getConfigFile(3);
        Files.writeString(configFile, Files.readString(configFile).replace(" " + MIB, " " + 2 * MIB));
        cluster.stopNode(3);
        cluster.startNode(3);
        cluster.waitUntilServing(TIMEOUT);
        cluster.getAdmin(3).transferLeadership(3);

        assertMaxMemoryOnAllNodes(cluster, MIB);
        assertThat(runCommand("fleet", "status", "--dir", directory).requireOutput())
                .contains("node 3 has max_memory_bytes 2097152 in its file, but 1048576 is in force");
        assertThat(cluster.getAdmin(3).get("/metrics").body()).contains("\nrelaymem_config_differs 1");
    }

    private void refuseBadValues() {
        for (String body : List.of(
                "{}",
                "{\"max_memory_bytes\":-1}",
                "{\"fingerprint_retention_ms\":5}",
                "{\"max_fingerprints\":-1}",
                "{\"dimension\":3}")) {
            assertThat(cluster.getAdmin(1).post("/v1/settings", body).statusCode())
                    .as(body)
                    .isEqualTo(400);
        }
        assertOneLineError(
                runCommand("cluster", "set", "--dir", cluster.getDirectory(), "--max-memory=0"), "max_memory_bytes");
    }

    private void changeWithTheDirectory() {
        MemoryRequests requests = new MemoryRequests(cluster);
        runCommand("cluster", "set", "--dir", cluster.getDirectory(), "--max-memory=1")
                .requireOutput();
        assertThat(requests.sendOnce(3, "remember", MemoryRequests.createRemember("m", "text"))
                        .body())
                .contains("MEMORY_FULL");

        assertThat(runCommand("fleet", "set", "--dir", directory, "--max-memory=1g", "--fingerprint-retention=2h")
                        .requireOutput())
                .isEqualTo("c1: max-memory 1073741824 bytes, fingerprint-retention 7200000 ms\n");
        requests.rememberText("m", "text");
        assertThat(runCommand("cluster", "set", "--dir", cluster.getDirectory(), "--max-fingerprints=0")
                        .requireOutput())
                .contains("max-fingerprints 0");
        assertThat(requests.sendOnce(
                                3, "forget", MemoryRequests.createForget("m").put("request_id", "r1"))
                        .body())
                .contains("MEMORY_FULL", "max-fingerprints");
        Polling.waitUntil(
                "no warning",
                TIMEOUT,
                () -> NodeStatus.listWarnings(cluster.getStatuses()).isEmpty());
        assertThat(NodeConfigFile.readConfig(cluster.getConfigFile(1))
                        .settings()
                        .snapshotMinBytes())
                .isEqualTo(16 * MIB);
    }

    private void changeWithAnEndpoint() {
        runCommand("cluster", "set", "--endpoint", cluster.getNode(1).formatHttpAddress(), "--max-memory=5m")
                .requireOutput();
        cluster.killNodes(1, 2, 3);
        runCommand("cluster", "up", "--dir", cluster.getDirectory()).requireOutput();

        assertMaxMemoryOnAllNodes(cluster, 5 * MIB);
        assertThat(NodeConfigFile.readConfig(cluster.getConfigFile(1))
                        .settings()
                        .maxMemoryBytes())
                .isEqualTo(5 * MIB);
    }

    private void restoreWithAnotherLimit() {
        Path backup = directory.resolve("c1.backup");
        runCommand("backup", "create", "--dir", cluster.getDirectory(), "--file", backup)
                .requireOutput();
        cluster.killNodes(1, 2, 3);
        runCommand(
                        "cluster",
                        "up",
                        "--dir",
                        fixture.getDirectory(),
                        "--nodes=3",
                        "--restore",
                        backup,
                        "--max-memory=7m",
                        "--base-port",
                        FreePorts.findBasePort())
                .requireOutput();

        LocalCluster restored = LocalCluster.open(fixture.getDirectory());
        assertMaxMemoryOnAllNodes(restored, 7 * MIB);
        assertThat(restored.getStatuses())
                .extracting(NodeStatus::getFingerprintRetentionMs)
                .containsOnly(7_200_000L);
    }

    /** The write and the recalls make every node apply all earlier entries. */
    private static void assertMaxMemoryOnAllNodes(LocalCluster cluster, long expectedBytes) {
        MemoryRequests requests = new MemoryRequests(cluster);
        requests.rememberText("probe", "text");
        requests.assertRecallOnEveryNode("probe", "text");
        assertThat(cluster.getStatuses())
                .extracting(NodeStatus::getMaxMemoryBytes)
                .containsOnly(expectedBytes);
    }
}
