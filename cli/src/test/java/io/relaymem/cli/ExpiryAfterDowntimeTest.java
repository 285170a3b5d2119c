package io.relaymem.cli;

import static io.relaymem.verification.FileSearch.findFilesContaining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.AdminResponse;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Many memories expire while no node runs. From the first write after a restart or a restore on, all are absent. */
@ShortWarmup
class ExpiryAfterDowntimeTest {
    private static final int BATCH_COUNT = 50;
    private static final int BATCH_SIZE = 1_000;
    private static final long TTL_MS = 6_000;
    private static final String TEXT = "a text that expires";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @RegisterExtension
    final ClusterFixture restoredFixture = new ClusterFixture();

    @TempDir
    Path backupDirectory;

    @Test
    void expiredMemoriesAreNotRevivedAfterARestartOrARestore() throws InterruptedException {
        LocalCluster cluster = fixture.startCluster(ClusterOptions.builder().nodeCount(3));
        MemoryRequests requests = new MemoryRequests(cluster);
        requests.rememberText("kept", "permanent");
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            requests.sendUntilSuccess(1, "batch", createBatch(batch));
        }
        requests.sendUntilSuccess(
                1, "remember", MemoryRequests.createRemember("last", TEXT).put("ttl_ms", TTL_MS));
        Path backupFile = backupDirectory.resolve("backup");
        Commands.runCommand("backup", "create", "--dir", cluster.getDirectory(), "--file", backupFile)
                .requireOutput();
        cluster.killNodes(1, 2, 3);
        Thread.sleep(TTL_MS + 1_000);

        cluster.startNodes(1, 2, 3);
        assertOnlyThePermanentMemoryExists(cluster);
        cluster.waitUntilServing(ClusterFixture.TIMEOUT);
        Commands.runCommand("compact", "--dir", cluster.getDirectory()).requireOutput();
        assertThat(findFilesContaining(cluster.getDirectory(), TEXT)).isEmpty();
        cluster.killNodes(1, 2, 3);

        Commands.runCommand(
                        "cluster",
                        "up",
                        "--dir",
                        restoredFixture.getDirectory(),
                        "--restore",
                        backupFile,
                        "--nodes=3",
                        "--base-port=" + FreePorts.findBasePort())
                .requireOutput();
        assertOnlyThePermanentMemoryExists(LocalCluster.open(restoredFixture.getDirectory()));
    }

    private static void assertOnlyThePermanentMemoryExists(LocalCluster cluster) {
        MemoryRequests requests = new MemoryRequests(cluster);
        JsonNode update = MemoryRequests.createRemember("last", "revived").put("ttl_ms", 1_000_000);
        AdminResponse response = Polling.waitForValue(
                "the result of the update",
                ClusterFixture.TIMEOUT,
                () -> Optional.of(requests.sendOnce(1, "update", update))
                        .filter(reply ->
                                !reply.parseJson().at("/error/retryable").asBoolean()));
        assertThat(response.parseJson().at("/error/code").asText())
                .as(response.body())
                .isEqualTo("NOT_FOUND");
        JsonNode recall = MemoryRequests.createGet("").without("id");
        for (int nodeId : cluster.getNodeIds()) {
            assertThat(requests.sendUntilSuccess(nodeId, "count", recall)
                            .required("count")
                            .asLong())
                    .isEqualTo(1);
            assertThat(MemoryRequests.listTexts(requests.sendUntilSuccess(nodeId, "list", recall)))
                    .containsExactly("permanent");
            assertThat(requests.sendUntilSuccess(nodeId, "namespaces", JsonNodeFactory.instance.objectNode())
                            .required("namespaces"))
                    .map(JsonNode::asText)
                    .containsExactly(MemoryRequests.NAMESPACE);
        }
    }

    /** Half of the batches have a namespace of their own. */
    private static JsonNode createBatch(int batch) {
        ObjectNode request = MemoryRequests.createForget("").without("id");
        if (batch % 2 == 1) {
            request.put("namespace", "user" + batch);
        }
        ArrayNode operations = request.putArray("operations");
        for (int number = batch * BATCH_SIZE; number < (batch + 1) * BATCH_SIZE; number++) {
            operations
                    .addObject()
                    .put("op", "remember")
                    .put("id", "m" + number)
                    .put("text", TEXT)
                    .put("ttl_ms", TTL_MS);
        }
        return request;
    }
}
