package io.relaymem.simulator.cluster;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.request.MigrationStep;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.network.Network;
import io.relaymem.simulator.network.Packet;
import io.relaymem.storage.NodeStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Nodes that run the production consensus, storage and engine code on one thread, with a simulated network, disks and
 * clocks. The seed and the calls to this object determine everything that happens.
 */
public final class SimulatedCluster implements AutoCloseable {
    static {
        // Storage logs each injected I/O error with the real time. The trace has the same facts in simulated time.
        ((Logger) LoggerFactory.getLogger(NodeStorage.class.getPackageName())).setLevel(Level.OFF);
    }

    private final ClusterSettings settings;
    private final SeededRandom random;
    private final EventQueue events = new EventQueue();
    private final Network network;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<ClusterObserver> observers = new ArrayList<>();
    private final List<Attempt<?>> attempts = new ArrayList<>();
    private final List<AppliedEntry> history = new ArrayList<>();
    private @Nullable AppliedEntry fenceEntry;

    /** Formats the disks. Add the observers, then call {@link #startNodes}. */
    public SimulatedCluster(ClusterSettings settings, SeededRandom random) {
        this.settings = settings;
        this.random = random;
        this.network = new Network(
                settings.nodeCount(),
                events,
                random,
                packet -> getNode(packet.receiver()).receivePacket(packet));
        for (int nodeId = 1; nodeId <= settings.nodeCount(); nodeId++) {
            nodes.add(new SimulatedNode(this, nodeId));
        }
    }

    public void addObserver(ClusterObserver observer) {
        observers.add(observer);
    }

    /** Starts every node that has no process. */
    public void startNodes() {
        nodes.forEach(SimulatedNode::startProcess);
    }

    public ClusterSettings getSettings() {
        return settings;
    }

    public SeededRandom getRandom() {
        return random;
    }

    public EventQueue getEvents() {
        return events;
    }

    public Network getNetwork() {
        return network;
    }

    public List<SimulatedNode> getNodes() {
        return nodes;
    }

    public SimulatedNode getNode(int nodeId) {
        return nodes.get(nodeId - 1);
    }

    /** Returns each entry as the first node applied it. The entry with index i is element i - 1. */
    public List<AppliedEntry> getHistory() {
        return history;
    }

    /** Returns the fence's entry in the history, or null if no node has applied it. */
    public @Nullable AppliedEntry getFenceEntry() {
        return fenceEntry;
    }

    /** Returns a new UUIDv7 request id from a client with a correct clock. */
    public String generateRequestId() {
        return RequestIds.generateId(NodeClock.getTrueWallClockMs(events), random);
    }

    /** Sends a write to a node. A follower forwards it if it is {@code forwardable}, and otherwise redirects. */
    public WriteAttempt submitWrite(int nodeId, WriteRequest request, boolean forwardable) {
        return sendAttempt(new WriteAttempt(attempts.size(), getNode(nodeId), request, forwardable));
    }

    public RecallAttempt submitRecall(int nodeId, RecallRequest request) {
        return sendAttempt(new RecallAttempt(attempts.size(), getNode(nodeId), request));
    }

    /** Sends {@code step} to a node, or a digest check if it is null. */
    public MigrationAttempt submitMigration(int nodeId, @Nullable MigrationStep step) {
        return sendAttempt(new MigrationAttempt(attempts.size(), getNode(nodeId), step));
    }

    public void reportAction(String description) {
        notifyObservers(observer -> observer.onAction(0, description));
    }

    /** Frees the engines' native memory. */
    @Override
    public void close() {
        observers.clear();
        nodes.forEach(node -> node.getPendingAttempts().clear());
        nodes.forEach(node -> node.crashProcess(CrashKind.PROCESS));
    }

    WriteAttempt getWriteAttempt(int attemptId) {
        return (WriteAttempt) attempts.get(attemptId);
    }

    void recordApplied(SimulatedNode node, AppliedEntry entry) {
        notifyObservers(observer -> observer.onApplied(node, entry));
        if (entry.index() <= history.size()) {
            return;
        }
        history.add(entry);
        if (entry.type() == EntryType.FENCE && fenceEntry == null) {
            fenceEntry = entry;
        }
        if (entry.write() != null) {
            entry.write().attempt().getCommittedEntries().add(entry);
        }
        notifyObservers(observer -> observer.onCommitted(entry));
    }

    void notifyObservers(Consumer<ClusterObserver> notification) {
        observers.forEach(notification);
    }

    // The two most frequent notifications have loops of their own, which saves an indirect call for each observer.
    void notifyPolled(SimulatedNode node) {
        for (ClusterObserver observer : observers) {
            observer.onPolled(node);
        }
    }

    void notifyDelivered(Packet packet) {
        for (ClusterObserver observer : observers) {
            observer.onDelivered(packet);
        }
    }

    private <A extends Attempt<?>> A sendAttempt(A attempt) {
        attempts.add(attempt);
        SimulatedNode node = attempt.getNode();
        if (node.isRunning()) {
            node.getPendingAttempts().add(attempt);
            node.callReplica(attempt::submitRequest);
        } else {
            attempt.markFinished();
        }
        return attempt;
    }
}
