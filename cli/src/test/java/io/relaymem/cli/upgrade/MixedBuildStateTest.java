package io.relaymem.cli.upgrade;

import static io.relaymem.cli.support.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.DigestReport;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.RequestIds;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.backup.StorageClient;
import io.relaymem.config.SettingsChange;
import io.relaymem.verification.CheckedRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * At cluster version 1, this build and the previous release apply each entry alike, and load each other's snapshots. The cluster
 * starts from that release's fixture, whose request ids are old enough to be evicted.
 */
class MixedBuildStateTest {
    private static final int RELEASED_NODE = 1;
    private static final int UPGRADED_NODE = 2;

    @RegisterExtension
    final ClusterFixture archive = new ClusterFixture();

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final Random random = new Random(1);
    private final Set<String> outcomes = new HashSet<>();
    private LocalCluster cluster;

    @Test
    void digestsStayEqualWithExpiryFiltersEvictionsAndAFullMemory() throws IOException {
        PreviousRelease release = PreviousRelease.buildRelease();
        Path directory = fixture.getDirectory();
        ReleaseFixture.extractArchive(PreviousRelease.COMMIT, "raft", archive.getDirectory());
        ReleaseFixture.installCluster(archive.getDirectory(), directory);
        release.runCommand("cluster", "up", "--dir", directory).requireOutput();
        cluster = LocalCluster.open(directory);
        cluster.stopNode(UPGRADED_NODE);
        cluster.startNode(UPGRADED_NODE);
        long formerFingerprintCount = getStatusValue(RELEASED_NODE, "/request_ids/fingerprints");

        leadAndWrite(UPGRADED_NODE, 1 << 20);
        assertVersion2WritesAreRefused();
        compactAndWipe(UPGRADED_NODE, RELEASED_NODE);
        release.runCommand("cluster", "start-node", "--dir", directory, "--node", RELEASED_NODE)
                .requireOutput();
        leadAndWrite(RELEASED_NODE, 3 << 19);
        compactAndWipe(RELEASED_NODE, UPGRADED_NODE);
        cluster.startNode(UPGRADED_NODE);
        leadAndWrite(UPGRADED_NODE, 2 << 20);

        assertThat(outcomes).contains("0", "1", "MEMORY_FULL", "NOT_FOUND", "VERSION_MISMATCH");
        assertThat(getStatusValue(RELEASED_NODE, "/request_ids/fingerprints")).isGreaterThan(formerFingerprintCount);
        assertBackupOpensIn(release);
    }

    private void leadAndWrite(int leaderId, long maxMemoryBytes) {
        cluster.waitUntilServing(TIMEOUT);
        CheckedRun.repeatUntilSuccess(TIMEOUT, () -> cluster.getAdmin(leaderId).transferLeadership(leaderId));
        cluster.changeSettings(new SettingsChange(maxMemoryBytes, null));
        for (int round = 0; round < 60; round++) {
            String namespace = random.nextBoolean() ? "u2" : "tenant" + random.nextInt(40);
            sendWrite("remember", namespace, createMemory());
            sendWrite("remember", namespace, createMemory().put("if_version", 0));
            sendWrite("update", namespace, createMemory());
            sendWrite("remember", "large", createMemory().put("id", "m" + round).put("text", "x".repeat(60_000)));
            ObjectNode batch = JsonNodeFactory.instance.objectNode();
            ArrayNode operations =
                    batch.putArray("operations").add(createMemory().put("op", "remember"));
            operations.addObject().put("op", "forget").put("id", "m" + random.nextInt(8));
            sendWrite("batch", namespace, batch);
            ObjectNode forget = JsonNodeFactory.instance.objectNode();
            forget.putObject("filter").putObject("metadata").putObject("rank").put("gte", 3 + random.nextInt(3));
            sendWrite("forget-all", namespace, forget);
        }
        DigestReport report = Polling.waitForValue(
                "the digests of all nodes",
                TIMEOUT,
                () -> Optional.of(cluster.checkDigests())
                        .filter(digests -> digests.hasDifference() || digests.countEqual() == 3));
        assertThat(report.hasDifference()).as("%s", report.json()).isFalse();
        for (String pointer : List.of("/memory/logical_bytes", "/request_ids/bytes")) {
            Polling.waitUntil(
                    "equal values of " + pointer,
                    TIMEOUT,
                    () -> getStatusValue(RELEASED_NODE, pointer) == getStatusValue(UPGRADED_NODE, pointer));
        }
    }

