package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.AdminResponse;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.option.ConnectionOptions;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.HashSlots;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.config.SlotRange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The life of one fleet of three clusters. The tests are ordered, because a migration cannot be undone. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FleetCommandTest {
    private static final int CLUSTER_COUNT = 3;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private Path directory;
    private int basePort;
    private LocalFleet fleet;

    @BeforeAll
    void startFleet(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
        basePort = FreePorts.findBasePort(CLUSTER_COUNT);
        runFleet("up", "--clusters", CLUSTER_COUNT, "--nodes", 3, "--base-port", basePort)
                .requireOutput();
        fleet = LocalFleet.open(directory);
    }

    @AfterAll
    void destroyFleet() {
        LocalFleet.open(directory).destroy();
    }

    @Test
    @Order(1)
    void directoryOfOneMemberAcceptsTheOtherClustersOfItsFleet() {
        ConnectionOptions options =
                CommandLine.populateCommand(new ConnectionOptions(), "--dir=" + directory.resolve("c1"));
        String otherId = NodeConfigFile.readConfig(directory.resolve("c2/node1/config.json"))
                .clusterId()
                .toString();

        assertThat(options.acceptsClusterId(otherId)).isTrue();
        assertThat(options.acceptsClusterId("unrelated")).isFalse();
    }

    @Test
    @Order(1)
    void linkToOneMemberAcceptsTheOtherClustersOfItsFleet(@TempDir Path linkDirectory) throws IOException {
        Path link = Files.createSymbolicLink(
                linkDirectory.resolve("link"), directory.resolve("c1").toAbsolutePath());
        String otherId = NodeConfigFile.readConfig(directory.resolve("c2/node1/config.json"))
                .clusterId()
                .toString();

        assertThat(CommandLine.populateCommand(new ConnectionOptions(), "--dir=" + link)
                        .acceptsClusterId(otherId))
                .isTrue();
    }

    @Test
    @Order(1)
    void clientsReachEveryClusterFromOneAddress() {
        ClusterNode seed = getCluster(0).getNode(2);
        try (RelaymemClient client = RelaymemClient.connect(seed.formatRespAddress())) {
            for (int index = 0; index < CLUSTER_COUNT; index++) {
                String namespace = findNamespace(index);
                client.write(namespace, Change.remember("m1", "from Java"));
                ProgramResult.runRedisCli(seed, "-c", "MEM.REMEMBER", namespace, "m2", "REQID", "r1", "TEXT", "from C");

                assertThat(ProgramResult.runRedisCli(seed, "-c", "MEM.GET", namespace, "m1"))
                        .contains("from Java");
                assertThat(client.get(namespace, "m2").map(Memory::text)).contains("from C");
                LocalCluster owner = getCluster(index);
                JsonNode status =
                        owner.getAdmin(owner.waitForLeader(TIMEOUT)).getStatus().json();
                assertThat(status.at("/memory/memories").asInt()).isEqualTo(2);
                assertThat(owner.getNode(1).respPort()).isEqualTo(basePort + 100 * index + 1);
            }
        }
        assertThat(Commands.runWithEnvironment(
                                Map.of("RELAYMEM_CA_FILE", "another-fleet.pem"), "namespaces", "--dir", directory)
                        .requireOutput())
                .hasLineCount(CLUSTER_COUNT);
        assertThat(ProgramResult.runRedisCli(seed, "CLUSTER", "SLOTS"))
                .containsSubsequence("0", "5461", "5462", "10922", "10923", "16383");
        assertThat(listRedisNodeIds(seed))
                .hasSize(9)
                .isEqualTo(listRedisNodeIds(getCluster(2).getNode(3)));
    }

    @Test
    @Order(2)
    void redirectsNameTheNewLeaderOfAnotherCluster() {
        LocalCluster owner = getCluster(1);
        String namespace = findNamespace(1);
        ClusterNode seed = getCluster(0).getNode(1);
        ClusterNode oldLeader = owner.getNode(owner.waitForLeader(TIMEOUT));
        waitForRedirect(seed, namespace, oldLeader);

        owner.killNodes(oldLeader.id());
        ClusterNode newLeader = owner.getNode(owner.waitForLeader(TIMEOUT));

        AdminResponse response =
                getCluster(0).getAdmin(1).post("/v1/get", "{\"namespace\":\"" + namespace + "\",\"id\":\"m1\"}");
        assertThat(response.statusCode()).isEqualTo(421);
        JsonNode error = response.parseJson().path("error");
        assertThat(error.path("code").asText()).isEqualTo("WRONG_CLUSTER");
        assertThat(error.path("addresses").valueStream().map(JsonNode::asText))
                .containsExactlyInAnyOrderElementsOf(owner.getNodes().stream()
                        .map(ClusterNode::formatHttpAddress)
                        .toList())
                .first()
                .isNotEqualTo(oldLeader.formatHttpAddress());
        waitForRedirect(seed, namespace, newLeader);
        assertThat(ProgramResult.runRedisCli(getCluster(2).getNode(1), "CLUSTER", "NODES"))
                .anyMatch(line -> line.contains(":" + oldLeader.respPort() + "@") && line.contains(" slave,fail "));
        assertThat(getStatusColumn("tolerated_failures").get(1)).isEqualTo("0");
    }

    @Test
    @Order(3)
    void aFailedClusterStopsTheMigrationButNotTheOtherClusters(@TempDir Path backupDirectory) throws IOException {
        Commands.assertOneLineError(
                runFleet("migrate", "--health-timeout", 0, "--skip", "c1,c3"),
                "stopped at cluster c2",
                "tolerates 0 more failures");
        getCluster(1).killNodes(1, 2, 3);

        Commands.assertOneLineError(
                runFleet("migrate", "--health-timeout", 2),
                "stopped at cluster c2",
                "no node accepts writes",
                "node 3 is unreachable");
        ProgramResult status = runFleet("status", "--json");
        Commands.assertOneLineError(status, "no node accepts writes in c2\n");
        assertThat(JsonFiles.MAPPER.readTree(status.output()).findValuesAsText("phase"))
                .containsExactly("legacy", "null", "legacy");
        ClusterNode seed = getCluster(0).getNode(3);
        try (RelaymemClient client = RelaymemClient.connect(seed.formatRespAddress())) {
            var _ = client.writeAsync(findNamespace(1), Change.remember("m3", "unavailable"));
            assertThat(client.write(findNamespace(2), Change.remember("m3", "available"))
                            .count())
                    .isEqualTo(1);
        }

        Commands.assertOneLineError(runFleet("backup", "--output", backupDirectory), "no backup was created of c2\n");
        assertThat(backupDirectory.toFile().list()).containsExactlyInAnyOrder("c1.backup", "c3.backup");
        Commands.assertOneLineError(runFleet("compact"), "may remain on c2 node 1, c2 node 2, c2 node 3\n");

        runFleet("up").requireOutput();
        assertThat(fleet.readMap().clusters().get(1).nodes().stream().map(FleetNode::pid))
                .containsExactlyElementsOf(
                        getCluster(1).getNodes().stream().map(ClusterNode::pid).toList());
    }

    @Test
    @Order(4)
    void aDryRunPrintsTheWavesAndTheShadowPhaseIsReversible() {
        JsonNode plan = runFleet("migrate", "--dry-run", "--json").requireJson();
        assertThat(plan.path("waves")).hasToString("[[\"c1\"],[\"c2\",\"c3\"]]");
        assertThat(getStatusColumn("phase")).containsOnly("legacy");

        for (String phase : List.of("shadow", "legacy")) {
            runFleet("migrate", "--to", phase, "--observe", 0).requireOutput();
            assertThat(getStatusColumn("phase")).containsOnly(phase);
        }
    }

    @Test
    @Order(5)
    void aKilledMigrationResumesAfterItsCanary() throws IOException, InterruptedException {
        Process migration = new ProcessBuilder(
                        Commands.buildJavaCommand("fleet", "migrate", "--dir", directory, "--observe", 600))
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(migration.inputReader().lines().anyMatch(line -> line.contains("c1: handoff done")))
                    .isTrue();
        } finally {
            migration.destroyForcibly().waitFor();
        }
        assertThat(getStatusColumn("phase")).containsExactly("raft", "legacy", "legacy");

        JsonNode result = Commands.runCommand(
                        "fleet",
                        "migrate",
                        "--fleet",
                        directory.resolve("fleet.json"),
                        "--observe",
                        0,
                        "--skip",
                        "c3",
                        "--json")
                .requireJson();

        assertThat(result.path("waves")).hasToString("[[\"c2\"]]");
        assertThat(getStatusColumn("phase")).containsExactly("raft", "raft", "legacy");
        Commands.assertOneLineError(runFleet("migrate", "--to", "legacy"), "c1", "cannot be undone");
    }

    @Test
    @Order(6)
    void theBenchmarkMigratesTheRestWithAKilledLeaseHolder() {
        JsonNode report = Commands.runCommand(
                        "bench",
                        "--dir",
                        directory,
                        "--workload=../bench/workloads/fleet-migration.json",
                        "--rate=300",
                        "--json",
                        "--set=warmup_seconds=0",
                        "--set=duration_seconds=3",
                        "--set=namespaces=[{\"count\":300,\"memories\":2,\"traffic_weight\":1}]",
                        """
                        --set=events=[{"at_seconds":0.1,"action":"kill_leader"},
                          {"at_seconds":0.2,"action":"handoff"}, {"at_seconds":0.3,"action":"restart"}]""")
                .requireJson();

        assertThat(report.path("correct").asBoolean()).isTrue();
        assertThat(report.path("replicas").asText()).isEqualTo("EQUAL");
        assertThat(report.at("/events/0/description").asText()).startsWith("c3 (legacy): killed the leader");
        assertThat(report.path("clusters").findValues("write_count")).hasSize(3).allMatch(count -> count.asInt() > 0);
        assertThat(getStatusColumn("owner")).containsOnly("raft");
    }

    @Test
    @Order(7)
    void finalizesAndStops() {
        runFleet("migrate", "--to", "finalized", "--observe", 0).requireOutput();
        assertThat(runFleet("status").requireOutput()).contains("TOLERATES", "Clusters: 3 finalized");
        assertThat(ProgramResult.runRedisCli(getCluster(0).getNode(1), "-c", "MEM.GET", findNamespace(1), "m1"))
                .contains("from Java");

        Commands.runCommand("fleet", "down", "--fleet", directory.resolve("fleet.json"))
                .requireOutput();

        Commands.assertOneLineError(runFleet("status"), "no node of the fleet");
    }

    @Test
    void namesBadArguments(@TempDir Path emptyDirectory) {
        Commands.assertOneLineError(runFleet("migrate", "--wave-size", 0), "--wave-size must be at least 1, got 0");
        Commands.assertOneLineError(runFleet("migrate", "--skip", "c9"), "no cluster named 'c9'");
        Commands.assertOneLineError(Commands.runCommand("cluster", "up", "--dir", directory), "holds a fleet");
        Commands.assertOneLineError(Commands.runCommand("compact", "--dir", directory), "holds a fleet");
        Commands.assertOneLineError(runFleet("up", "--tls"), "cannot be added to an existing cluster");
        Commands.assertOneLineError(
                Commands.runCommand("cluster", "up", "--dir", directory.resolve("c1"), "--tokens"), "cannot be added");
        Commands.assertOneLineError(Commands.runCommand("fleet", "status", "--dir", emptyDirectory), "has no fleet");
        Commands.assertOneLineError(
                Commands.runCommand("fleet", "up", "--dir", emptyDirectory, "--clusters", 0), "clusters must be 1 to");
    }

    private ProgramResult runFleet(Object... arguments) {
        return Commands.runCommand(Stream.of(List.of("fleet"), List.of(arguments), List.of("--dir", directory))
                .flatMap(List::stream)
                .toArray());
    }

    private List<String> getStatusColumn(String field) {
        return runFleet("status", "--json").requireJson().findValuesAsText(field);
    }

    private LocalCluster getCluster(int index) {
        return fleet.getClusters().get(index);
    }

    private static void waitForRedirect(ClusterNode source, String namespace, ClusterNode target) {
        String expected = "MOVED " + computeSlot(namespace) + " " + target.formatRespAddress();
        Polling.waitUntil(
                expected,
                TIMEOUT,
                () -> ProgramResult.runRedisCli(source, "MEM.GET", namespace, "m1")
                        .contains(expected));
    }

    private static List<String> listRedisNodeIds(ClusterNode node) {
        return ProgramResult.runRedisCli(node, "CLUSTER", "NODES").stream()
                .filter(line -> !line.isBlank())
                .map(line -> line.substring(0, line.indexOf(' ')))
                .distinct()
                .toList();
    }

    private static String findNamespace(int clusterIndex) {
        SlotRange slots = SlotRange.divideSlots(clusterIndex, CLUSTER_COUNT);
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> "user" + number)
                .filter(namespace -> computeSlot(namespace) >= slots.first() && computeSlot(namespace) <= slots.last())
                .findFirst()
                .orElseThrow();
    }

    private static int computeSlot(String namespace) {
        return HashSlots.computeSlot(namespace.getBytes(StandardCharsets.UTF_8));
    }
}
