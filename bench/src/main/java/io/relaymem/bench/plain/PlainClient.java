package io.relaymem.bench.plain;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One independent client, with one connection to every node. It does not remember the leader. */
final class PlainClient {
    private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final PlainDriver driver;
    private final PlainConnection[] connections;
    private final int[] zoneNodeIndexes;
    private int readyCount;
    private boolean closed;

    PlainClient(PlainDriver driver, int nodeCount) {
        this.driver = driver;
        connections = new PlainConnection[nodeCount];
        Arrays.setAll(connections, nodeIndex -> driver.openConnection(this, nodeIndex));
        zoneNodeIndexes = IntStream.range(0, nodeCount)
                .filter(nodeIndex -> connections[nodeIndex].isInClientZone())
                .toArray();
    }

    /** Called outside the event loop, before the first request. Returns false if a node did not respond. */
    boolean waitForHandshakes(long timeoutMs) {
        return Arrays.stream(connections).allMatch(connection -> connection.waitForHandshake(timeoutMs));
    }

    /**
     * Returns a random one of the established connections, in the client's zone if there is one and {@code preferZone} is
     * set. Without any, it returns a new connection to a random node.
     */
    PlainConnection chooseConnection(boolean preferZone) {
        if (readyCount == connections.length) {
            return connections[
                    preferZone && zoneNodeIndexes.length > 0
                            ? zoneNodeIndexes[ThreadLocalRandom.current().nextInt(zoneNodeIndexes.length)]
                            : ThreadLocalRandom.current().nextInt(readyCount)];
        }
        for (int nodeIndex = 0; nodeIndex < connections.length; nodeIndex++) {
            if (connections[nodeIndex].isClosed() && connections[nodeIndex].getAgeNanos() > RECONNECT_INTERVAL_NANOS) {
                reconnectIfClosed(nodeIndex);
            }
        }
        PlainConnection choice = chooseReadyConnection(preferZone);
        if (choice == null) {
            choice = chooseReadyConnection(/* onlyInZone= */ false);
        }
        return choice != null
                ? choice
                : reconnectIfClosed(ThreadLocalRandom.current().nextInt(connections.length));
    }

    private @Nullable PlainConnection chooseReadyConnection(boolean onlyInZone) {
        PlainConnection choice = null;
        int candidateCount = 0;
        for (PlainConnection connection : connections) {
            if (connection.isReady() && (!onlyInZone || connection.isInClientZone())) {
                candidateCount++;
                choice = ThreadLocalRandom.current().nextInt(candidateCount) == 0 ? connection : choice;
            }
        }
        return choice;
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
