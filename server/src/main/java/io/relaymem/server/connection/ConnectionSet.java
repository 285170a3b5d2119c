package io.relaymem.server.connection;

import io.relaymem.server.heap.EarlyCollections;
import io.relaymem.server.request.ClientBudget;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The client connections of one loop: flushes those that changed, and closes those that exceed a limit. */
final class ConnectionSet {
    private final ClientBudget budget;
    private final Set<ClientConnection> connections = new HashSet<>();
    private final ArrayDeque<ClientConnection> flushQueue = new ArrayDeque<>();

    ConnectionSet(ClientBudget budget) {
        this.budget = budget;
    }

    /** Adds {@code connection}, and returns whether it is within the node's limit. */
    boolean addConnection(ClientConnection connection) {
        connections.add(connection);
        budget.getBufferOwners().addOwner(connection);
        EarlyCollections.SYSTEM.recordConnectionCount(budget.getConnectionCount());
        return budget.addConnection();
    }

    void removeConnection(ClientConnection connection) {
        if (connections.remove(connection)) {
            budget.getBufferOwners().removeOwner(connection);
            budget.removeConnection();
        }
    }

    /** Adds a connection that another loop has detached. It keeps its share of the node's limits. */
    void attachConnection(ClientConnection connection) {
        connections.add(connection);
    }

    void detachConnection(ClientConnection connection) {
        connections.remove(connection);
    }

    Stream<ClientConnection> streamConnections() {
        return connections.stream();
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
        budget.getBufferOwners().evictLargest();
    }

    void closeAfterReplies() {
        connections.forEach(ClientConnection::closeAfterReplies);
    }

    void checkTimeouts(long nowNanos) {
        List.copyOf(connections).forEach(connection -> connection.checkTimeouts(nowNanos));
    }
}
