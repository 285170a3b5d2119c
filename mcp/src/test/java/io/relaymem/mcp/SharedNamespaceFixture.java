package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;

/** Node processes, and an application that uses the same namespace as the MCP server. Each test finds it empty. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedNamespaceFixture {
    static final String NAMESPACE = "u1";

    LocalCluster cluster;
    private RelaymemClient application;

    @BeforeAll
    void startCluster() {
        cluster = LocalCluster.start(
                Path.of("target", "clusters", UUID.randomUUID().toString()),
                ClusterOptions.builder()
                        .nodeCount(3)
                        .basePort(FreePorts.findBasePort())
                        .build());
        application = RelaymemClient.connect("127.0.0.1:" + cluster.getNode(1).respPort());
    }

    @AfterAll
    void stopCluster() {
        Optional.ofNullable(application).ifPresent(RelaymemClient::close);
        cluster.destroy();
    }

    @BeforeEach
    void forgetMemories() {
        applyChanges(Change.forgetAll());
    }

    static float[] createApplicationVector() {
        float[] vector = new float[64];
        vector[63] = 7;
        return vector;
    }

    void applyChanges(Change... changes) {
        application.write(NAMESPACE, changes);
    }

    Memory getMemory(String id) {
        return application.get(NAMESPACE, id).orElseThrow();
    }

    List<Memory> listMemories() {
        return application
                .recall(NAMESPACE, Query.list().withLimit(1_000).withAllFields())
                .memories();
    }

    /** Gives the memory the text hash that release c1a6d1b stored for every text. */
    void writePlainTextHash(String id) {
        Memory stored = getMemory(id);
        String hash =
                Hashing.sha256().hashString(stored.text(), UTF_8).toString().substring(0, 16);
        applyChanges(Change.update(id)
                .withTags(stored.tags().stream()
                        .map(tag -> tag.contains("#") ? tag.replaceFirst("\\..*", "." + hash) : tag)
                        .toArray(String[]::new)));
    }

    /** Leaves the memory as release 0.1.0 stored it. */
    void removeFingerprint(String id) {
        applyChanges(Change.update(id)
                .withTags(getMemory(id).tags().stream()
                        .filter(tag -> !tag.contains("#"))
                        .toArray(String[]::new)));
    }
}
