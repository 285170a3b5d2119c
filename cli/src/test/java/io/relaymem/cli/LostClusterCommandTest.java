package io.relaymem.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.InstanceOfAssertFactories.THROWABLE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.reflect.Reflection;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.bench.relaymem.FleetTarget;
import io.relaymem.bench.spi.ReplicaComparison;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.client.Change;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalDeployment;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.backup.ClusterRestorer;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.move.FleetDeployment;
import io.relaymem.cluster.move.FleetResizer;
import io.relaymem.cluster.move.SlotMover;
import io.relaymem.cluster.move.SlotReport;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetNode;
import io.relaymem.config.SlotRange;
import io.relaymem.storage.snapshot.BackupFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A target is unreachable, lost or removed during a move from c1. Each test adds its own target. */
@ShortWarmup
class LostClusterCommandTest {
    private static final SlotMover.Options OPTIONS = new SlotMover.Options(null, false);
    private static final int MEMORY_COUNT = 500;

    private static final int BASE_PORT = FreePorts.findBasePort(3);

    @TempDir
    private static Path root;

    private static Path directory;
    private static FleetDeployment deployment;
    private static ClusterAdmin source;

    private final AtomicBoolean hasFenced = new AtomicBoolean();
    private String targetName;

    @BeforeAll
    static void startFleet() {
        directory = root.resolve("fleet");
        runFleet("up", "--clusters=1", "--nodes=3", "--phase=raft", "--base-port=" + BASE_PORT)
                .requireOutput();
        deployment = new LocalDeployment(LocalFleet.open(directory));
        try (RelaymemClient client = connectClient()) {
            // At the lowest rate, these 30 MB keep a move running for two minutes.
            IntStream.range(0, MEMORY_COUNT)
                    .forEach(id -> client.write("bar", Change.remember("m" + id, "x".repeat(60_000))));
        }
    }

    @BeforeEach
    void addTarget() {
        runFleet("add-cluster").requireOutput();
        targetName = readMap().clusters().getLast().name();
        source = ClusterAdmin.listAdmins(readMap(), Credentials.NONE).getFirst();
    }

    @AfterEach
    void removeTarget() {
        runFleet("remove-cluster", targetName).requireOutput();
    }

    @AfterAll
    static void destroyFleet() {
        Stream.of("c1", "c2", "c3", "c4", "c5")
                .forEach(name ->
                        LocalCluster.findCluster(directory.resolve(name)).ifPresent(LocalCluster::destroy));
    }

    @Test
    void clusterThatRunsButDoesNotAnswerTheRemovalGetsNoSlots() {
        List<Throwable> refusals = new ArrayList<>();
        FleetMap unreachableMap = routeThroughProxy(readMap());
        FleetDeployment racingDeployment = Reflection.newProxy(FleetDeployment.class, (_, method, arguments) -> {
            if (method.getName().equals("listAdmins")) {
                return ClusterAdmin.listAdmins(unreachableMap, source.credentials());
            }
            if (method.getName().equals("updateMap") && removesTarget(arguments[0])) {
                refusals.add(catchThrowable(() -> requestMove(0)));
            }
            return method.invoke(deployment, arguments);
        });

        new FleetResizer(racingDeployment, _ -> {}).removeCluster(targetName, OPTIONS);

        assertThat(refusals).singleElement(THROWABLE).hasMessageContaining("moves no slots to " + targetName);
        assertAllMemoriesArePresent();
    }

    @Test
    void benchmarkOmitsAClusterThatIsRemovedDuringItsRun() {
        try (FleetTarget benchmark = new FleetTarget(LocalFleet.open(directory), /* keepData= */ true, _ -> {})) {
            runFleet("remove-cluster", targetName).requireOutput();

            assertThat(benchmark.getProcessIds()).hasSize(3);
            assertThat(benchmark.compareReplicas()).isEqualTo(ReplicaComparison.EQUAL);
        }
    }

