package io.relaymem.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.recovery.SupersededException;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.server.testing.Conditions;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.file.LocalDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Adds, restarts and removes nodes with real sockets. The files of the existing nodes never change. */
class MembershipTest {
    private final Map<Integer, NodeConfig> configs = new HashMap<>();
    private final Map<Integer, Node> nodes = new HashMap<>();
    private final Map<Integer, Throwable> fatalErrors = new ConcurrentHashMap<>();

    @TempDir
    private Path directory;

    @AfterEach
    void closeNodes() {
        nodes.values().forEach(Node::close);
    }

    @Test
    void addedNodeLeadsAndARemovedIdIsUsedAgain() throws Exception {
        for (NodeConfig config : TestConfigs.createConfigs(directory, 3, 1_000)) {
            NodeStorage.format(new LocalDisk(), StorageConfigs.fromNodeConfig(config));
            startNode(config);
        }
        postUntilDone(1, "/v1/remember", "{'namespace':'n','id':'before','request_id':'before','text':'t'}");
        assertRejected("/v1/members/remove", "{'id':2}", "complete the handoff first");
        postUntilDone(1, "/v1/migration/start", "{}");
        postUntilDone(1, "/v1/migration/handoff", "{}");
        assertRejected("/v1/members/remove", "{'id':1}", "send the command to another node");
        assertRejected("/v1/members/remove", "{'id':4}", "id must be from 1 to 3");
        assertRejected("/v1/members/add", describeAddress(createAddress(5)), "must be at most 4");
        assertRejected("/v1/members/add", describeAddress(createAddress(2)), "is a member already");

        addNode(1, 4);
        postUntilDone(4, "/v1/leader/transfer", "{'to':4}");
        postUntilDone(1, "/v1/remember", "{'namespace':'n','id':'after','request_id':'after','text':'t'}");

        postUntilDone(3, "/v1/members/remove", "{'id':2}");
        Conditions.waitUntil("node 2 learns of its removal", () -> fatalErrors.containsKey(2));
        assertThat(fatalErrors.remove(2)).isInstanceOf(SupersededException.class);
        nodes.remove(2).close();

        addNode(4, 2);
        nodes.remove(3).close();
        startNode(configs.get(3));
        postUntilDone(3, "/v1/members/remove", "{'id':1}");
        postUntilDone(2, "/v1/remember", "{'namespace':'n','id':'last','request_id':'last','text':'t'}");
        for (int nodeId : List.of(2, 3, 4)) {
            assertThat(postUntilDone(nodeId, "/v1/list", "{'namespace':'n'}").findValuesAsText("id"))
                    .containsExactlyInAnyOrder("before", "after", "last");
        }
        assertThat(fatalErrors.keySet()).isSubsetOf(1);
    }

    /** Returns once the new node has led, which only a voter can. */
    private void addNode(int receiverId, int nodeId) throws Exception {
        JsonNode status = postUntilDone(receiverId, "/v1/members/add", describeAddress(createAddress(nodeId)));
        List<NodeAddress> addresses = new ArrayList<>();
        for (JsonNode node : status.get("nodes")) {
            addresses.add(new NodeAddress(
                    node.get("id").asInt(),
                    node.get("host").asText(),
                    node.get("resp_port").asInt(),
                    node.get("http_port").asInt(),
                    node.get("peer_port").asInt(),
                    node.get("generation").asInt()));
        }
        NodeConfig template = configs.get(receiverId);
        startNode(new NodeConfig(
                template.version(),
                template.clusterName(),
                template.clusterId(),
                template.secretFile(),
                nodeId,
                addresses,
                template.countInitialNodes(),
                directory.resolve("added" + nodeId),
                template.witnessDir(),
                template.settings(),
                List.of(),
                /* fleet= */ null,
                template.security()));
        postUntilDone(receiverId, "/v1/leader/transfer", "{'to':" + nodeId + "}");
    }

    private void startNode(NodeConfig config) {
        Node node = new Node(config, error -> fatalErrors.putIfAbsent(config.nodeId(), error));
        configs.put(config.nodeId(), config);
        nodes.put(config.nodeId(), node);
        node.connectPeers();
        node.listenForClients();
        node.loadData();
    }

    private static NodeAddress createAddress(int nodeId) {
        return new NodeAddress(
                nodeId,
                "127.0.0.1",
                TestConfigs.findFreePort(),
                TestConfigs.findFreePort(),
                TestConfigs.findFreePort());
    }

    private static String describeAddress(NodeAddress address) {
        return "{'id':%d,'host':'%s','resp_port':%d,'http_port':%d,'peer_port':%d}"
                .formatted(address.id(), address.host(), address.respPort(), address.httpPort(), address.peerPort());
    }

    private void assertRejected(String path, String body, String expectedText) throws Exception {
        assertThat(postUntil(1, path, body, status -> status != 503).body()).contains("INVALID", expectedText);
    }

    private JsonNode postUntilDone(int nodeId, String path, String body) throws Exception {
        return postUntil(nodeId, path, body, status -> status == 200).parseJson();
    }

    private SocketClient.Response postUntil(int nodeId, String path, String body, IntPredicate isFinalStatus)
            throws Exception {
        List<SocketClient.Response> responses = new ArrayList<>();
        Conditions.waitUntil("node " + nodeId + " answers " + path + " " + body, () -> {
            try (SocketClient client =
                    new SocketClient(configs.get(nodeId).getNode(nodeId).httpPort())) {
                responses.add(client.postJson(path, body));
            }
            return isFinalStatus.test(responses.getLast().status());
        });
        return responses.getLast();
    }
}
