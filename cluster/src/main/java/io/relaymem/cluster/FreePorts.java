package io.relaymem.cluster;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.commons.io.IOUtils;

/** Finds and checks the ports of a cluster. */
public final class FreePorts {
    /** The searched ranges lie below the ephemeral ports, which outgoing connections take at any time. */
    private static final int FIRST_BASE_PORT = 10_000;

    /** The ephemeral ports start at 32,768 by default, but at 16,384 on some hosts. */
    private static final int RANGE_COUNT = (16_384 - FIRST_BASE_PORT) / ClusterOptions.PORT_COUNT;

    private static final int MAX_RESERVATION_COUNT = 4;
    private static final Deque<ServerSocket> RESERVATIONS = new ArrayDeque<>();

    private FreePorts() {}

    /**
     * Returns the first of 100 free loopback ports. The process keeps the last port of its latest ranges bound, so that
     * a concurrent search skips them even while their nodes are down.
     */
    public static int findBasePort() {
        return findBasePort(1);
    }

    /** Like {@link #findBasePort()}, for {@code clusterCount} consecutive ranges. */
    public static synchronized int findBasePort(int clusterCount) {
        int candidateCount = Math.max(1, RANGE_COUNT - clusterCount + 1);
        int firstRangeIndex = ThreadLocalRandom.current().nextInt(candidateCount);
        for (int offset = 0; offset < candidateCount; offset++) {
            int basePort = FIRST_BASE_PORT + ((firstRangeIndex + offset) % candidateCount) * ClusterOptions.PORT_COUNT;
            if (IntStream.range(0, clusterCount)
                    .allMatch(index -> tryReserveRange(basePort + index * ClusterOptions.PORT_COUNT))) {
                return basePort;
            }
        }
        throw new ClusterException("no %d consecutive ports are free from %d to %d"
                .formatted(
                        clusterCount * ClusterOptions.PORT_COUNT,
                        FIRST_BASE_PORT,
                        FIRST_BASE_PORT + RANGE_COUNT * ClusterOptions.PORT_COUNT));
    }

    /** Fails with the address and the reason if {@code node} could not listen. */
    public static void requireFreePorts(ClusterNode node) {
        for (int port : List.of(node.respPort(), node.httpPort(), node.peerPort())) {
            try {
                bindPort(InetAddress.ofLiteral(node.host()), port).close();
            } catch (IOException e) {
                throw new ClusterException(
                        "node %d cannot listen on %s:%d (%s); free that address, or create a cluster with another --base-port or --hosts"
                                .formatted(node.id(), node.host(), port, e.getMessage()),
                        e);
            }
        }
    }

    public static ServerSocket bindPort(InetAddress address, int port) throws IOException {
        return new ServerSocket(port, 0, address);
    }

    private static boolean tryReserveRange(int basePort) {
        int lastPort = basePort + ClusterOptions.PORT_COUNT - 1;
        try {
            RESERVATIONS.addLast(bindPort(InetAddress.getLoopbackAddress(), lastPort));
        } catch (IOException e) {
            return false;
        }
        if (!IntStream.range(basePort, lastPort).allMatch(FreePorts::isPortFree)) {
            IOUtils.closeQuietly(RESERVATIONS.removeLast());
            return false;
        }
        if (RESERVATIONS.size() > MAX_RESERVATION_COUNT) {
            IOUtils.closeQuietly(RESERVATIONS.removeFirst());
        }
        return true;
    }

    private static boolean isPortFree(int port) {
        try {
            bindPort(InetAddress.getLoopbackAddress(), port).close();
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
