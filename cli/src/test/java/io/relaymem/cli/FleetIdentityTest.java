package io.relaymem.cli;

import static io.relaymem.cli.Commands.assertOneLineError;
import static io.relaymem.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.config.SlotRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Commands act only on the nodes that their files describe. The tests share one fleet, and the last replaces a cluster. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@ShortWarmup
class FleetIdentityTest {
    private Path root;
    private Path directory;
    private LocalCluster firstCluster;

    @BeforeAll
    void startFleet(@TempDir Path temporaryDirectory) {
        root = temporaryDirectory;
        directory = root.resolve("fleet");
        runCommand(
                        "fleet",
                        "up",
                        "--dir",
                        directory,
                        "--clusters=2",
                        "--nodes=3",
                        "--tokens",
                        "--base-port",
                        FreePorts.findBasePort(2))
                .requireOutput();
        firstCluster = LocalCluster.open(directory.resolve("c1"));
    }

    @AfterAll
    void destroyFleet() {
        List.of("c1", "c2")
                .forEach(name ->
                        LocalCluster.findCluster(directory.resolve(name)).ifPresent(LocalCluster::destroy));
    }

    @Test
    @Order(1)
    void commandsForAStoppedFleetRefuseAnotherFleetAtItsAddresses() throws IOException {
        Path stopped = copyFleetWithNewClusterIds();
        Path cluster = stopped.resolve("c1");

        for (String location : List.of("--dir=" + stopped, "--fleet=" + stopped.resolve("fleet.json"))) {
            assertOneLineError(runAsOperator(location, "fleet", "status"), "another cluster");
            assertOneLineError(runAsOperator(location, "fleet", "compact"), "may remain on c1 node 1");
            assertOneLineError(
                    runAsOperator(location, "fleet", "backup", "--output=" + root.resolve("backups")),
                    "no backup was created of c1, c2");
            assertOneLineError(runAsOperator(location, "fleet", "migrate", "--health-timeout=0"), "another cluster");
            assertOneLineError(runAsOperator(location, "fleet", "set", "--max-memory=9m"), "did not confirm");
            assertOneLineError(runAsOperator(location, "namespaces"), "another cluster");
        }
        assertOneLineError(runCommand("compact", "--dir", cluster), "may remain on node 1, node 2, node 3");
        assertOneLineError(runCommand("recover", "declare-current", "--dir", cluster, "--node=1"), "another cluster");
    }

    @Test
    @Order(2)
    void fleetFileMustListAllNodesAndTheRightSlots() throws IOException {
        String withoutNode =
                writeFleetFile(map -> map.withArray("/clusters/0/nodes").remove(2));
        assertOneLineError(runAsOperator(withoutNode, "fleet", "compact"), "may remain on c1 node 1, c1 node 2\n");
        assertOneLineError(
                runAsOperator(withoutNode, "fleet", "migrate", "--health-timeout=0"),
                "reports a cluster of 3 nodes, but the file lists 2");

        String withoutCluster = writeFleetFile(map -> {
            map.withArray("/clusters").remove(1);
            map.withArray("/clusters/0/slots/0").set(1, SlotRange.ALL.last());
        });
        assertOneLineError(runAsOperator(withoutCluster, "fleet", "status"), "reports the slots 0-8191");
    }

    @Test
    @Order(3)
    void anotherNodeAtAnOutdatedAddressConfirmsNothing() throws IOException {
        String location = writeFleetFile(map -> map.withArray("/clusters/0/nodes")
                .set(0, map.withArray("/clusters/1/nodes").set(0, map.at("/clusters/0/nodes/0"))));
        runCommand("token", "add", "--dir", directory, "--name=agent").requireOutput();

        assertOneLineError(
                runAsOperator(location, "token", "revoke", "--dir=" + directory, "--name=agent"),
                "c1 node 1 (has the address of node 1 of c2)");
        assertOneLineError(runAsOperator(location, "fleet", "compact"), "may remain on c1 node 1, c2 node 1\n");
    }

