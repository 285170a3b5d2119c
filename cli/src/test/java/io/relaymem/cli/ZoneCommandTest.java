package io.relaymem.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import io.relaymem.admin.AdminResponse;
import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.JavaClientLoad;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.zone.IdleNodes;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gives zones to a running fleet of two clusters, and drains one. */
class ZoneCommandTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @TempDir
    private static Path directory;

    private static LocalFleet fleet;
    private static LocalCluster cluster;

    @BeforeAll
    static void startFleet() {
        runFleet(
                        "up",
                        "--clusters=2",
                        "--nodes=3",
                        "--phase=raft",
                        "--hosts=127.0.0.1,127.0.0.2,127.0.0.3",
                        "--base-port=" + FreePorts.findBasePort(2))
                .requireOutput();
        fleet = LocalFleet.open(directory);
        cluster = fleet.getClusters().getFirst();
        assertThat(cluster.getAdmin(1).getStatus().json().get("zone").isNull()).isTrue();
        Commands.assertOneLineError(runFleet("drain", "--zone=a"), "no node has a zone");
    }

    @AfterAll
    static void destroyFleet() {
        fleet.destroy();
    }

    @BeforeEach
    void assignZones() {
        fleet.getClusters().forEach(member -> member.waitUntilServing(TIMEOUT));
        // A failed test may have left a zone drained.
        for (LocalCluster member : fleet.getClusters()) {
            member.getNodeIds()
                    .forEach(nodeId -> member.getAdmin(nodeId)
                            .post("/v1/zones", "{\"drained_zones\":[]}")
                            .requireSuccess());
        }
        runFleet("up", "--zones=a, b,c").requireOutput();
    }

    private static ProgramResult runFleet(String command, String... options) {
        return Commands.runCommand(Stream.concat(Stream.of("fleet", command, "--dir=" + directory), Stream.of(options))
                .toArray());
    }

    private static List<String> listClusterValues(String field) {
        return runFleet("status", "--json")
                .requireJson()
                .get("clusters")
                .valueStream()
                .map(row -> row.get(field).toString())
                .toList();
    }

    private static List<String> runRedisCli(int nodeId, String... arguments) {
        return ProgramResult.runRedisCli(cluster.getNode(nodeId), arguments);
    }

    @Test
    void everyKindOfClientLearnsTheZones() {
        JsonNode status = cluster.getAdmin(2).getStatus().json();

        assertThat(status.get("zone").asText()).isEqualTo("b");
        assertThat(status.get("zones")).hasToString("{\"1\":\"a\",\"2\":\"b\",\"3\":\"c\"}");
        assertThat(cluster.getAdmin(2)
                        .get("/health")
                        .requireSuccess()
                        .get("zone")
                        .asText())
                .isEqualTo("b");
        assertThat(runRedisCli(2, "CLUSTER", "INFO"))
                .contains("relaymem_zone:b", "relaymem_zones:a,b,c", "relaymem_drained_zones:");
        assertThat(runRedisCli(2, "INFO")).contains("availability_zone:b");
        assertThat(listClusterValues("leader_zone")).doesNotHaveDuplicates();
        assertThat(listClusterValues("tolerates_zone_loss")).containsExactly("true", "true");
    }

    @ParameterizedTest
    @CsvSource({"relaymem-java, true", "redis-py, false"})
    void drainedNodeEndsOnlyTheEarlierConnectionsOfRelaymemClients(String library, boolean isClosed)
            throws IOException {
        try (Socket earlier = connectAs(library)) {
            cluster.getAdmin(1).post("/v1/zones", "{\"drained_zones\":[\"a\"]}").requireSuccess();
            try (Socket later = connectAs(library)) {
                for (Socket socket : List.of(earlier, later)) {
                    socket.getOutputStream().write("ECHO first\r\nECHO second\r\nQUIT\r\n".getBytes(UTF_8));
                    String replies = new String(socket.getInputStream().readAllBytes(), UTF_8);

                    assertThat(replies).contains("first");
                    assertThat(replies.contains("second")).isEqualTo(socket.equals(later) || !isClosed);
                }
            }
        } finally {
            cluster.getAdmin(1).post("/v1/zones", "{\"drained_zones\":[]}").requireSuccess();
        }
    }

    private static Socket connectAs(String library) throws IOException {
        Socket socket = new Socket(cluster.getNode(1).host(), cluster.getNode(1).respPort());
        socket.getOutputStream().write(("CLIENT SETINFO LIB-NAME " + library + "\r\n").getBytes(UTF_8));
        assertThat(socket.getInputStream().readNBytes(5)).asString().isEqualTo("+OK\r\n");
        return socket;
    }

    @Test
    void drainMovesLeadersAndClientsWithoutAFailedRequestAndSurvivesARestart() {
        cluster.getAdmin(1).transferLeadership(1);
        try (JavaClientLoad load = new JavaClientLoad(cluster)) {
            load.waitForWrites();
            ProgramResult drain = runFleet("drain", "--zone=a");

            assertThat(drain.requireOutput()).containsPattern("\na +2 +0 +yes");
            assertThat(drain.errorOutput()).doesNotContain("still answers requests");
            int leaderId = cluster.waitForLeader(TIMEOUT);
            Polling.waitUntil("a sample with requests on the leader and none on the drained node", TIMEOUT, () -> {
                // A drained node may answer a request a little after the stall that sent it there.
                long sinceNanos = System.nanoTime() - Duration.ofSeconds(1).toNanos();
                List<String> busyNodes = IdleNodes.waitUntilIdle(
                        Map.of("drained", cluster.getAdmin(1), "leader", cluster.getAdmin(leaderId)), Duration.ZERO);
                // The client must use the drained node while the others are silent.
                if (!load.hasStalledSince(sinceNanos)) {
                    assertThat(busyNodes).doesNotContain("drained");
                }
                return busyNodes.equals(List.of("leader"));
            });
            load.waitForWrites();
        }

        assertThat(runRedisCli(2, "CLUSTER", "INFO")).contains("relaymem_drained_zones:a");
        Polling.waitUntil(
                "a topology without zone a",
                TIMEOUT,
                () -> !runRedisCli(2, "CLUSTER", "SLOTS").contains("127.0.0.1"));

        cluster.stopNode(1);
        cluster.startNode(1);
        cluster.waitUntilServing(TIMEOUT);

        assertThat(cluster.getAdmin(1).get("/health").statusCode()).isEqualTo(503);
        assertThat(cluster.getAdmin(2).get("/health").statusCode()).isEqualTo(200);

        long epoch = cluster.getAdmin(2).transferLeadership(1).epoch();
        Polling.waitUntil(
                "the drained leader's own transfer",
                TIMEOUT,
                () -> cluster.getAdmin(2).getStatus().epoch() > epoch && cluster.waitForLeader(TIMEOUT) != 1);

        runFleet("drain", "--zone=a", "--undo").requireOutput();

        assertThat(cluster.getAdmin(1).get("/health").statusCode()).isEqualTo(200);
        assertThat(runRedisCli(2, "CLUSTER", "SLOTS")).contains("127.0.0.1");
        assertThat(listClusterValues("leader_zone")).doesNotHaveDuplicates();
    }

    @Test
    void restartEndsWithBalancedLeaders() {
        // With the same leader in both clusters, both would also get the same successor.
        fleet.getClusters().forEach(member -> member.getAdmin(3).transferLeadership(3));

        runFleet("restart", "--wave-size=2").requireOutput();

        assertThat(listClusterValues("leader_zone")).doesNotHaveDuplicates();
    }

    @Test
    void reportsAZoneThatTheQuorumNeedsAndANodeThatMissedADrain() {
        cluster.stopNode(3);
        Polling.waitUntil(
                "two critical zones",
                TIMEOUT,
                () -> cluster.getClusterStatus().findLeader().isPresent()
                        && listClusterValues("critical_zones").equals(List.of("[\"a\",\"b\"]", "[]")));

        assertThat(runFleet("drain", "--zone=a").errorOutput())
                .contains("c1 node 3 is unreachable", "c1: has no healthy majority outside [a]");

        cluster.getDisk(3).wipe();
        cluster.startNode(3);
        cluster.waitUntilServing(TIMEOUT);

        assertThat(cluster.getAdmin(3).getStatus().json().get("zone").asText()).isEqualTo("c");
        assertThat(runFleet("status").requireOutput()).containsPattern("Warning: c1: nodes . and . differ");

        runFleet("drain", "--zone=a", "--undo").requireOutput();

        assertThat(listClusterValues("zone_warnings")).containsExactly("[]", "[]");
    }

    @Test
    void benchByAddressReportsEachClusterItsDigestsAndTheResultsInTheZone() {
        String[] arguments = {
            "bench",
            "--address=" + cluster.getNode(1).formatRespAddress(),
            "--workload=steady",
            "--rate=200",
            "--duration=2",
            "--json",
            "--set=warmup_seconds=0",
            "--set=namespaces=[{\"count\":40,\"memories\":2,\"traffic_weight\":1}]"
        };

        JsonNode report = Commands.runCommand((Object[]) ObjectArrays.concat(arguments, "--zone=b"))
                .requireJson();

        assertThat(report.get("clusters").findValuesAsText("name")).containsExactly("c1", "c2");
        assertThat(report.get("clusters"))
                .allMatch(summary -> summary.required("recall_count").asInt() > 0);
        assertThat(report.get("replicas").asText()).isEqualTo("EQUAL");
        assertThat(report.get("results_in_client_zone").asDouble()).isGreaterThan(0.5);
        assertThat(Commands.runCommand((Object[]) ObjectArrays.concat(arguments, "--zone=d"))
                        .errorOutput())
                .contains("no node is in --zone d");
    }

    @Test
    void setsZonesFromAHostsFile(@TempDir Path scratchDirectory) throws IOException {
        Path hostsFile = Files.writeString(scratchDirectory.resolve("hosts"), "127.0.0.1 x\n127.0.0.2 y\n");

        Commands.assertOneLineError(runFleet("set-zones", "--hosts=" + hostsFile), "no zone for 127.0.0.3");
        assertThat(runRedisCli(1, "CLUSTER", "INFO")).contains("relaymem_zones:a,b,c");

        Files.writeString(hostsFile, "\uFEFF127.0.0.3\tx # rack 7\r\n127.0.0.2  x\r\n\r\n127.0.0.1 x");
        Commands.runCommand("fleet", "set-zones", "--fleet=" + directory.resolve("fleet.json"), "--hosts=" + hostsFile)
                .requireOutput();

        assertThat(runRedisCli(1, "CLUSTER", "INFO")).contains("relaymem_zones:x,x,x");
        assertThat(listClusterValues("tolerates_zone_loss")).containsExactly("false", "false");
        Commands.assertOneLineError(runFleet("drain", "--zone=x"), "has no node outside the zones [x]");
        Commands.assertOneLineError(runFleet("drain", "--zone=X"), "no node is in zone 'X'; the zones are x");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"zones":{"4":"a"}}        | among the node ids [1, 2, 3]
            {"zones":{"x":"a"}}        | zones
            {"zones":{"1":"a,b"}}      | a zone's name must have
            {"drained_zones":[null]}   | a zone's name must have
            {"zone":"a"}               | unknown key
            {"zones":["a"]}            | zones: expected an object
            {"zones":{"1":{}}}         | zones.1: expected a string
            {"zones":{"one":"a"}}      | zones: expected an integer, got one
            {"drained_zones":"a"}      | drained_zones: expected an array
            {"drained_zones":[["a"]]}  | drained_zones[0]: expected a string
            []                         | expected a JSON object
            """)
    void refusesAnInvalidChange(String body, String expectedMessage) {
        AdminResponse response = cluster.getAdmin(1).post("/v1/zones", body);

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.parseJson().at("/error/message").asText()).contains(expectedMessage);
        assertThat(runRedisCli(1, "CLUSTER", "INFO")).contains("relaymem_zones:a,b,c");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a,b,c,d,e,f | one zone for each of the 5 nodes
            a,a,b       | distinct zones
            a,,b        | a zone's name must have
            """)
    void invalidZonesCreateNoCluster(String zones, String expectedMessage, @TempDir Path scratchDirectory) {
        Commands.assertOneLineError(
                Commands.runCommand("cluster", "up", "--dir=" + scratchDirectory, "--zones=" + zones), expectedMessage);
        assertThat(scratchDirectory).isEmptyDirectory();
    }
}
