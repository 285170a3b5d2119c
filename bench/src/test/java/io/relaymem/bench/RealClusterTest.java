package io.relaymem.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.WriteResult;
import io.relaymem.bench.check.CheckResult;
import io.relaymem.bench.noisy.NoisyUser;
import io.relaymem.bench.relaymem.ClientProtocol;
import io.relaymem.bench.workload.Workload;
import io.relaymem.bench.workload.Workloads;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.client.Recall;
import io.relaymem.client.RelaymemClient;
import io.relaymem.client.core.Addresses;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Runs the Java client and the load generator against node processes. */
class RealClusterTest {
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(
                directory,
                ClusterOptions.builder()
                        .nodeCount(3)
                        .dimension(2)
                        .basePort(FreePorts.findBasePort())
                        .build());
    }

    @AfterAll
    static void destroyCluster() {
        cluster.destroy();
    }

    private static RelaymemClient connectClient() {
        return RelaymemClient.connect(Addresses.formatAddress(cluster.getNode(2).getRespAddress()));
    }

    @Test
    void clientWritesAndRecallsEveryField() {
        try (RelaymemClient client = connectClient()) {
            Change remember = Change.remember("m1", "thé\r\n🍵")
                    .withTags("food")
                    .withVector(3, 4)
                    .withMetadata("{\"n\":9007199254740993}")
                    .withTtl(Duration.ofHours(1))
                    .ifVersion(0);
            WriteResult saved = client.write("fields", "r1", remember);
            Memory memory = client.get("fields", "m1").orElseThrow();

            assertThat(client.write("fields", "r1", remember)).isEqualTo(saved);
            assertThat(memory)
                    .usingRecursiveComparison()
                    .isEqualTo(new Memory(
                            "m1",
                            saved.index(),
                            "thé\r\n🍵",
                            List.of("food"),
                            "{\"n\":9007199254740993}",
                            null,
                            new float[] {3, 4},
                            memory.createdAt(),
                            memory.createdAt(),
                            memory.createdAt().plus(Duration.ofHours(1))));

            client.write("fields", Change.update("m1").withTags());
            assertThatThrownBy(() -> client.write("fields", Change.forget("m1").ifVersion(saved.index())))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_MISMATCH);
            client.write("fields", Change.update("m1").withText("coffee"));
            assertThat(client.get("fields", "m1").orElseThrow())
                    .extracting(Memory::text, Memory::tags)
                    .containsExactly("coffee", List.of());
            assertThat(client.write("fields", Change.forgetAll()).count()).isOne();
            assertThat(client.get("fields", "m1")).isEmpty();
        }
    }

    @Test
    void clientPagesAndSearchesABatch() {
        try (RelaymemClient client = connectClient()) {
            WriteResult batch = client.write(
                    "batch",
                    Change.remember("a", "east").withVector(1, 0).withMetadata("{}"),
                    Change.remember("b", "north").withVector(0, 1).withTags("t"),
                    Change.remember("c", "between").withVector(3, 4).withTags("t"));

            Recall firstPage = client.recall("batch", Query.list().withLimit(2).withMinIndex(batch.index()));
            Recall secondPage = client.recall("batch", Query.list().withLimit(2).withCursor(firstPage.cursor()));
            Recall similar = client.recall(
                    "batch", Query.search(1, 0).withTags("t").withLimit(2).withMinScore(0.5));

            assertThat(firstPage.memories()).extracting(Memory::id).containsExactly("a", "b");
            assertThat(secondPage.memories()).extracting(Memory::id).containsExactly("c");
            assertThat(similar.memories()).extracting(Memory::id).containsExactly("c");
            assertThat(similar.memories().getFirst().score()).isCloseTo(0.6, within(1e-5));
        }
    }

    @ParameterizedTest
    @EnumSource
    void mainJobHasNoWrongAnswer(ClientProtocol protocol) throws IOException {
        JsonNode report = runCorrectBenchmark(6, "--workload=main-job", "--protocol=" + protocol);

        assertThat(report.get("epoch_after").asLong())
                .isGreaterThan(report.get("epoch_before").asLong());
    }

    @Test
    void plainClientsSurviveHeavyWritesAndAPausedLeader() throws IOException {
        JsonNode report = runCorrectBenchmark(
                6,
                "--workload=heavy-writes",
                "--set=client=plain",
                "--set=plain_client_count=20",
                // The handoff happens only once, and is left to main-job.
                "--set=events=[{\"at_seconds\":20,\"action\":\"pause_leader\"},{\"at_seconds\":40,\"action\":\"resume\"}]");

        assertThat(report.at("/events/0/description").asText()).startsWith("paused the leader");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--set=client=api", "--set=client=plain", "--set=java_client_count=4", "--protocol=HTTP"})
    void everyClientSendsTtlsAndTaggedSearches(String clientOption) throws IOException {
        runCorrectBenchmark(
                2,
                "--workload=expiring",
                clientOption,
                "--set=plain_client_count=4",
                "--set=events=[]",
                "--set=min_ttl_ms=1",
                "--set=max_ttl_ms=500",
                "--set=tagged_search_fraction=0.5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--set=client=api", "--set=client=plain", "--protocol=HTTP"})
    void hybridSearchesEqualTheReference(String clientOption) throws IOException {
        runCorrectBenchmark(
                1,
                "--workload=steady",
                clientOption,
                "--set=plain_client_count=4",
                "--set=hybrid_search_fraction=1",
                "--set=tagged_search_fraction=0.3");
    }

    @Test
    void noisyUserReportsChangedMemories() {
        Workload workload = Workloads.loadWorkload("noisy-user", Map.of("noisy_user_scale", "0.002"), 2);
        List<String> namespaces = NoisyUser.listNamespaces("changed-");
        try (RelaymemClient client = connectClient();
                NoisyUser user = new NoisyUser(connectClient(), workload, "changed-", 1)) {
            user.loadMemories();
            user.startLoadingExpiringMemories(Instant.now().plusSeconds(3));
            user.waitUntilLoaded();
            user.startActivities(System.nanoTime());
            CheckResult noChecks = new CheckResult(0, 0, 0, 0, 0, List.of());

            assertThat(user.waitForActivities()).hasSize(4);
            assertThat(user.addChecks(noChecks).wrongExamples()).isEmpty();

            namespaces.forEach(namespace ->
                    client.write(namespace, Change.remember("m000", "changed").withMetadata("{\"selected\":1}")));

            assertThat(String.join("\n", user.addChecks(noChecks).wrongExamples()))
                    .contains(namespaces);
        }
    }

    private static JsonNode runCorrectBenchmark(int durationSeconds, String... options) throws IOException {
        StringWriter output = new StringWriter();

        int status = new CommandLine(new BenchCommand())
                .setOut(new PrintWriter(output))
                .execute(Stream.concat(
                                Stream.of(options),
                                Stream.of(
                                        "--dir=" + cluster.getDirectory(),
                                        "--rate=500",
                                        "--json",
                                        "--duration=" + durationSeconds,
                                        "--set=warmup_seconds=0",
                                        "--set=dimension=2",
                                        "--set=exact_check_fraction=1",
                                        "--set=namespaces=[{\"count\":10,\"memories\":50,\"traffic_weight\":1}]"))
                        .toArray(String[]::new));

        JsonNode report = new ObjectMapper().readTree(output.toString());
        assertThat(report.at("/checks/wrong_examples")).isEmpty();
        assertThat(report.at("/replicas").asText()).isEqualTo("EQUAL");
        assertThat(status).isZero();
        assertThat(report.at("/checks/exact_count").asInt()).isPositive();
        return report;
    }
}