    @Test
    @Order(4)
    void redirectsIgnoreTheLeaderOfAnotherClusterAtAListedAddress() {
        LocalCluster owner = LocalCluster.open(directory.resolve("c2"));
        ClusterNode entry = firstCluster.getNode(firstCluster.waitForLeader(ClusterFixture.TIMEOUT));
        Path fleetFile = directory.resolve("fleet.json");
        ObjectNode original = JsonFiles.readFile(fleetFile, ObjectNode.class);
        ObjectNode outdated = original.deepCopy();
        outdated.withObject("/clusters/0/nodes/" + (entry.id() - 1)).put("host", "127.0.0.2");
        outdated.withArray("/clusters/1/nodes").set(0, entry.toJson().put("id", 1));
        JsonFiles.replaceFile(fleetFile, outdated);
        // "foo" has slot 12,182, which belongs to the second cluster.
        Supplier<JsonNode> requestAddresses = () -> firstCluster
                .getAdmin(entry.id())
                .post("/v1/list", "{\"namespace\":\"foo\"}")
                .parseJson()
                .at("/error/addresses");

        try {
            Polling.waitUntil(
                    "the outdated address",
                    ClusterFixture.TIMEOUT,
                    () -> requestAddresses.get().toString().contains(entry.formatHttpAddress()));
            owner.killNodes(1, 2, 3);
            // Without any reply, redirects name each node in turn. A reply of the entry node would end that.
            for (ClusterNode expected : List.of(entry, owner.getNode(3))) {
                Polling.waitUntil(
                        "a redirect to " + expected.formatHttpAddress(),
                        ClusterFixture.TIMEOUT,
                        () -> requestAddresses.get().path(0).asText().equals(expected.formatHttpAddress()));
            }
        } finally {
            JsonFiles.replaceFile(fleetFile, original);
        }
    }

    @Test
    @Order(5)
    void absentClusterDirectoryBlocksNoOtherCluster() {
        LocalCluster.open(directory.resolve("c2")).destroy();

        assertThat(runCommand("fleet", "status", "--dir", directory).output()).contains("1 of 2 accept writes");
        assertOneLineError(
                runCommand("fleet", "backup", "--dir", directory, "--output", root.resolve("partial")),
                "no backup was created of c2\n");
        assertOneLineError(runCommand("fleet", "up", "--dir", directory), "options.json of c2", "--restore");
    }

    @Test
    @Order(6)
    void recreatedClusterOwnsOnlyItsSlots() {
        Path path = directory.resolve("c2");
        int basePort = firstCluster.getOptions().basePort() + ClusterOptions.PORT_COUNT;

        runCommand("cluster", "up", "--dir", path, "--nodes=3", "--base-port", basePort)
                .requireOutput();

        LocalCluster cluster = LocalCluster.open(path);
        // "bar" has slot 5,061, which belongs to the first cluster.
        assertThat(cluster.getAdmin(1)
                        .post("/v1/list", "{\"namespace\":\"bar\"}")
                        .statusCode())
                .isEqualTo(421);
        assertThat(cluster.getCredentials().token())
                .isEqualTo(firstCluster.getCredentials().token());
    }

    /** Returns the directory of a stopped fleet with the same addresses and tokens. */
    private Path copyFleetWithNewClusterIds() throws IOException {
        Path copy = root.resolve("stopped");
        FileUtils.copyDirectory(
                directory.toFile(), copy.toFile(), file -> !file.getName().equals("data"));
        for (LocalCluster cluster : LocalFleet.open(copy).getClusters()) {
            String clusterId = UUID.randomUUID().toString();
            for (int nodeId : cluster.getNodeIds()) {
                Path file = cluster.getConfigFile(nodeId);
                JsonFiles.replaceFile(
                        file, JsonFiles.readFile(file, ObjectNode.class).put("cluster_id", clusterId));
            }
        }
        return copy;
    }

    /** Writes an edited fleet file without data directories, like that of a fleet on separate machines, and returns its option. */
    private String writeFleetFile(Consumer<ObjectNode> edit) throws IOException {
        ObjectNode map = JsonFiles.readFile(directory.resolve("fleet.json"), ObjectNode.class);
        map.findParents("data_dir").forEach(node -> ((ObjectNode) node).remove("data_dir"));
        edit.accept(map);
        return "--fleet=" + Files.writeString(root.resolve("edited.json"), map.toString());
    }

    private ProgramResult runAsOperator(String location, String... arguments) {
        Stream<String> options = Stream.of(location, "--token-file=" + directory.resolve("security/operator.token"));
        return runCommand(Stream.concat(Stream.of(arguments), options).toArray());
    }
}
