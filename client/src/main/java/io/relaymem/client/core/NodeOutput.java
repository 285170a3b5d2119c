package io.relaymem.client.core;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the commands for one node, and chooses the connection that carries them in one write system call. */
final class NodeOutput {
    /** With the largest request, this bounds {@link #buffer}, which never shrinks. */
    private static final int FLUSH_THRESHOLD_BYTES = 1 << 20;

    private final ClientCore core;
    private final List<Connection> connections;

    /** The ready connections that are not full, the least recently used first. */
    private final ArrayDeque<Connection> availableConnections = new ArrayDeque<>();

    private final OutputBuffer buffer = new OutputBuffer();

    /** The available connection to which the commands in {@link #buffer} belong; null while there are none. */
    private @Nullable Connection selected;

    private boolean hasLargeCommand;

    NodeOutput(ClientCore core, List<Connection> connections) {
        this.core = core;
        this.connections = connections;
    }

    OutputBuffer getBuffer() {
        return buffer;
    }

    boolean hasAvailableConnection() {
        return !availableConnections.isEmpty();
    }

    boolean hasUnsentBytes() {
        return selected != null;
    }

    /** Requires an available connection, and that the attempt's command, of {@code byteCount}, ends the buffer. */
    void addAttempt(Attempt attempt, int byteCount) {
        hasLargeCommand |= byteCount >= TransferTracker.MIN_LARGE_COMMAND_BYTES;
        Connection connection = selectConnection();
        boolean wasBusy = connection.isBusy();
        connection.addAttempt(attempt);
        if (connection.isFull()
                || (connection.isBusy() && !wasBusy && availableConnections.size() > 1)
                || buffer.getLength() >= FLUSH_THRESHOLD_BYTES) {
            flush();
        }
    }

    /** Requires a ready connection. The probe shares the packet of the requests unless all connections are full. */
    void addProbe(ProbeRound round, byte[] command, int length) {
        buffer.appendBytes(command, 0, length);
        if (hasAvailableConnection()) {
            selectConnection().addCommand(round);
        } else {
            Connection connection =
                    connections.stream().filter(Connection::isReady).findFirst().orElseThrow();
            connection.addCommand(round);
            writeBuffer(connection);
        }
    }

    /** Requires an available connection. Sets whether the node forwards the next write, instead of redirecting it. */
    void setForwarding(boolean forwards, long nowNanos) {
        Connection connection = selectConnection();
        if (connection.tryChangeForwarding(forwards)) {
            connection.addCommand(new ControlCommand(nowNanos));
            RespEncoder.encodeCommand(buffer, "CLIENT", "FORWARD", forwards ? "ON" : "OFF");
        }
    }

    /** Sends a command that is neither a request nor a probe on {@code connection}, at once. */
    void sendCommand(Connection connection, SentCommand command, String... arguments) {
        flush();
        connection.addCommand(command);
        RespEncoder.encodeCommand(buffer, arguments);
        writeBuffer(connection);
    }

    private Connection selectConnection() {
        if (selected == null) {
            selected = findPreferredConnection();
        }
        return selected;
    }

    /**
     * Requests use the first connection that is not busy, because each further one can wake another of the node's loops.
     * If all are, the one with the fewest unanswered recalls is used, so that a slow loop gets less. Connections that cannot
     * batch take turns, as do equal ones.
     */
    private Connection findPreferredConnection() {
        Connection best = availableConnections.getFirst();
        if (core.getOptions().pipelineDepth() == 1) {
            return best;
        }
        for (Connection connection : connections) {
            if (connection.isReady() && !connection.isBusy() && !connection.isFull()) {
                return connection;
            }
        }
        for (Connection connection : availableConnections) {
            best = connection.getRecallCount() < best.getRecallCount() ? connection : best;
        }
        return best;
    }

    void flush() {
        Connection connection = selected;
        if (connection != null) {
            availableConnections.remove(connection);
            writeBuffer(connection);
            if (!connection.isFull()) {
                availableConnections.addLast(connection);
            }
        }
    }

    private void writeBuffer(Connection connection) {
        connection.writeBytes(buffer, hasLargeCommand);
        clearBuffer();
    }

    private void clearBuffer() {
        buffer.truncate(0);
        selected = null;
        hasLargeCommand = false;
    }

    /** {@code connection} has become ready, or is no longer full. */
    void addConnection(Connection connection) {
        availableConnections.addLast(connection);
    }

    /** Discards the unsent commands of {@code connection}. */
    void removeConnection(Connection connection) {
        if (connection.equals(selected)) {
            clearBuffer();
        }
        availableConnections.remove(connection);
    }

    void removeAllConnections() {
        clearBuffer();
        availableConnections.clear();
    }
}
