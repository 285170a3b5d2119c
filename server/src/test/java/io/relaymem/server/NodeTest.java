package io.relaymem.server;

import static io.relaymem.server.testing.SocketClient.getElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.consensus.config.Timeouts;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.server.testing.Conditions;
import io.relaymem.server.testing.InProcessCluster;
import io.relaymem.server.testing.LogCapture;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.file.LocalDisk;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests a node's start and its cooperation with other nodes. */
class NodeTest {
    @TempDir
    private Path directory;

    @Test
    void answersStatusAndRefusesDataRequestsWhileLoading() throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(TestConfigs.createConfigs(directory, 1, 100))) {
            SocketClient http = cluster.connectHttp(1);
            SocketClient resp = cluster.connectResp(1);
            assertThat(http.getPath("/v1/status").status()).isEqualTo(200);
            assertThat(http.getPath("/health").status()).isEqualTo(503);
            assertThat(http.postJson("/v1/list", "{'namespace':'u'}").body())
                    .contains("RECOVERING", "\"retryable\":true");
            assertThat(http.postJson("/v1/migration/start", "{}").status()).isEqualTo(503);
            assertThat(resp.callInline("MEM.STATUS")).asString().contains("\"loading\":true", "\"view_version\":0");
            assertThat(resp.callInline("MEM.GET u m")).asString().startsWith("-CLUSTERDOWN RECOVERING");

            cluster.loadData();
            assertThat(http.getPath("/health").status()).isEqualTo(200);
            assertThat(getElement(resp.callInline("MEM.GET u m"), 2)).isEqualTo(List.of());
        }
    }

    @Test
    void doesNotCampaignBeforeItsClientPortsAreOpen() throws Exception {
        NodeConfig config = TestConfigs.createConfigs(directory, 1, 100).getFirst();
        NodeStorage.format(new LocalDisk(), StorageConfigs.fromNodeConfig(config));
        try (LogCapture log = new LogCapture(Level.INFO);
                Node node = new Node(config, error -> {})) {
            node.connectPeers();
            node.loadData();
            Thread.sleep(Duration.ofNanos(
                    2 * Timeouts.createDefault(config.settings().leaseMs()).electionNanos()));
            assertThat(log.hasMessage("ELECTION_STARTED")).isFalse();

            node.listenForClients();

            Conditions.waitUntil("the node campaigns", () -> log.hasMessage("ELECTION_STARTED"));
        }
    }

    @Test
    void followerRedirectsRespAndForwardsHttpAcrossAHandoff() throws Exception {
        try (InProcessCluster cluster = InProcessCluster.startServing(directory, 3)) {
            int leader = cluster.getStatus(1).get("leader").asInt();
            int leaderPort = cluster.getAddress(leader).respPort();
            SocketClient resp = cluster.connectResp(leader % 3 + 1);
            SocketClient http = cluster.connectHttp(leader % 3 + 1);
            assertThat(resp.callInline("MEM.REMEMBER foo m REQID r TEXT redirected"))
                    .isEqualTo("-MOVED 12182 127.0.0.1:" + leaderPort);
            assertThat(getElement(resp.callInline("CLUSTER SLOTS"), 0, 2, 1)).isEqualTo((long) leaderPort);
            assertThat(resp.callInline("CLUSTER NODES"))
                    .asString()
                    .contains("myself,slave")
                    .containsPattern(":" + leaderPort + "@\\d+ master .* 0-16383");
            assertThat(http.getPath("/metrics").body())
                    .contains("relaymem_leader " + leader + ".0", "relaymem_accepts_writes 0.0");
            assertThat(http.postJson("/v1/remember", "{'namespace':'foo','id':'m','request_id':'r','text':'forwarded'}")
                            .status())
                    .isEqualTo(200);

            assertForwardsRespOnRequest(resp);

            assertThat(http.postJson("/v1/migration/finalize", "{}").body()).contains("MIGRATION_BLOCKED");
            assertThat(http.postJson("/v1/migration/start", "{}").body()).contains("\"phase\":\"shadow\"");
            assertThat(http.postJson("/v1/migration/check", "{}").parseJson().findValuesAsText("result"))
                    .hasSize(3)
                    .contains("equal")
                    .doesNotContain("different");
            assertThat(http.postJson("/v1/migration/handoff", "").body()).contains("\"phase\":\"raft\"", "\"fence\":{");
            assertThat(getElement(resp.callInline("MEM.GET foo m"), 2, 0, 2)).isEqualTo("forwarded");
        }
    }

    private static void assertForwardsRespOnRequest(SocketClient follower) throws IOException {
        follower.sendLines(
                "CLIENT FORWARD ON",
                "MEM.REMEMBER bar m REQID r1 TEXT first",
                "MEM.REMEMBER bar m REQID r2 TEXT second",
                "MEM.GET bar m",
                "CLIENT FORWARD OFF",
                "MEM.FORGET bar m REQID r3",
                "CLIENT FORWARD YES");
        List<Object> replies = follower.readValues(7);

        assertThat((Long) getElement(replies, 2, 1)).isGreaterThan((Long) getElement(replies, 1, 1));
        assertThat(getElement(replies, 3, 2, 0, 2)).isEqualTo("second");
        assertThat(replies.get(5)).asString().startsWith("-MOVED");
        assertThat(replies.get(6)).asString().contains("CLIENT FORWARD", "ON or OFF");
    }

    @Test
    void namesAPeerAsMasterWhileItLoadsOrHasNoQuorum() throws Exception {
        List<NodeConfig> configs = TestConfigs.createConfigs(directory, 3, 100);
        try (InProcessCluster cluster = new InProcessCluster(configs.subList(0, 1))) {
            SocketClient resp = cluster.connectResp(1);
            assertNamesPeerAsMaster(resp);

            cluster.getNode(1).loadData();
            Conditions.waitUntil(
                    "the node reports its quorum problem",
                    () -> resp.callInline("MEM.STATUS").toString().contains("a quorum needs"));
            assertNamesPeerAsMaster(resp);
        }
    }

    private static void assertNamesPeerAsMaster(SocketClient resp) throws IOException {
        assertThat(resp.callInline("CLUSTER NODES"))
                .asString()
                .contains("myself,slave")
                .containsOnlyOnce("master")
                .doesNotContain("fail");
        assertThat((List<?>) getElement(resp.callInline("CLUSTER SLOTS"), 0))
                .as("a slot range and three nodes")
                .hasSize(5);
        assertThat(resp.callInline("INFO")).asString().contains("role:slave");
    }

    /** Each pipeline has held, large and incomplete requests. Closing the cluster checks for leaks. */
    @Test
    void releasesTheBuffersOfAbandonedConnections() throws Exception {
        try (InProcessCluster cluster = InProcessCluster.startServing(directory, 1)) {
            SocketClient writer = cluster.connectResp(1);
            for (int id = 0; id < 20; id++) {
                writer.callCommand("MEM.REMEMBER", "u", "m" + id, "REQID", "r" + id, "TEXT", "x".repeat(60_000));
            }
            String commands =
                    "MEM.FORGET v m REQID r\r\nPING\r\nMEM.LIST u LIMIT 20\r\nMEM.STATUS\r\nMEM.GET u m1\r\n*1\r\n$x\r\n";
            String requests = SocketClient.formatPost("/v1/list", "{'namespace':'u','limit':20}")
                    + "GET /metrics HTTP/1.1\r\n\r\nPOST /v1/get HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\nx\r\n";
            for (int percent = 2; percent <= 100; percent += 2) {
                sendPrefixAndClose(cluster.connectResp(1), commands, percent);
                sendPrefixAndClose(cluster.connectResp(1), "CLIENT UNORDERED ON\r\n" + commands, percent);
                sendPrefixAndClose(cluster.connectHttp(1), requests, percent);
            }
            SocketClient observer = cluster.connectHttp(1);
            Conditions.waitUntil(
                    "the abandoned connections are closed",
                    () -> observer.getPath("/metrics").body().contains("relaymem_client_connections 2.0"));
        }
    }

    @Test
    void refusesConnectionsAboveTheLimit() throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(TestConfigs.createConfigs(directory, 1, 1))) {
            SocketClient admitted = cluster.connectResp(1);
            assertThat(admitted.callInline("PING")).isEqualTo("+PONG");
            assertThat(cluster.connectResp(1).readValue())
                    .asString()
                    .startsWith("-CLUSTERDOWN OVERLOADED")
                    .contains("retry_after_ms=");
            assertThat(cluster.connectHttp(1).getPath("/health").status()).isEqualTo(429);
            assertThat(admitted.callInline("PING")).isEqualTo("+PONG");
        }
    }

    @Test
    void refusesToListenBeyondLoopback() throws IOException {
        Path file = directory.resolve("node.json");
        NodeConfigFile.writeConfig(
                file, TestConfigs.createConfigs(directory, 1, 1).getFirst());
        Files.writeString(file, Files.readString(file).replace("127.0.0.1", "0.0.0.0"));
        assertThatThrownBy(() -> new Node(NodeConfigFile.readConfig(file), error -> {}))
                .hasMessageContainingAll("0.0.0.0 is not a loopback address", "tokens_file");
    }

    @Test
    void namesAPortThatIsInUse() throws IOException {
        NodeConfig config = TestConfigs.createConfigs(directory, 1, 1).getFirst();
        try (ServerSocket occupant =
                        new ServerSocket(config.getNode(1).httpPort(), 1, InetAddress.getLoopbackAddress());
                Node node = new Node(config, error -> {})) {
            assertThatThrownBy(node::start)
                    .hasMessageContaining("cannot listen for HTTP on 127.0.0.1:" + occupant.getLocalPort());
        }
    }

    private static void sendPrefixAndClose(SocketClient client, String text, int percent) throws IOException {
        client.sendText(text.substring(0, text.length() * percent / 100));
        client.close();
    }
}
