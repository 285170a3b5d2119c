package io.relaymem.server.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.server.Node;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.file.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Nodes with real sockets and disks inside the test's JVM. Closing fails if any node had a fatal error or leaked a buffer. */
public final class InProcessCluster implements AutoCloseable {
    private final List<NodeConfig> configs;
    private final List<Node> nodes = new ArrayList<>();
    private final List<SocketClient> clients = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

    /** Starts nodes that listen but have not loaded their data. */
    public InProcessCluster(List<NodeConfig> configs) {
        this.configs = configs;
        BufferLeakDetector.beginScope();
        for (NodeConfig config : configs) {
            NodeStorage.format(new LocalDisk(), StorageConfigs.fromNodeConfig(config));
            Node node = new Node(config, fatalErrors::add);
            nodes.add(node);
            node.connectPeers();
            node.listenForClients();
        }
    }

    public static InProcessCluster startServing(Path directory, int nodeCount) throws Exception {
        InProcessCluster cluster = new InProcessCluster(TestConfigs.createConfigs(directory, nodeCount, 1_000));
        cluster.loadData();
        return cluster;
    }

    /** Returns once every node serves recalls and knows the leader. */
    public void loadData() throws Exception {
        nodes.forEach(Node::loadData);
        for (NodeConfig config : configs) {
            Conditions.waitUntil("node " + config.nodeId() + " serves", () -> {
                SocketClient.Response health = getPath(config.nodeId(), "/health");
                JsonNode leader = health.parseJson().get("leader");
                return health.status() == 200
                        && leader.isInt()
                        && getPath(leader.asInt(), "/health")
                                .parseJson()
                                .get("accepts_writes")
                                .asBoolean();
            });
        }
    }

    public JsonNode getStatus(int nodeId) throws IOException {
        return getPath(nodeId, "/v1/status").parseJson();
    }

    private SocketClient.Response getPath(int nodeId, String path) throws IOException {
        try (SocketClient client = new SocketClient(getAddress(nodeId).httpPort())) {
            return client.getPath(path);
        }
    }

    public Node getNode(int nodeId) {
        return nodes.get(nodeId - 1);
    }

    public NodeAddress getAddress(int nodeId) {
        return configs.getFirst().getNode(nodeId);
    }

    public SocketClient connectResp(int nodeId) throws IOException {
        clients.add(new SocketClient(getAddress(nodeId).respPort()));
        return clients.getLast();
    }

    public SocketClient connectHttp(int nodeId) throws IOException {
        clients.add(new SocketClient(getAddress(nodeId).httpPort()));
        return clients.getLast();
    }

    @Override
    public void close() throws IOException {
        for (SocketClient client : clients) {
            client.close();
        }
        Throwable leak = catchThrowable(BufferLeakDetector::waitUntilReleased);
        nodes.forEach(Node::close);
        if (!fatalErrors.isEmpty()) {
            throw new AssertionError("a node had a fatal error", fatalErrors.getFirst());
        }
        assertThat(leak).isNull();
    }
}
