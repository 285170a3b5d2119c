package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.AdminResponse;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.FakeClock;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What clients and peers of a lost history get from restored real nodes. */
@ShortWarmup
class RestoreCommandTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @TempDir
    Path backupDirectory;

    private LocalCluster cluster;
    private MemoryRequests requests;

    @BeforeEach
    void startCluster() {
        cluster = fixture.startCluster(ClusterOptions.builder().nodeCount(3));
        requests = new MemoryRequests(cluster);
        requests.rememberText("a", "saved");
        requests.rememberText("b", "saved");
    }

    @Test
    void versionsIndexesAndCursorsOfALostHistoryStayInvalid() {
        Path firstBackup = createBackup("first");
        requests.rememberText("a", "lost");
        JsonNode lost = requests.rememberText("a", "lost");
        List<ObjectNode> lostRecalls = new ArrayList<>(createRecallsOfPresentState());
        restoreCluster(firstBackup, Map.of());

        JsonNode rewrite = MemoryRequests.createRemember("a", "new");
        JsonNode rewritten = requests.sendUntilSuccess(1, "remember", rewrite);
        assertError(requests.sendOnce(1, "update", createUpdate(lost)), "VERSION_MISMATCH");
        assertFollows(lost, rewritten);
        assertIndexesAreLost(lostRecalls);

        cluster.migrate(MigrationStep.START);
        JsonNode fence = cluster.migrate(MigrationStep.HANDOFF).json().required("fence");
        JsonNode updated = requests.sendUntilSuccess(2, "update", createUpdate(rewritten));
        assertFollows(rewritten, fence);
        assertThat(updated.required("index").asLong())
                .isGreaterThan(fence.required("index").asLong());
        assertThat(updated.required("epoch").asLong())
                .isGreaterThanOrEqualTo(fence.required("epoch").asLong());
        Commands.runCommand("compact", "--dir", cluster.getDirectory()).requireOutput();
        cluster.killNodes(1, 2, 3);
        cluster.getDisk(3).wipe();
        cluster.startNodes(1, 2, 3);
        cluster.waitUntilServing(ClusterFixture.TIMEOUT);
        assertIndexesAreLost(lostRecalls);

        List<ObjectNode> savedRecalls = createRecallsOfPresentState();
        Path secondBackup = createBackup("second");
        JsonNode lostAgain = requests.rememberText("a", "lost again");
        lostRecalls.addAll(createRecallsOfPresentState());
        restoreCluster(
                secondBackup, new FakeClock(backupDirectory.resolve("clock"), Duration.ofDays(-1)).getEnvironment());

        assertIndexesAreLost(lostRecalls);
        assertThat(savedRecalls)
                .allMatch(recall -> !MemoryRequests.listTexts(requests.sendUntilSuccess(3, "list", recall))
                        .isEmpty());
        assertThat(requests.sendUntilSuccess(3, "remember", rewrite)).isEqualTo(rewritten);
        assertFollows(lostAgain, requests.rememberText("a", "newest"));
        assertThat(cluster.getAdmin(1).getStatus().json().required("fence")).isEqualTo(fence);
    }

    @Test
    void nodeWithAnotherBackupOrNoneIsRefusedByName() {
        Path monday = createBackup("monday");
        requests.rememberText("a", "later");
        Path tuesday = createBackup("tuesday");
        cluster.killNodes(1, 2, 3);
        String clusterId = UUID.randomUUID().toString();
        initializeNode(1, clusterId, "--restore=" + monday);
        initializeNode(2, clusterId, "--restore=" + monday);
        initializeNode(3, clusterId, "--restore=" + tuesday);
        assertThirdNodeIsRefused("node 3 was restored from the backup " + readBackupId(tuesday), monday);

        cluster.killNodes(1, 2, 3);
        initializeNode(3, clusterId);
        assertThirdNodeIsRefused("node 3 was initialized without a backup", monday);

        cluster.killNodes(3);
        cluster.getDisk(3).wipe();
        cluster.startNode(3);
        cluster.waitUntilServing(ClusterFixture.TIMEOUT);
        requests.assertRecallOnEveryNode("a", "saved");
        assertThat(NodeStatus.findOriginConflict(cluster.getStatuses())).isEmpty();
    }

    private void assertThirdNodeIsRefused(String expectedCause, Path backup) {
        cluster.startNodes(1, 2, 3);
        Polling.waitUntil(
                "every node names the conflict",
                ClusterFixture.TIMEOUT,
                () -> cluster.getStatuses().stream()
                                .filter(status -> status.json()
                                        .at("/recovery/origin_conflict")
                                        .asText()
                                        .contains(expectedCause))
                                .count()
                        == 3);

        assertThat(Commands.runCommand("cluster", "status", "--dir", cluster.getDirectory())
                        .output())
                .contains(expectedCause, readBackupId(backup));
        // Newly initialized nodes wait for all peers, unless the operator declares them current.
        cluster.getNodeIds().forEach(nodeId -> cluster.getAdmin(nodeId).declareCurrent());
        assertThat(MemoryRequests.listTexts(requests.sendUntilSuccess(1, "get", MemoryRequests.createGet("a"))))
                .containsExactly("saved");
        assertError(requests.sendOnce(3, "get", MemoryRequests.createGet("a")), "NO_QUORUM");
        assertError(requests.sendOnce(3, "get", MemoryRequests.createGet("a").put("min_index", 0)), "NO_QUORUM");
    }

    private void initializeNode(int nodeId, String clusterId, String... options) {
        cluster.getDisk(nodeId).wipe();
        Path configFile = cluster.getConfigFile(nodeId);
        NodeConfig config = NodeConfigFile.readConfig(configFile);
        cluster.getDisk(nodeId).removeWitness();
        try {
            if (!config.clusterId().toString().equals(clusterId)) {
                FileUtils.deleteDirectory(config.witnessDir().toFile());
                Files.writeString(
                        configFile,
                        Files.readString(configFile).replace(config.clusterId().toString(), clusterId));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Commands.runCommand(Stream.concat(Stream.of("fleet", "init-node", "--config=" + configFile), Stream.of(options))
                        .toArray())
                .requireOutput();
    }

    private static String readBackupId(Path file) {
        return Commands.runCommand("backup", "verify", "--file", file, "--json")
                .requireJson()
                .required("backup_id")
                .asText();
    }

    private Path createBackup(String name) {
        Path file = backupDirectory.resolve(name);
        Commands.runCommand("backup", "create", "--dir", cluster.getDirectory(), "--file", file)
                .requireOutput();
        return file;
    }

    private void restoreCluster(Path file, Map<String, String> environment) {
        cluster.destroy();
        Commands.runWithEnvironment(
                        environment,
                        "cluster",
                        "up",
                        "--dir",
                        fixture.getDirectory(),
                        "--restore",
                        file,
                        "--nodes=3",
                        "--base-port=" + FreePorts.findBasePort())
                .requireOutput();
        cluster = LocalCluster.open(fixture.getDirectory());
        requests = new MemoryRequests(cluster);
    }

    /** Returns a list with the present index as {@code min_index}, and one with a present cursor. */
    private List<ObjectNode> createRecallsOfPresentState() {
        ObjectNode list = MemoryRequests.createGet("").put("limit", 1).without("id");
        JsonNode page = requests.sendUntilSuccess(1, "list", list);
        return List.of(
                list.deepCopy().put("min_index", page.required("index").asLong()),
                list.put("cursor", page.required("cursor").asText()));
    }

    private static ObjectNode createUpdate(JsonNode expectedWrite) {
        return MemoryRequests.createRemember("a", "updated")
                .put("if_version", expectedWrite.required("index").asLong());
    }

    private void assertIndexesAreLost(List<ObjectNode> lists) {
        for (int nodeId : cluster.getNodeIds()) {
            lists.forEach(list -> assertError(requests.sendOnce(nodeId, "list", list), "INDEX_LOST"));
        }
    }

    private static void assertError(AdminResponse response, String expectedCode) {
        assertThat(response.parseJson().at("/error/code").asText())
                .as(response.body())
                .isEqualTo(expectedCode);
    }

    private static void assertFollows(JsonNode earlier, JsonNode later) {
        for (String field : List.of("index", "epoch")) {
            assertThat(later.required(field).asLong())
                    .as(field)
                    .isStrictlyBetween(earlier.required(field).asLong(), 1L << 53);
        }
    }
}