    @Test
    void removalEndsAnImportAndIsCompletedAfterAnInterruption() {
        ClusterAdmin target = deployment.listAdmins().getLast();
        requestMove(256 << 10);
        Polling.waitUntil(
                "the import",
                ClusterFixture.TIMEOUT,
                () -> !SlotReport.fetchReport(target).json().get("incoming").isEmpty());
        FleetDeployment failingDeployment = Reflection.newProxy(FleetDeployment.class, (_, method, arguments) -> {
            if (method.getName().equals("destroyCluster")) {
                throw new IllegalStateException("interrupted");
            }
            return method.invoke(deployment, arguments);
        });

        assertThatThrownBy(() -> new FleetResizer(failingDeployment, _ -> {}).removeCluster(targetName, OPTIONS))
                .hasMessage("interrupted");

        assertThat(readMap().clusters()).map(FleetCluster::name).containsExactly("c1");
        assertThat(SlotReport.fetchReport(source).describeOutgoingMove()).isEmpty();
        assertThat(SlotReport.fetchReport(target).json().get("incoming")).isEmpty();
        assertThat(runFleet("remove-cluster", targetName).requireOutput()).contains(targetName + " is removed");
        assertThat(directory.resolve(targetName)).doesNotExist();
        assertAllMemoriesArePresent();
    }

    @Test
    void sealedSlotsReturnAfterTheirTargetIsRestoredOrDeclaredLost() throws IOException {
        Commands.assertOneLineError(runFleet("abort-moves", "--accept-data-loss"), "needs --skip");
        Commands.assertOneLineError(
                runFleet("abort-moves", "--skip=" + targetName, "--accept-data-loss"), "of " + targetName + " answers");
        Path emptyBackup = backUpTarget("empty.backup");
        List<HttpServer> proxies = new ArrayList<>();
        try (HttpClient client = HttpClient.newHttpClient()) {
            for (ClusterNode node : openCluster(targetName).getNodes()) {
                proxies.add(HttpServer.create(
                        new InetSocketAddress(node.host(), node.httpPort() + ClusterOptions.PORT_COUNT),
                        0,
                        "/",
                        exchange -> forwardUntilFence(client, exchange, node)));
                proxies.getLast().setExecutor(Executors.newVirtualThreadPerTaskExecutor());
                proxies.getLast().start();
            }

            // The restored target does not know the source's key.
            fenceWithoutAnswer();
            openCluster(targetName).destroy();
            Commands.runCommand(
                            "cluster",
                            "up",
                            "--dir",
                            directory.resolve(targetName),
                            "--restore",
                            emptyBackup,
                            "--nodes=3")
                    .requireOutput();
            hasFenced.set(false);
            runFleet("abort-moves").requireOutput();
            assertAllMemoriesArePresent();

            fenceWithoutAnswer();
        } finally {
            proxies.forEach(proxy -> proxy.stop(0));
        }
        Path fullBackup = backUpTarget("full.backup");
        openCluster(targetName).destroy();
        assertThat(runFleet("abort-moves", "--skip=" + targetName).requireOutput())
                .contains("unavailable until " + targetName + " answers");
        runFleet("abort-moves", "--skip=" + targetName, "--accept-data-loss").requireOutput();
        assertAllMemoriesArePresent();

        assertRestoredNodeGivesUpItsSlots(new BackupFile(fullBackup));
    }

    /** An outdated fleet file lets the backup pass the command's check. */
    private void assertRestoredNodeGivesUpItsSlots(BackupFile backup) {
        Path path = directory.resolve(targetName);
        deployment.updateMap(map -> map.withMovedSlots(List.of(SlotRange.ALL), targetName));
        ClusterOptions options = ClusterRestorer.createDefaultOptions(path, backup.readHeader())
                .nodeCount(3)
                .build();
        ClusterRestorer.restoreCluster(path, options, backup);
        List.of(1, 2, 3).forEach(openCluster("c1")::pauseNode);
        try (LocalCluster restored = LocalCluster.start(path, options)) {
            assertThat(List.of(
                            restored.getAdmin(1).post("/v1/count", "{\"namespace\":\"bar\"}"),
                            restored.getAdmin(1).post("/v1/forget-all", "{\"namespace\":\"bar\",\"request_id\":\"r\"}"),
                            restored.getAdmin(1).post("/v1/namespaces", "{}")))
                    .allSatisfy(response -> assertThat(response.body()).contains("REPLICA_BEHIND", "restored cluster"));
            assertThat(restored.createClusterAdmin().queryHealth().listFailures())
                    .anyMatch(problem -> problem.contains("serves no slot"));
        } finally {
            List.of(1, 2, 3).forEach(openCluster("c1")::resumeNode);
        }

        assertThat(runFleet("abort-moves", "--json").requireJson().findValuesAsText("slots"))
                .containsExactly("0-16383", "");
        assertThat(openCluster(targetName)
                        .createClusterAdmin()
                        .fetchJson("/v1/status")
                        .at("/memory/memories")
                        .asInt())
                .isZero();
        assertAllMemoriesArePresent();
    }

