package io.relaymem.cli;

import static io.relaymem.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cli.support.TmpfsDirectoryFactory;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.fleet.FleetQuotas;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.consensus.port.HardState;
import io.relaymem.server.Node;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.file.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code fleet init-node} for three hosts that are loopback addresses. Their nodes run in this process. */
@ShortWarmup
class NodeInitializationTest {
    private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
    private static final JsonNode VERSION_2_REQUEST = JsonNodeFactory.instance
            .objectNode()
            .put("namespace", "u1")
            .put("request_id", "forget-by-id")
            .set("filter", JsonNodeFactory.instance.objectNode().put("id", "m9"));

    private final Map<Integer, Node> nodesById = new HashMap<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final int basePort = FreePorts.findBasePort();
    private Credentials credentials;

    @TempDir
    Path directory;

    @TempDir(factory = TmpfsDirectoryFactory.class)
    Path witnessDirectory;

    @BeforeEach
    void configureCluster() throws IOException {
        Path hostsFile = Files.write(directory.resolve("hosts.txt"), List.of("127.0.0.1", "127.0.0.2", "127.0.0.3"));
        Commands.configureFleet(
                        hostsFile, directory.resolve("out"), "--nodes=3", "--io-threads=1", "--base-port=" + basePort)
                .requireOutput();
        NODE_IDS.forEach(nodeId -> attachEmptyDisk(nodeId, "original"));
        SecurityDirectory security = SecurityDirectory.resolveIn(directory.resolve("out"));
        credentials =
                Credentials.NONE.withTokenFile(security.getOperatorTokenFile()).withCaFile(security.getCaFile());
    }

