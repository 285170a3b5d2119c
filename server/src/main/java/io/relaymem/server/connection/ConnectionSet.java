package io.relaymem.server.connection;

import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.request.ClientBudget;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The client connections of one loop: flushes those that changed, and closes those that exceed a limit. */
final class ConnectionSet {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionSet.class);

    private final ClientBudget budget;
    private final Set<ClientConnection> connections = new HashSet<>();
    private final ArrayDeque<ClientConnection> flushQueue = new ArrayDeque<>();

    ConnectionSet(ClientBudget budget) {
        this.budget = budget;
    }

    /** Adds {@code connection}, and returns whether it is within the node's limit. */
    boolean addConnection(ClientConnection connection) {
        connections.add(connection);
        return budget.addConnection();
    }

    void removeConnection(ClientConnection connection) {
        if (connections.remove(connection)) {
            budget.removeConnection();
        }
    }

    void scheduleFlush(ClientConnection connection) {
        flushQueue.add(connection);
    }

    boolean hasScheduledFlush() {
        return !flushQueue.isEmpty();
    }

    /** Flushes each scheduled connection once. One that is scheduled again waits for the next iteration. */
    void flushConnections() {
        for (int remaining = flushQueue.size(); remaining > 0; remaining--) {
            flushQueue.remove().flushOrDefer();
        }
        if (budget.getExcessBufferedBytes() > 0) {
            evictLargestConnections();
        }
    }

    void closeAfterReplies() {
        connections.forEach(ClientConnection::closeAfterReplies);
    }

    void checkTimeouts() {
        long nowNanos = MonotonicClock.getNanos();
        List.copyOf(connections).forEach(connection -> connection.checkTimeouts(nowNanos));
    }

    /**
     * Closes as many connections as necessary, because one iteration reads from hundreds. One connection may take the
     * node over its budget, so that the largest legal reply can always be sent.
     */
    private void evictLargestConnections() {
        List<ClientConnection> largestFirst = connections.stream()
                .filter(connection -> connection.getBufferedBytes() > 0)
                .sorted(Comparator.comparingLong(ClientConnection::getBufferedBytes)
                        .reversed())
                .toList();
        for (ClientConnection connection : largestFirst) {
            if (budget.getExcessBufferedBytes() <= connection.getBufferedBytes()) {
                return;
            }
            LOGGER.warn(
                    "Client buffers are full; closing a connection with {} buffered bytes",
                    connection.getBufferedBytes());
            connection.evictConnection();
        }
    }
}