    /** Afterwards the target owns all slots, and c1 has sealed them. */
    private void fenceWithoutAnswer() {
        deployment.updateMap(this::routeThroughProxy);
        requestMove(0);
        Polling.waitUntil(
                "the fence",
                ClusterFixture.TIMEOUT,
                () -> !SlotReport.fetchReport(openCluster(targetName).createClusterAdmin())
                        .getOwnedSlots()
                        .isEmpty());
    }

    private void forwardUntilFence(HttpClient client, HttpExchange exchange, ClusterNode node) throws IOException {
        try (exchange) {
            byte[] body = exchange.getRequestBody().readAllBytes();
            if (hasFenced.get()) {
                return;
            }
            HttpRequest.Builder request = HttpRequest.newBuilder(
                            URI.create("http://" + node.formatHttpAddress() + exchange.getRequestURI()))
                    .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
            exchange.getRequestHeaders()
                    .getOrDefault("Authorization", List.of())
                    .forEach(value -> request.header("Authorization", value));
            HttpResponse<byte[]> response = client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                    .join();
            boolean isFenced = new String(response.body(), UTF_8).equals("FENCED");
            if (isFenced) {
                hasFenced.set(true);
            } else {
                exchange.sendResponseHeaders(response.statusCode(), response.body().length);
                exchange.getResponseBody().write(response.body());
            }
        }
    }

    private FleetMap routeThroughProxy(FleetMap map) {
        return map.withNodes(
                targetName,
                nodes -> nodes.stream()
                        .map(node -> new FleetNode(
                                node.id(),
                                node.pid(),
                                node.host(),
                                node.respPort(),
                                openCluster(targetName).getNode(node.id()).httpPort() + ClusterOptions.PORT_COUNT,
                                node.peerPort(),
                                node.dataDir(),
                                false))
                        .toList());
    }

    @SuppressWarnings("unchecked")
    private boolean removesTarget(Object change) {
        return ((UnaryOperator<FleetMap>) change)
                .apply(readMap())
                .findCluster(targetName)
                .isEmpty();
    }

    private JsonNode requestMove(long maxBytesPerSecond) {
        return source.postCommand(
                "/v1/slots/move",
                JsonNodeFactory.instance
                        .objectNode()
                        .put("to", targetName)
                        .put("max_bytes_per_second", maxBytesPerSecond)
                        .putPOJO("slots", List.of(SlotRange.ALL)));
    }

    private Path backUpTarget(String fileName) {
        Commands.runCommand(
                        "backup", "create", "--dir", directory.resolve(targetName), "--file", root.resolve(fileName))
                .requireOutput();
        return root.resolve(fileName);
    }

    private void assertAllMemoriesArePresent() {
        try (RelaymemClient client = connectClient()) {
            assertThat(List.of(0, MEMORY_COUNT - 1))
                    .allMatch(id -> client.get("bar", "m" + id).isPresent());
        }
        assertThat(source.fetchJson("/v1/status").at("/memory/memories").asInt())
                .isEqualTo(MEMORY_COUNT);
    }

    private static RelaymemClient connectClient() {
        return RelaymemClient.connect(
                ClientOptions.DEFAULTS.withTimeout(ClusterFixture.TIMEOUT),
                openCluster("c1").getNode(1).formatRespAddress());
    }

    private static LocalCluster openCluster(String name) {
        return LocalCluster.open(directory.resolve(name));
    }

    private static FleetMap readMap() {
        return FleetMap.readFile(directory.resolve("fleet.json"));
    }

    private static ProgramResult runFleet(String command, String... options) {
        return Commands.runCommand(Stream.concat(Stream.of("fleet", command, "--dir=" + directory), Stream.of(options))
                .toArray());
    }
}
