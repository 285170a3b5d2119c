package io.relaymem.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.HashSlots;
import io.relaymem.api.Limits;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteResult;
import io.relaymem.cli.clients.ClientWorkload.Acknowledgement;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.client.Change;
import io.relaymem.client.NamespacedMemory;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.config.SettingsChange;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients that are given one address of a fleet of two clusters. */
class ClientFleetTest {
    private static final int CLUSTER_COUNT = 2;

    private static final String NAMESPACE_IN_C1 = "{u1}moving";

    private static LocalFleet fleet;
    private static Endpoint endpoint;

    @BeforeAll
    static void startFleet(@TempDir Path directory) {
        ClusterOptions.Builder options =
                ClusterOptions.builder().nodeCount(3).basePort(FreePorts.findBasePort(CLUSTER_COUNT));
        fleet = LocalFleet.start(directory, CLUSTER_COUNT, options, _ -> {});
        endpoint = new Endpoint(fleet.getClusters().getFirst().getNode(1)::getRespAddress, Optional.empty());
    }

    @AfterAll
    static void destroyFleet() {
        fleet.destroy();
    }

    @ParameterizedTest
    @EnumSource
    void clientWritesToAndRecallsFromBothClusters(ClientKind kind) {
        double initialRedirectCount = countRedirects();
        try (ClientWorkload workload = new ClientWorkload(kind, endpoint);
                RelaymemClient reader = endpoint.connectJavaClient()) {
            workload.waitForWrites();
            workload.waitForWrites();
            List<Acknowledgement> writes = workload.stopAndCheckWrites(reader);

            assertThat(writes).map(ClientFleetTest::computeClusterIndex).containsOnly(0, 1);
            // Only redis-cli has no slot map, and depends on redirects.
            double redirectsPerWrite = (countRedirects() - initialRedirectCount) / writes.size();
            assertThat(redirectsPerWrite > 0.5)
                    .as("%s redirects per write", redirectsPerWrite)
                    .isEqualTo(kind == ClientKind.REDIS_CLI);
        }
    }

    @Test
    void clientsFollowSlotsToTheOtherClusterAndBack() {
        List<ClientWorkload> workloads = Stream.of(
                        ClientKind.REDIS_CLI,
                        ClientKind.JEDIS,
                        ClientKind.LETTUCE,
                        ClientKind.RELAYMEM_PYTHON,
                        ClientKind.RELAYMEM_ASYNCIO)
                .map(kind -> new ClientWorkload(kind, endpoint))
                .toList();
        try (RelaymemClient reader = endpoint.connectJavaClient()) {
            workloads.forEach(ClientWorkload::waitForWrites);
            String requestId = RequestIds.generateId();
            WriteResult first = reader.write(NAMESPACE_IN_C1, requestId, Change.remember("m", "text"));

            for (int source = 0; source < CLUSTER_COUNT; source++) {
                moveFirstHalf(source);
                workloads.forEach(ClientWorkload::waitForWrites);
                assertThat(reader.write(NAMESPACE_IN_C1, requestId, Change.remember("m", "text")))
                        .isEqualTo(first);
                assertThat(reader.listNamespaces(NAMESPACE_IN_C1, 10, null).names())
                        .containsExactly(NAMESPACE_IN_C1);
            }

            workloads.forEach(workload -> workload.stopAndCheckWrites(reader));
        } finally {
            workloads.forEach(ClientWorkload::close);
        }
    }

    @Test
    void moveThatCannotSucceedIsRefusedBeforeItStarts() {
        ClusterAdmin source = fleet.listAdmins().getFirst();
        LocalCluster target = fleet.getClusters().getLast();
        try (RelaymemClient client = endpoint.connectJavaClient()) {
            IntStream.range(0, 20)
                    .forEach(number -> client.write("{u1}large", Change.remember("m" + number, "x".repeat(60_000))));
        }

        assertThatThrownBy(() -> source.postCommand("/v1/slots/move", createMove(8_000, 8_999, "c2")))
                .hasMessageContaining("cluster c2 already owns some of the slots 8000-8999");
        assertThatThrownBy(() -> source.postCommand("/v1/slots/move", createMove(0, 9, "c1")))
                .hasMessageContaining("to must name another cluster");
        target.changeSettings(new SettingsChange(1L << 20, null));
        try {
            assertThatThrownBy(() -> source.postCommand("/v1/slots/move", createMove(0, 8_191, "c2")))
                    .hasMessageContaining("max-memory of cluster c2 leaves");
        } finally {
            target.changeSettings(new SettingsChange(target.getOptions().maxMemoryBytes(), null));
        }
        assertThat(source.fetchJson("/v1/slots").get("outgoing").isNull()).isTrue();
    }

    private static void moveFirstHalf(int sourceIndex) {
        ClusterAdmin source = fleet.listAdmins().get(sourceIndex);
        source.postCommand("/v1/slots/move", createMove(0, 8_191, "c" + (CLUSTER_COUNT - sourceIndex)));
        Polling.waitUntil(
                "the end of the move",
                ClusterFixture.TIMEOUT,
                () -> source.fetchJson("/v1/slots")
                        .at("/ranges/0/state")
                        .asText()
                        .equals("absent"));
    }

    private static JsonNode createMove(int firstSlot, int lastSlot, String target) {
        ObjectNode request = JsonNodeFactory.instance.objectNode().put("to", target);
        request.putArray("slots").addArray().add(firstSlot).add(lastSlot);
        return request;
    }

    @Test
    void javaClientMergesAPrefixRecallOfBothClusters() {
        List<String> names =
                IntStream.range(10, 30).mapToObj(number -> "prefix/" + number).toList();
        try (RelaymemClient client = endpoint.connectJavaClient()) {
            for (int index = 0; index < names.size(); index++) {
                client.write(
                        names.get(index),
                        Change.remember("m", "text")
                                .withVector(createVector(index / 2))
                                .withUpdatedAt(Instant.ofEpochSecond(2_000_000_000 - index)));
            }
            client.write("{prefix}1", Change.remember("m", "text"));

            assertThat(client.recallPrefix(
                            "prefix/", Query.search(createVector(0)).withLimit(7)))
                    .map(NamespacedMemory::namespace)
                    .isEqualTo(names.subList(0, 7));
            assertThat(client.recallPrefix("prefix/", Query.list()))
                    .map(NamespacedMemory::namespace)
                    .isEqualTo(names.subList(0, 10));
            assertThat(client.recallPrefix("{prefix}", Query.list()))
                    .map(NamespacedMemory::namespace)
                    .containsExactly("{prefix}1");
        }
    }

    private static float[] createVector(int secondComponent) {
        return Arrays.copyOf(new float[] {1, secondComponent}, Limits.DEFAULT_DIMENSION);
    }

    private static int computeClusterIndex(Acknowledgement write) {
        return HashSlots.computeSlot(write.namespace().getBytes(StandardCharsets.UTF_8))
                * CLUSTER_COUNT
                / HashSlots.SLOT_COUNT;
    }

    private static double countRedirects() {
        String prefix = "relaymem_redirects_total ";
        return fleet.getClusters().stream()
                .flatMap(cluster -> cluster.getNodeIds().stream().map(cluster::getAdmin))
                .flatMap(admin -> admin.get("/metrics").body().lines())
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
                .sum();
    }
}