    @AfterEach
    void stopNodes() {
        nodesById.values().forEach(Node::close);
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void formattedReplacementDiskFormsNoQuorumWithALaggingNode() {
        NODE_IDS.forEach(nodeId -> initializeNode(nodeId).requireOutput());
        NODE_IDS.forEach(this::startNode);
        waitUntilAllCurrent();
        nodesById.remove(3).close();
        sendUntilSuccess(1, "remember", MemoryRequests.createRemember("m1", "acknowledged"));
        List.of(1, 2).forEach(nodeId -> nodesById.remove(nodeId).close());

        attachEmptyDisk(2, "replacement");
        initializeNode(2).requireOutput();
        List.of(2, 3).forEach(this::startNode);
        Polling.waitUntil(
                "node 2 to reach node 3",
                ClusterFixture.TIMEOUT,
                () -> createAdmin(2)
                        .findStatus()
                        .filter(status ->
                                status.json().findValuesAsText("reachable").contains("true"))
                        .isPresent());
        assertThat(createAdmin(2).getStatus().isDiskCurrent()).isFalse();

        startNode(1);
        assertThat(MemoryRequests.listTexts(sendUntilSuccess(3, "get", MemoryRequests.createGet("m1"))))
                .containsExactly("acknowledged");
    }

    @Test
    void runningPeerWithAnUntrustedCertificatePreventsFormatting() {
        startNode(1);
        SecurityDirectory otherAuthority = new SecurityDirectory(directory.resolve("other"));
        otherAuthority.issueCertificate(List.of("127.0.0.2"), otherAuthority.root());
        editConfig(
                2,
                config -> config.withObject("/security/tls")
                        .put("ca_file", otherAuthority.getCaFile().toString()));

        Commands.assertOneLineError(initializeNode(2), "node 1 of cluster c1 is running");
    }

    @Test
    void replacementMachinesFormANewClusterAlthoughOnlyTheirOwnFilesListThem() {
        for (int nodeId : List.of(1, 2)) {
            editConfig(
                    nodeId,
                    config -> config.withObject("/nodes/" + (nodeId - 1)).put("generation", 1));
            editConfig(3, config -> config.withObject("/nodes/" + (nodeId - 1)).put("host", "127.0.0.1" + nodeId));
        }

        NODE_IDS.forEach(nodeId -> initializeNode(nodeId).requireOutput());
        NODE_IDS.forEach(this::startNode);

        waitUntilAllCurrent();
    }

    @Test
    void replacementMachinesFormANewCluster() {
        for (int nodeId : NODE_IDS) {
            editConfig(
                    nodeId,
                    config -> List.of("/nodes/0", "/nodes/1")
                            .forEach(node -> config.withObject(node).put("generation", 1)));
            initializeNode(nodeId).requireOutput();
        }
        NODE_IDS.forEach(this::startNode);

        waitUntilAllCurrent();
    }

    @Test
    void replacementMachineReachesAPeerWhoseFileListsItsOldAddress() {
        editConfig(1, config -> config.withObject("/nodes/0").put("generation", 1));
        List.of(2, 3)
                .forEach(nodeId -> editConfig(
                        nodeId, config -> config.withObject("/nodes/0").put("host", "127.0.0.11")));
        NODE_IDS.forEach(nodeId -> initializeNode(nodeId).requireOutput());
        NODE_IDS.forEach(this::startNode);
        waitUntilAllCurrent();
        sendUntilSuccess(1, "remember", MemoryRequests.createRemember("m1", "acknowledged"));
    }

    @Test
    void wipedNodeJoinsAlthoughItsFileListsOnlyReplacedMachines() {
        for (int nodeId : List.of(1, 2)) {
            for (String node : List.of("/nodes/0", "/nodes/1")) {
                editConfig(nodeId, config -> config.withObject(node).put("generation", 1));
            }
            editConfig(3, config -> config.withObject("/nodes/" + (nodeId - 1)).put("host", "127.0.0.1" + nodeId));
            initializeNode(nodeId).requireOutput();
        }
        NODE_IDS.forEach(this::startNode);
        Polling.retryAdminCall(ClusterFixture.TIMEOUT, () -> createAdmin(1).declareCurrent());
        Polling.retryAdminCall(ClusterFixture.TIMEOUT, () -> createAdmin(2).declareCurrent());

        waitUntilAllCurrent();
    }

    @Test
    void newClusterStartsAtTheNewestVersion() {
        NODE_IDS.forEach(nodeId -> initializeNode(nodeId).requireOutput());
        NODE_IDS.forEach(this::startNode);

        assertThat(sendUntilSuccess(1, "forget-all", VERSION_2_REQUEST)
                        .path("count")
                        .asInt(-1))
                .isZero();
    }

    @Test
    void diskForAClusterOfAnEarlierReleaseFinalizesNoUpgrade() {
        for (int nodeId : NODE_IDS) {
            editConfig(nodeId, config -> config.put("version", 1));
        }
        for (int nodeId : List.of(1, 2)) {
            NodeStorage.formatDirectory(
                    new LocalDisk(), StorageConfigs.readFromFile(getConfigFile(nodeId)), HardState.INITIAL, _ -> {});
        }

        initializeNode(3).requireOutput();
        NODE_IDS.forEach(this::startNode);
        waitUntilAllCurrent();
        sendUntilSuccess(3, "remember", MemoryRequests.createRemember("m1", "acknowledged"));

        for (int nodeId : NODE_IDS) {
            assertThatThrownBy(() -> sendUntilSuccess(nodeId, "forget-all", VERSION_2_REQUEST))
                    .hasMessageContaining("this cluster has version 1");
            assertThatThrownBy(() -> sendUntilSuccess(nodeId, "quota", FleetQuotas.createChange("", 1L, null)))
                    .hasMessageContaining("UPGRADE_REQUIRED: a quota needs cluster version 2");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nodeThatMayLagBehindTheClusterVersionRefusesWithARetryableError(boolean isDiskMarked) {
        // Without a majority, a node cannot verify its revoked tokens, and refuses every token.
        editConfig(1, config -> config.withObject("/security").remove("tokens_file"));
        if (isDiskMarked) {
            initializeNode(1).requireOutput();
        }
        startNode(1);

        Polling.waitUntil(
                "node 1 to refuse the request for its cluster version",
                ClusterFixture.TIMEOUT,
                () -> createAdmin(1).findStatus().isPresent()
                        && sendVersion2Request().contains("cluster version 2"));

        assertThat(sendVersion2Request()).contains("REPLICA_BEHIND");
    }

    private String sendVersion2Request() {
        return createAdmin(1)
                .post("/v1/forget-all", VERSION_2_REQUEST.toString())
                .parseJson()
                .toString();
    }

    private void waitUntilAllCurrent() {
        Polling.waitUntil(
                "all nodes to be current and to serve",
                ClusterFixture.TIMEOUT,
                () -> NODE_IDS.stream()
                        .allMatch(nodeId -> createAdmin(nodeId)
                                .findStatus()
                                .filter(status -> status.isDiskCurrent() && status.servesRecalls())
                                .isPresent()));
    }

    private JsonNode sendUntilSuccess(int nodeId, String operation, JsonNode request) {
        return Polling.retryAdminCall(
                ClusterFixture.TIMEOUT,
                () -> createAdmin(nodeId)
                        .post("/v1/" + operation, request.toString())
                        .requireSuccess());
    }

    private AdminClient createAdmin(int nodeId) {
        return new AdminClient("127.0.0." + nodeId, basePort + 11, credentials);
    }

    private ProgramResult initializeNode(int nodeId) {
        return runCommand("fleet", "init-node", "--config", getConfigFile(nodeId));
    }

    private void startNode(int nodeId) {
        Node node = new Node(NodeConfigFile.readConfig(getConfigFile(nodeId)), fatalErrors::add);
        nodesById.put(nodeId, node);
        node.start();
    }

    /** Also removes the witness, as a reboot does. */
    private void attachEmptyDisk(int nodeId, String diskName) {
        editConfig(
                nodeId,
                config -> config.put("data_dir", diskName)
                        .put("witness_dir", witnessDirectory.resolve(diskName).toString()));
    }

    private void editConfig(int nodeId, Consumer<ObjectNode> edit) {
        ObjectNode config = JsonFiles.readFile(getConfigFile(nodeId), ObjectNode.class);
        edit.accept(config);
        JsonFiles.replaceFile(getConfigFile(nodeId), config);
    }

    private Path getConfigFile(int nodeId) {
        return directory.resolve("out/hosts/127.0.0." + nodeId + "/node.json");
    }
}
