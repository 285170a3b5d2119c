package io.relaymem.simulator.fleet;

import io.relaymem.api.HashSlots;
import io.relaymem.engine.move.Move;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.move.SlotState;
import io.relaymem.server.move.MoveLimits;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.SimulatedBackup;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.SimulatedRestore;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.invariant.FleetHistory;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Clusters that share their time, divide the hash slots, and run the production code that moves slots between them. */
public final class SimulatedFleet implements AutoCloseable {
    private final EventQueue events = new EventQueue();
    private final SeededRandom random;
    private final MoveLimits limits;
    private final MoveNetwork network;
    private final FleetHistory history = new FleetHistory();
    private final List<FleetMember> members = new ArrayList<>();
    private final Map<String, BitSet> configuredSlots = new HashMap<>();

    public SimulatedFleet(SeededRandom random, MoveLimits limits) {
        this.random = random;
        this.limits = limits;
        this.network = new MoveNetwork(this);
    }

    /** Starts a cluster, whose nodes campaign only when told to. {@code preparation} runs before they start. */
    public FleetMember addCluster(ClusterSettings settings, Consumer<SimulatedCluster> preparation) {
        SimulatedCluster cluster = new SimulatedCluster(settings, random, events);
        String name = "c" + (members.size() + 1);
        NodeMovers movers = new NodeMovers(this, name, cluster);
        preparation.accept(cluster);
        cluster.addObserver(movers);
        FleetMember member = new FleetMember(name, new Script(cluster), movers);
        history.observeCluster(name, cluster);
        members.add(member);
        return member;
    }

    /** Stops the nodes of {@code member} for good. Its writes may be lost, so only the owners of the slots are checked from now on. */
    public void loseCluster(FleetMember member) {
        member.getCluster().getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .forEach(node -> node.crashProcess(CrashKind.PROCESS));
        history.discardCluster(member.name());
    }

    /** Replaces a lost cluster with one that starts from {@code backup}, and whose nodes campaign only when told to. */
    public FleetMember restoreCluster(FleetMember lost, SimulatedBackup backup) {
        SimulatedCluster cluster = new SimulatedCluster(lost.getCluster().getSettings(), random, events);
        cluster.restoreBackup(SimulatedRestore.createAfter(lost.getCluster(), backup, EventQueue.SECOND));
        NodeMovers movers = new NodeMovers(this, lost.name(), cluster);
        cluster.addObserver(movers);
        FleetMember member = new FleetMember(lost.name(), new Script(cluster), movers);
        history.observeCluster(lost.name(), cluster);
        members.set(members.indexOf(lost), member);
        lost.script().close();
        return member;
    }

    /** Commits the first slot table of {@code member}, which must have a leader. It precedes all writes. */
    public void initializeSlots(FleetMember member, BitSet slots) {
        getConfiguredSlots(member.name()).or(slots);
        MoveStatus status = member.commitCommand(new MoveCommand.Initialize(member.name(), slots));
        member.script().requireStep("the slot table is initialized", status == MoveStatus.OK);
    }

    /** Returns the command that starts a move at the latest version that either cluster has committed. */
    public MoveCommand.Start createStart(FleetMember source, FleetMember target, BitSet slots, long maxBytesPerSecond) {
        long version = 1
                + Math.max(
                        history.getTable(source.name()).entries().getHighestVersion(),
                        history.getTable(target.name()).entries().getHighestVersion());
        return new MoveCommand.Start(
                new Move(random.nextLong(1, Long.MAX_VALUE), version, source.name(), target.name(), slots),
                maxBytesPerSecond);
    }

    /** Returns whether no cluster has an outgoing move or a purging slot. */
    public boolean isSettled() {
        return members.stream()
                .map(member -> history.getTable(member.name()))
                .allMatch(table -> table.outgoing() == null
                        && table.entries().getRuns().stream()
                                .noneMatch(run -> run.entry().state() == SlotState.PURGING));
    }

    /** Returns the cluster that owns the slot of {@code namespace} or has sealed it, and prefers one that owns it. */
    public FleetMember findOwner(byte[] namespace) {
        int slot = HashSlots.computeSlot(namespace);
        return members.stream()
                .filter(member -> history.getTable(member.name()).isOwned(slot))
                .findFirst()
                .or(() -> members.stream()
                        .filter(member -> history.getTable(member.name()).isSealed(slot))
                        .findFirst())
                .orElseThrow();
    }

    public void runUntil(String description, BooleanSupplier condition) {
        members.getFirst().script().runUntil(description, condition);
    }

    public List<FleetMember> getMembers() {
        return members;
    }

    public EventQueue getEvents() {
        return events;
    }

    public SeededRandom getRandom() {
        return random;
    }

    public MoveNetwork getNetwork() {
        return network;
    }

    public FleetHistory getHistory() {
        return history;
    }

    BitSet getConfiguredSlots(String name) {
        return configuredSlots.computeIfAbsent(name, _ -> new BitSet());
    }

    MoveLimits getLimits() {
        return limits;
    }

    FleetMember getMember(String name) {
        return members.stream()
                .filter(member -> member.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public void close() {
        members.forEach(member -> member.script().close());
    }
}
