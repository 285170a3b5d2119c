package io.relaymem.bench.plain;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One independent client, with one connection to every node. It does not remember the leader. */
final class PlainClient {
    private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final PlainDriver driver;
    private final PlainConnection[] connections;
    private int readyCount;
    private boolean closed;

    PlainClient(PlainDriver driver, int nodeCount) {
        this.driver = driver;
        connections = new PlainConnection[nodeCount];
        Arrays.setAll(connections, nodeIndex -> driver.openConnection(this, nodeIndex));
    }

    /** Called outside the event loop, before the first request. Returns false if a node did not respond. */
    boolean waitForHandshakes(long timeoutMs) {
        return Arrays.stream(connections).allMatch(connection -> connection.waitForHandshake(timeoutMs));
    }

    /** Returns a random one of the established connections, or a new connection to a random node if there is none. */
    PlainConnection chooseConnection() {
        if (readyCount == connections.length) {
            return connections[ThreadLocalRandom.current().nextInt(readyCount)];
        }
        PlainConnection choice = null;
        int candidateCount = 0;
        for (int nodeIndex = 0; nodeIndex < connections.length; nodeIndex++) {
            PlainConnection connection = connections[nodeIndex];
            if (connection.isReady()) {
                candidateCount++;
                choice = ThreadLocalRandom.current().nextInt(candidateCount) == 0 ? connection : choice;
            } else if (connection.getAgeNanos() > RECONNECT_INTERVAL_NANOS) {
                reconnectIfClosed(nodeIndex);
            }
        }
        return choice != null
                ? choice
                : reconnectIfClosed(ThreadLocalRandom.current().nextInt(connections.length));
    }

    /** Returns the connection to the target of a redirect, or null if that is not a node of the cluster. */
    @Nullable
    PlainConnection findConnection(String address) {
        int nodeIndex = driver.findNodeIndex(address);
        return nodeIndex < 0 ? null : reconnectIfClosed(nodeIndex);
    }

    private PlainConnection reconnectIfClosed(int nodeIndex) {
        if (connections[nodeIndex].isClosed() && !closed) {
            connections[nodeIndex] = driver.openConnection(this, nodeIndex);
        }
        return connections[nodeIndex];
    }

    void addReadyCount(int change) {
        readyCount += change;
    }

    PlainDriver getDriver() {
        return driver;
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        Arrays.stream(connections).forEach(PlainConnection::close);
    }
}
