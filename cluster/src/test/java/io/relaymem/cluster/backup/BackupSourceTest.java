package io.relaymem.cluster.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.NodeStatus;
import io.relaymem.api.Credentials;
import io.relaymem.storage.snapshot.BackupFile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The choice of a backup's source when the state digests differ, against mock nodes. */
final class BackupSourceTest {
    private static final String DIFFERING_REPLY = """
            {"node":1,"digests":{"unresolved_nodes":[1],"nodes":[{"id":1,"result":"different"},{"id":2,"result":"unverified"},
              {"id":3,"result":"equal"},{"id":4,"result":"equal"},{"id":5,"result":"equal"}]}}
            """;

    private final List<HttpServer> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(server -> server.stop(0));
    }

    @Test
    void refusesADifferingNode(@TempDir Path directory) throws IOException {
        BackupSource source = new StorageClient(startNode(200, DIFFERING_REPLY), false);

        assertThatThrownBy(() -> source.createBackup(new BackupFile(directory.resolve("backup"))))
                .hasMessageContainingAll("node 1 differs", "from node 3");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void fallsBackToANodeOfTheMajority(@TempDir Path directory) throws IOException {
        AdminClient alternative =
                startNode(429, "{\"error\":{\"code\":\"OVERLOADED\",\"message\":\"reply of node 3\"}}");
        BackupSource source =
                BackupSource.withFallback(new StorageClient(startNode(200, DIFFERING_REPLY), false), nodeId -> {
                    assertThat(nodeId).isEqualTo(3);
                    return alternative;
                });

        assertThatThrownBy(() -> source.createBackup(new BackupFile(directory.resolve("backup"))))
                .hasMessageContaining("reply of node 3");
    }

    @Test
    void triesEveryServingNodeAndTheLeaderLast(@TempDir Path directory) throws IOException {
        AdminClient node = startNode(429, "{\"error\":{\"code\":\"OVERLOADED\",\"message\":\"full\"}}");
        List<NodeStatus> statuses = IntStream.rangeClosed(1, 3)
                .mapToObj(nodeId ->
                        NodeStatus.fromJson(((ObjectNode) node.getStatus().json())
                                .put("node", nodeId)
                                .put("serves_recalls", true)
                                .put("accepts_writes", nodeId == 1)
                                .put("unavailable", nodeId == 2)))
                .toList();

        assertThatThrownBy(() -> BackupSource.ofCluster(statuses, _ -> node, false)
                        .createBackup(new BackupFile(directory.resolve("backup"))))
                .hasMessage("node 3: OVERLOADED: full; node 1: OVERLOADED: full");
    }

    private AdminClient startNode(int beginStatusCode, String beginReply) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        HttpServer server = HttpServer.create(new InetSocketAddress(loopback, 0), 0);
        servers.add(server);
        addReply(server, "/v1/status", 200, "{\"view_version\":2,\"phase\":\"raft\",\"owner\":\"raft\"}");
        addReply(server, "/v1/backup/begin", beginStatusCode, beginReply);
        server.start();
        return new AdminClient(loopback.getHostAddress(), server.getAddress().getPort(), Credentials.NONE);
    }

    private static void addReply(HttpServer server, String path, int statusCode, String json) {
        byte[] body = json.getBytes(UTF_8);
        server.createContext(path, exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(statusCode, body.length);
                exchange.getResponseBody().write(body);
            }
        });
    }
}
