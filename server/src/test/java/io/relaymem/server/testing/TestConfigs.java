package io.relaymem.server.testing;

import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeSettings;
import io.relaymem.config.PrivateFiles;
import io.relaymem.config.SecurityConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Creates node configurations on free loopback ports. */
public final class TestConfigs {
    public static final int DIMENSION = 2;

    private static final int PORTS_PER_FORK = 400;

    /**
     * Each test JVM cycles through its own range below the ports of local clusters and the ephemeral ports, so that
     * neither a parallel test nor an outgoing connection takes a port between its check and its use.
     */
    private static final int FIRST_PORT = 1_000 + PORTS_PER_FORK * Integer.getInteger("test.forkNumber", 1);

    private static final AtomicInteger NEXT_PORT_OFFSET =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(PORTS_PER_FORK));

    private TestConfigs() {}

    public static List<NodeConfig> createConfigs(Path directory, int nodeCount, int maxConnections) {
        return createConfigs(directory, nodeCount, maxConnections, SecurityConfig.NONE);
    }

    public static List<NodeConfig> createConfigs(
            Path directory, int nodeCount, int maxConnections, SecurityConfig security) {
        Path secretFile = directory.resolve("secret");
        PrivateFiles.writeText(secretFile, UUID.randomUUID() + "\r\n");
        UUID clusterId = UUID.randomUUID();
        List<NodeAddress> nodes = IntStream.rangeClosed(1, nodeCount)
                .mapToObj(id -> new NodeAddress(id, "127.0.0.1", findFreePort(), findFreePort(), findFreePort()))
                .toList();
        // Two loops, so that connections alternate between the replica's loop and another one.
        NodeSettings settings =
                NodeSettings.createWithDefaults(DIMENSION, null, 3_000L, 2, null, null, null, maxConnections, null);
        return nodes.stream()
                .map(node -> new NodeConfig(
                        NodeConfig.VERSION,
                        "c1",
                        clusterId,
                        secretFile,
                        node.id(),
                        nodes,
                        /* initialNodeCount= */ null,
                        directory.resolve("data" + node.id()),
                        directory.resolve("witness"),
                        settings,
                        List.of(),
                        /* fleet= */ null,
                        security))
                .toList();
    }

    public static int findFreePort() {
        while (true) {
            int port = FIRST_PORT + NEXT_PORT_OFFSET.getAndIncrement() % PORTS_PER_FORK;
            try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return socket.getLocalPort();
            } catch (IOException e) {
                // The port is in use; try the next one.
            }
        }
    }
}
