package io.relaymem.cli.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.HashSlots;
import io.relaymem.api.Limits;
import io.relaymem.cli.clients.ClientWorkload.Acknowledgement;
import io.relaymem.client.Change;
import io.relaymem.client.NamespacedMemory;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.ClusterOptions;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalFleet;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Clients that are given one address of a fleet of two clusters. */
class ClientFleetTest {
    private static final int CLUSTER_COUNT = 2;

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
