package io.relaymem.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.InstanceOfAssertFactories.THROWABLE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.ObjectArrays;
import com.google.common.reflect.Reflection;
import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.JavaClientLoad;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.client.Change;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.Memory;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalDeployment;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.move.FleetDeployment;
import io.relaymem.cluster.move.FleetResizer;
import io.relaymem.cluster.move.SlotMover;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.SlotRange;
import io.relaymem.server.zone.Zones;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Grows and shrinks a local fleet with tokens, zones and quotas, while a client that knows only its first cluster checks its writes. */
class FleetGrowthTest {
    private static final int NAMESPACE_COUNT = 400;
    private static final String TEXT = "x".repeat(5_000);

    private final int basePort = FreePorts.findBasePort(2);

    @TempDir
    private Path root;

    private Path directory;

    @AfterEach
    void destroyFleets() {
        Stream.of("fleet", "restored")
                .flatMap(fleet -> Stream.of("c1", "c2", "c3").map(name -> root.resolve(fleet, name)))
                .forEach(path -> LocalCluster.findCluster(path).ifPresent(LocalCluster::destroy));
    }

    @Test
    void fleetGrowsAndShrinksWhileItServes() throws IOException {
        startFleet("--tokens", "--zones=a,b,c");
        Commands.runCommand("quota", "set", "--dir", directory, "--prefix=limited/", "--max-bytes=1k")
                .requireOutput();
        Commands.runCommand("quota", "set", "--dir", directory, "--prefix=u", "--max-total-bytes=1g")
                .requireOutput();
        try (JavaClientLoad load = new JavaClientLoad(LocalCluster.open(directory.resolve("c1")))) {
            Commands.interruptAtNodeStart("fleet", "add-cluster", "--dir", directory);
            JsonNode added = runFleet("add-cluster", "--json").requireJson().get("clusters");
            assertThat(added.findValuesAsText("name")).containsExactly("c1", "c2");
            assertThat(added.get(1).get("phase").asText()).isEqualTo("raft");
            assertThat(Zones.parseStatus(LocalCluster.open(directory.resolve("c2"))
                                    .selectAdmin()
                                    .getStatus()
                                    .json())
                            .zonesByNodeId()
                            .values())
                    .containsExactly("a", "b", "c");
            assertThat(readMap().clusters().getLast().getNode(1).respPort()).isEqualTo(basePort + 101);
            assertThat(Commands.runCommand("quota", "list", "--dir", directory.resolve("c2"))
                            .requireOutput())
                    .contains("limited/");

            assertThat(runFleet("rebalance", "--dry-run").requireOutput()).contains("Would move c1 to c2");
            assertThat(readMap().clusters().getLast().slots()).isEmpty();
            assertOutdatedClientPreventsMoves();

            killCommandAt("Moving c1 to c2", "rebalance", "--max-rate=500k");
            runFleet("rebalance").requireOutput();
            load.waitForWrites();
            assertFileListsTheOwners();
            assertTotalsFollowTheSlots();
            assertThat(runFleet("slots", "--json").requireJson().findValues("bytes"))
                    .allMatch(bytes -> bytes.asLong() > NAMESPACE_COUNT * TEXT.length() / 3);
            runFleet("move-slots", "--slots=0-99, 16383", "--to=c2").requireOutput();
            assertThat(runFleet("move-slots", "--slots=0-99", "--to=c2").requireOutput())
                    .contains("No slot needs to move");
            assertAllMemoriesArePresent();

            runFleet("remove-cluster", "c1").requireOutput();
            load.waitForWrites();
        }
        assertThat(runFleet("remove-cluster", "c1").requireOutput()).contains("c1 is removed");
        assertThat(directory.resolve("c1")).doesNotExist();
        assertThat(readMap().clusters()).extracting(FleetCluster::slots).containsExactly(List.of(SlotRange.ALL));
        Commands.assertOneLineError(runFleet("remove-cluster", "c2"), "no other cluster");
        Commands.assertOneLineError(runFleet("move-slots", "--slots=1", "--to=c1"), "no cluster is named 'c1'");
        Commands.assertOneLineError(runFleet("move-slots", "--slots=9-1", "--to=c2"), "the last slot must be");
        runFleet("down").requireOutput();
        runFleet("up").requireOutput();
        assertAllMemoriesArePresent();
    }

