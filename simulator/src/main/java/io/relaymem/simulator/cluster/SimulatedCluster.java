package io.relaymem.simulator.cluster;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.MembershipChange;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.view.Membership;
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
    public static final int MAX_REPLACEMENT_COUNT = 4;
    public static final int MAX_ADDITION_COUNT = 8;

    static {
        // Storage logs each injected I/O error with the real time. The trace has the same facts in simulated time.
        ((Logger) LoggerFactory.getLogger(NodeStorage.class.getPackageName())).setLevel(Level.OFF);
    }

    private final ClusterSettings settings;
    private final SeededRandom random;
    private final EventQueue events;
    private final Network network;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<SimulatedNode> members = new ArrayList<>();
    private final List<SimulatedNode> machines = new ArrayList<>();
    private final List<ClusterObserver> observers = new ArrayList<>();
    private final List<Attempt<?>> attempts = new ArrayList<>();
    private final List<AppliedEntry> history = new ArrayList<>();
    private Membership membership;
    private @Nullable AppliedEntry fenceEntry;
    private @Nullable SimulatedRestore restore;

    /** Formats the disks. Add the observers, then call {@link #startNodes}. */
    private @Nullable SeededRandom applyRandom;

    public SimulatedCluster(ClusterSettings settings, SeededRandom random) {
        this(settings, random, new EventQueue());
    }

    /** Creates one of several clusters that share their time. */
    public SimulatedCluster(ClusterSettings settings, SeededRandom random, EventQueue events) {
        this.events = events;
        this.settings = settings;
        this.random = random;
        this.network = new Network(
                ClusterLimits.MAX_NODE_COUNT + MAX_REPLACEMENT_COUNT + MAX_ADDITION_COUNT,
                events,
                random,
                packet -> getNode(packet.receiver()).receivePacket(packet),
                packet -> getNode(packet.receiver()).receivePartialPacket(packet));
        for (int nodeId = 1; nodeId <= settings.nodeCount(); nodeId++) {
            nodes.add(new SimulatedNode(this, nodeId, Generation.INITIAL));
        }
        machines.addAll(nodes);
        members.addAll(nodes);
        membership = Membership.createInitial(settings.nodeCount());
    }

    /** Lets the membership grow to the highest node id. It must precede any replacement. */
    public void reserveNodeIds() {
        while (nodes.size() < ClusterLimits.MAX_NODE_COUNT) {
            SimulatedNode placeholder = SimulatedNode.createPlaceholder(this, nodes.size() + 1);
            nodes.add(placeholder);
            machines.add(placeholder);
        }
    }

    /** Returns the last membership that a node has applied. */
    public Membership getMembership() {
        return membership;
    }

    /** Gives each process that starts from now on apply threads, whose interleaving comes from {@code interleaving}. */
    public void enableApplyThreads(SeededRandom interleaving) {
        applyRandom = interleaving;
    }

    @Nullable
    SeededRandom getApplyRandom() {
        return applyRandom;
    }

    public void addObserver(ClusterObserver observer) {
        observers.add(observer);
    }

    public void removeObservers(Class<? extends ClusterObserver> type) {
        observers.removeIf(type::isInstance);
    }

    /** Initializes every node from a backup. It must be the first call. */
    public void restoreBackup(SimulatedRestore newRestore) {
        restore = newRestore;
        events.runFor(newRestore.startNanos());
        nodes.forEach(node -> node.getDisk().reformat(newRestore.backup()));
    }

    public @Nullable SimulatedRestore getRestore() {
        return restore;
    }

    /** Returns whether an earlier cluster committed {@code entry}. */
    public boolean isFromBackup(AppliedEntry entry) {
        return restore != null
                && entry.historyIndex() <= restore.backup().history().size();
    }

    /** Starts every node that has no process. */
    public void startNodes() {
        if (restore != null && history.isEmpty()) {
            restore.backup().history().forEach(this::appendToHistory);
        }
        members.forEach(SimulatedNode::startProcess);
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

    /** Returns the latest machine of each member. */
    public List<SimulatedNode> getNodes() {
        return members;
    }

    /** Returns {@link #getNodes}, followed by the machines that were replaced. */
    public List<SimulatedNode> getMachines() {
        return machines;
    }

    public SimulatedNode getNode(int id) {
        return machines.get(id - 1);
    }

    /**
     * Gives {@code nodeId} to a new machine, which has an empty disk and is not started. No process is told: the old
     * machine continues, and receives the messages of every node that does not know {@code generation}.
     *
     * @return the id by which the old machine is known from now on
     */
    public int replaceMachine(int nodeId, Generation generation) {
        SimulatedNode oldMachine = getNode(nodeId);
        if (!oldMachine.isPlaceholder()) {
            machines.add(oldMachine);
            oldMachine.reportAction("replaced by " + generation + "; continues as machine " + machines.size());
            oldMachine.setId(machines.size());
        }
        SimulatedNode replacement = new SimulatedNode(this, nodeId, generation);
        nodes.set(nodeId - 1, replacement);
        machines.set(nodeId - 1, replacement);
        updateMembers();
        return oldMachine.getId();
    }

    /** Returns the oldest usable configuration. A replacement, which no peer may know yet, needs one current address. */
    Generations getConfiguredGenerations(SimulatedNode machine) {
        Generations own = Generations.INITIAL.merge(machine.getNodeId(), machine.getGeneration());
        List<SimulatedNode> peers = members.stream()
                .filter(node -> node.getNodeId() != machine.getNodeId())
                .toList();
        boolean isLatestReplacement = nodes.contains(machine) && !own.isInitial();
        return !isLatestReplacement
                        || peers.stream().anyMatch(peer -> peer.getGeneration().equals(Generation.INITIAL))
                ? own
                : own.merge(peers.getFirst().getNodeId(), peers.getFirst().getGeneration());
    }

    /** Returns each entry as the first node applied it. The entry with history index i is element i - 1. */
    public List<AppliedEntry> getHistory() {
        return history;
    }

    /** Returns the client index of the entry with {@code historyIndex}, or 0 if that is not positive. */
    public long getClientIndex(int historyIndex) {
        return historyIndex <= 0 ? 0 : history.get(historyIndex - 1).index();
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
        return sendAttempt(new MigrationAttempt(attempts.size(), getNode(nodeId), step, false));
    }

    /** Sends {@code step} as a server does, so that a handoff first moves Raft's leadership to the lease holder. */
    public MigrationAttempt submitPreparedMigration(int nodeId, MigrationStep step) {
        return sendAttempt(new MigrationAttempt(attempts.size(), getNode(nodeId), step, true));
    }

    public void reportAction(String description) {
        notifyObservers(observer -> observer.onAction(0, description));
    }

    /** Frees the engines' native memory. */
    @Override
    public void close() {
        observers.clear();
        machines.forEach(node -> node.getPendingAttempts().clear());
        machines.forEach(node -> node.crashProcess(CrashKind.PROCESS));
    }

    /** Sends to the machine that the sender believes to hold {@code nodeId}. */
    void sendMessage(SimulatedNode sender, int nodeId, Envelope envelope) {
        int receiverId = nodeId;
        for (int id = nodes.size() + 1; id <= machines.size(); id++) {
            if (getNode(id).getNodeId() == nodeId
                    && getNode(id).getGeneration().equals(envelope.generations().getGeneration(nodeId))) {
                receiverId = id;
            }
        }
        network.sendMessage(sender.getId(), receiverId, envelope);
    }

    WriteAttempt getWriteAttempt(int attemptId) {
        return (WriteAttempt) attempts.get(attemptId);
    }

    void recordApplied(SimulatedNode node, AppliedEntry entry) {
        notifyObservers(observer -> observer.onApplied(node, entry));
        if (entry.historyIndex() <= history.size()) {
            return;
        }
        if (entry.type() == EntryType.MEMBERSHIP) {
            applyMembership(MembershipChange.decode(node.getState()
                    .getLog(entry.position().layer())
                    .getEntry(entry.position().index())));
        }
        if (entry.write() != null) {
            entry.write().attempt().getCommittedEntries().add(entry);
        }
        appendToHistory(entry);
    }

    /** An added node gets a machine that is not started. The machine of a removed one continues until it learns of that. */
    private void applyMembership(MembershipChange change) {
        membership = change.next();
        change.generations().replacements().forEach((nodeId, generation) -> {
            if (membership.isMember(nodeId)) {
                replaceMachine(nodeId, generation);
            } else {
                getNode(nodeId).markRemoved();
            }
        });
        updateMembers();
    }

    private void updateMembers() {
        members.clear();
        membership.listMembers().forEach(nodeId -> members.add(getNode(nodeId)));
    }

    private void appendToHistory(AppliedEntry entry) {
        history.add(entry);
        if (entry.type() == EntryType.FENCE && fenceEntry == null) {
            fenceEntry = entry;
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