    /** The released node could not apply their entries. */
    private void assertVersion2WritesAreRefused() {
        ObjectNode update = JsonNodeFactory.instance.objectNode().put("id", "m1");
        update.putObject("metadata_patch").put("rank", 1);
        ObjectNode forget = JsonNodeFactory.instance.objectNode();
        forget.putObject("filter").putObject("not").put("id", "m1");
        ObjectNode refresh =
                JsonNodeFactory.instance.objectNode().put("id", "m1").put("ttl_ms", 60_000);
        Map.of("update", update, "forget-all", forget, "refresh", refresh).forEach((operation, request) -> {
            request.put("namespace", "u2").put("request_id", RequestIds.generateId());
            JsonNode reply = new MemoryRequests(cluster)
                    .sendOnce(UPGRADED_NODE, operation, request)
                    .parseJson();
            assertThat(reply.at("/error/code").asText()).as("%s", reply).isEqualTo("UPGRADE_REQUIRED");
        });
    }

    /** The wiped node then needs the snapshot of {@code sourceId}, the leader. */
    private void compactAndWipe(int sourceId, int wipedId) {
        new StorageClient(cluster.getAdmin(sourceId), false).compactFiles();
        cluster.stopNode(wipedId);
        cluster.getDisk(wipedId).wipe();
    }

    private void assertBackupOpensIn(PreviousRelease release) {
        ClusterNode node = cluster.getNode(UPGRADED_NODE);
        Path backupFile = archive.getDirectory().resolve("mixed.backup");
        release.runCommand(
                        "backup",
                        "create",
                        "--endpoint=" + node.formatHttpAddress(),
                        "--token-file=" + cluster.getSecurityDirectory().getOperatorTokenFile(),
                        "--file=" + backupFile)
                .requireOutput();
        release.runCommand("backup", "verify", "--file", backupFile).requireOutput();
    }

    private ObjectNode createMemory() {
        ObjectNode memory = JsonNodeFactory.instance
                .objectNode()
                .put("id", "m" + random.nextInt(8))
                .put("text", "fact é " + random.nextLong());
        memory.putObject("metadata").put("rank", random.nextInt(5));
        memory.putArray("tags").add("tag" + random.nextInt(3));
        random.doubles(8, -1, 1).forEach(memory.putArray("vector")::add);
        return random.nextBoolean() ? memory : memory.put("ttl_ms", random.nextBoolean() ? 20 : 3_600_000);
    }

    private void sendWrite(String operation, String namespace, ObjectNode request) {
        request.put("namespace", namespace)
                .put("request_id", random.nextBoolean() ? RequestIds.generateId() : "id" + random.nextLong());
        int nodeId = 1 + random.nextInt(3);
        JsonNode reply = Polling.waitForValue(
                "a final reply to " + operation,
                TIMEOUT,
                () -> Optional.of(new MemoryRequests(cluster)
                                .sendOnce(nodeId, operation, request)
                                .parseJson())
                        .filter(json -> !json.at("/error/retryable").asBoolean()));
        assertThat(reply.at("/error/code").asText()).as("%s", reply).isNotEqualTo("INVALID_ARGUMENT");
        outcomes.add(reply.at(reply.has("error") ? "/error/code" : "/count").asText());
    }

    private long getStatusValue(int nodeId, String pointer) {
        return CheckedRun.repeatUntilSuccess(TIMEOUT, cluster.getAdmin(nodeId)::getStatus)
                .json()
                .requiredAt(pointer)
                .asLong();
    }
}