    @Test
    void backupsFitTheSlotsOfTheirTime() throws IOException {
        startFleet();
        runFleet("add-cluster").requireOutput();
        runFleet("move-slots", "--slots=0-4095", "--to=c2").requireOutput();
        try (RelaymemClient client = connectClient()) {
            // At the lowest rate, these 60 MB in slot 5,061 keep the next move running for four minutes.
            IntStream.range(0, 1_000).forEach(id -> client.write("bar", Change.remember("m" + id, "x".repeat(60_000))));
        }
        killCommandAt("c1: 4096-8191 to c2: copying", "move-slots", "--slots=4096-8191", "--to=c2", "--max-rate=256k");
        runFleet("backup", "--output=" + root.resolve("during")).requireOutput();
        assertThat(runFleet("abort-moves", "--json").requireJson().findValuesAsText("slots"))
                .containsExactly("4096-16383", "0-4095");
        assertThat(moveSlotsDuringBackup("after")).contains("two files hold the slots 4096-8191");

        LocalCluster.open(directory.resolve("c1")).destroy();
        Commands.assertOneLineError(
                restoreFirstCluster("during"), "slots 4096-16383", "slots 8192-16383", "after the last move");
        restoreFirstCluster("after").requireOutput();
        assertAllMemoriesArePresent();

        runFleet("down").requireOutput();
        directory = root.resolve("restored");
        Files.copy(
                root.resolve("during/c1.backup"), root.resolve("after/c1.backup"), StandardCopyOption.REPLACE_EXISTING);
        Commands.assertOneLineError(
                runFleet("up", "--restore=" + root.resolve("after")), "two files hold the slots 4096-8191");
        runFleet("up", "--restore=" + root.resolve("during"), "--nodes=3", "--base-port=" + basePort)
                .requireOutput();
        assertAllMemoriesArePresent();
        runFleet("move-slots", "--slots=4096-8191", "--to=c2").requireOutput();
        assertAllMemoriesArePresent();
    }

    @Test
    void clusterThatIsBeingRemovedAcceptsNoMove() {
        startFleet();
        runFleet("add-cluster").requireOutput();
        FleetDeployment deployment = new LocalDeployment(LocalFleet.open(directory));
        ClusterAdmin source = deployment.listAdmins().getFirst();
        List<Throwable> refusals = new ArrayList<>();
        // Requests a move after the command's last check, while the fleet file still lists the target.
        FleetDeployment racingDeployment = Reflection.newProxy(FleetDeployment.class, (_, method, arguments) -> {
            if (method.getName().equals("updateMap")) {
                @SuppressWarnings("unchecked")
                UnaryOperator<FleetMap> change = (UnaryOperator<FleetMap>) arguments[0];
                if (change.apply(readMap()).findCluster("c2").isEmpty()) {
                    refusals.add(catchThrowable(() -> source.postCommand(
                            "/v1/slots/move",
                            JsonNodeFactory.instance
                                    .objectNode()
                                    .put("to", "c2")
                                    .putPOJO("slots", List.of(SlotRange.ALL)))));
                }
            }
            return method.invoke(deployment, arguments);
        });

        new FleetResizer(racingDeployment, _ -> {}).removeCluster("c2", new SlotMover.Options(null, false));

        assertThat(refusals).singleElement(THROWABLE).hasMessageContaining("cluster c2 is being removed");
        assertAllMemoriesArePresent();
    }

