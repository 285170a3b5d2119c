package io.relaymem.cluster.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.relaymem.admin.local.FleetShare;
import io.relaymem.api.Credentials;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;

/** HTTP servers that answer like the nodes of healthy clusters of five. */
final class MockFleet implements AutoCloseable {
    private final List<HttpServer> servers = new ArrayList<>();
    private final List<FleetCluster> clusters = new ArrayList<>();

    /** {@code delayReply} runs before each reply, with the node's index in the fleet. */
    MockFleet(int clusterCount, IntConsumer delayReply) throws IOException {
        for (int index = 0; index < clusterCount; index++) {
            FleetShare share = FleetShare.createShare(index, clusterCount);
            List<FleetNode> nodes = new ArrayList<>();
            for (int nodeId = 1; nodeId <= 5; nodeId++) {
                int nodeIndex = servers.size();
                byte[] status =
                        """
            {"cluster":"%s","cluster_id":"id","node":%d,"view_version":2,"phase":"raft","owner":"raft","leader":1,
            "accepts_writes":%b,"serves_recalls":true,"nodes":[1,2,3,4,5],"recovery":{"disk":{"raft":"current"}}}""".formatted(share.clusterName(), nodeId, nodeId == 1).getBytes(UTF_8);
                HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
                server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
                server.createContext("/", exchange -> {
                    delayReply.accept(nodeIndex);
                    sendReply(exchange, status);
                });
                server.start();
                servers.add(server);
                int port = server.getAddress().getPort();
                nodes.add(new FleetNode(nodeId, null, "127.0.0.1", port, port, port, null));
            }
            clusters.add(new FleetCluster(share.clusterName(), share.slots(), nodes));
        }
    }

    List<ClusterAdmin> listAdmins() {
        return clusters.stream()
                .map(cluster -> new ClusterAdmin(cluster, null, Credentials.NONE))
                .toList();
    }

    @Override
    public void close() {
        servers.forEach(server -> server.stop(0));
    }

    private static void sendReply(HttpExchange exchange, byte[] body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