    private void startFleet(String... options) {
        directory = root.resolve("fleet");
        runFleet(
                        "up",
                        ObjectArrays.concat(
                                new String[] {"--clusters=1", "--nodes=3", "--phase=raft", "--base-port=" + basePort},
                                options,
                                String.class))
                .requireOutput();
        try (RelaymemClient client = connectClient()) {
            IntStream.range(0, NAMESPACE_COUNT)
                    .mapToObj(number -> client.writeAsync("u" + number, Change.remember("m", TEXT)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    /** Sends the handshake of the Java client of release 1da26b19. */
    private void assertOutdatedClientPreventsMoves() throws IOException {
        LocalCluster cluster = LocalCluster.open(directory.resolve("c1"));
        try (Socket socket =
                new Socket(cluster.getNode(1).host(), cluster.getNode(1).respPort())) {
            socket.getOutputStream()
                    .write(("AUTH " + cluster.getCredentials().token() + "\r\nCLUSTER INFO\r\nCLIENT UNORDERED ON\r\n")
                            .getBytes(UTF_8));
            Polling.waitUntil(
                    "the handshake",
                    ClusterFixture.TIMEOUT,
                    () -> cluster.getAdmin(1)
                            .post("/v1/clients/outdated", "")
                            .body()
                            .contains("127.0.0.1"));

            Commands.assertOneLineError(
                    runFleet("move-slots", "--slots=16383", "--to=c2"), "1da26b19 are connected from 127.0.0.1");
            runFleet("move-slots", "--slots=16383", "--to=c2", "--force").requireOutput();
        }
    }

    /** Moves slots from c1 to c2 between the backups of the two, and returns the backup's output. */
    private String moveSlotsDuringBackup(String backupName) {
        StringWriter output = new StringWriter() {
            @Override
            public void flush() {
                if (toString().lines().count() == 1) {
                    runFleet("move-slots", "--slots=4096-8191", "--to=c2").requireOutput();
                }
            }
        };
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .execute("fleet", "backup", "--dir=" + directory, "--output=" + root.resolve(backupName));
        assertThat(exitCode).isZero();
        return output.toString();
    }

    private void assertTotalsFollowTheSlots() {
        for (ClusterAdmin cluster : LocalFleet.open(directory).listAdmins()) {
            JsonNode usage = cluster.postCommand(
                    "/v1/usage",
                    JsonNodeFactory.instance.objectNode().put("prefix", "u").put("limit", 1_000));

            assertThat(cluster.fetchJson("/v1/quotas")
                            .at("/quotas/1/total_bytes")
                            .asLong())
                    .isPositive()
                    .isEqualTo(usage.findValues("bytes").stream()
                            .mapToLong(JsonNode::asLong)
                            .sum());
        }
    }

    private void assertFileListsTheOwners() {
        assertThat(readMap().clusters().stream().map(cluster -> SlotRange.formatSlots(cluster.slots())))
                .containsExactlyElementsOf(
                        runFleet("slots", "--json").requireJson().findValuesAsText("slots"));
    }

    private void assertAllMemoriesArePresent() {
        try (RelaymemClient client = connectClient()) {
            assertThat(IntStream.range(0, NAMESPACE_COUNT))
                    .allMatch(number ->
                            client.get("u" + number, "m").map(Memory::text).equals(Optional.of(TEXT)));
        }
    }

    private RelaymemClient connectClient() {
        LocalCluster cluster = LocalFleet.open(directory).getClusters().getFirst();
        return RelaymemClient.connect(
                ClientOptions.DEFAULTS.withCredentials(cluster.getCredentials()).withTimeout(ClusterFixture.TIMEOUT),
                cluster.getNode(1).formatRespAddress());
    }

    private void killCommandAt(String expectedLine, String... arguments) throws IOException {
        Commands.killCommandAt(
                expectedLine,
                Stream.concat(Stream.of("fleet"), Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory)))
                        .toArray());
    }

    private ProgramResult restoreFirstCluster(String backupName) {
        return Commands.runCommand(
                "cluster", "up", "--dir", directory.resolve("c1"), "--restore", root.resolve(backupName, "c1.backup"));
    }

    private FleetMap readMap() {
        return FleetMap.readFile(directory.resolve("fleet.json"));
    }

    private ProgramResult runFleet(String command, String... options) {
        return Commands.runCommand(Stream.concat(Stream.of("fleet", command, "--dir=" + directory), Stream.of(options))
                .toArray());
    }
}
