package io.relaymem.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.api.HashSlots;
import io.relaymem.api.Operation;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.WriteRequest;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.engine.move.SlotState;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.server.move.MoveLimits;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.fleet.FleetMember;
import io.relaymem.simulator.fleet.MoveNetwork;
import io.relaymem.simulator.fleet.SimulatedFleet;
import io.relaymem.simulator.model.Memory;
import io.relaymem.simulator.model.Requests;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Three clusters in the phase raft, each led by its node 1. The source owns all slots, and moves that of {@link #NAMESPACE}. */
final class MoveScript implements AutoCloseable {
    static final String NAMESPACE = "n0";
    static final int SLOT = HashSlots.computeSlot(Requests.toBytes(NAMESPACE));

    final SimulatedFleet fleet;
    final MoveNetwork network;
    final FleetMember source;
    final FleetMember target;
    final FleetMember third;

    MoveScript() {
        this(ClusterSettings.DEFAULT, MoveLimits.DEFAULT, 1, _ -> {}, _ -> {});
    }

    MoveScript(
            ClusterSettings settings,
            MoveLimits limits,
            long seed,
            Consumer<SimulatedCluster> sourcePreparation,
            Consumer<SimulatedCluster> targetPreparation) {
        fleet = new SimulatedFleet(new SeededRandom(seed), limits);
        network = fleet.getNetwork();
        source = addCluster(settings, sourcePreparation, HashSlots.SLOT_COUNT);
        target = addCluster(settings, targetPreparation, 0);
        third = addCluster(settings, _ -> {}, 0);
    }

    void startMove(FleetMember from, FleetMember to) {
        BitSet slots = new BitSet();
        slots.set(SLOT);
        assertThat(from.commitCommand(fleet.createStart(from, to, slots, 0))).isEqualTo(MoveStatus.OK);
    }

    void completeMove(FleetMember from, FleetMember to) {
        startMove(from, to);
        waitUntilSettled();
        assertThat(getState(to)).as(getTable(from).lastFailure()).isEqualTo(SlotState.OWNED);
    }

    void waitUntilSettled() {
        fleet.runUntil("all moves have ended", fleet::isSettled);
    }

    void waitForState(FleetMember member, SlotState state) {
        fleet.runUntil("the slot is " + state + " in " + member.name(), () -> getState(member) == state);
    }

    /** Stops when the source first sends a command of {@code type}. */
    void waitForCommand(Class<? extends MoveCommand> type) {
        int startCount = network.getSentCommands().size();
        fleet.runUntil(
                "a " + type.getSimpleName() + " is sent",
                () -> network.getSentCommands().stream()
                        .skip(startCount)
                        .anyMatch(sent -> type.isInstance(sent.command())));
    }

    SlotTable getTable(FleetMember member) {
        return fleet.getHistory().getTable(member.name());
    }

    SlotState getState(FleetMember member) {
        return getTable(member).entries().getEntry(SLOT).state();
    }

    WriteRequest createWrite(Operation... operations) {
        return Requests.createWrite(NAMESPACE, source.getCluster().generateRequestId(), operations);
    }

    WriteRequest createRemember(String id, long ttlMs) {
        return createWrite(Requests.createRemember(id, "text of " + id, ttlMs));
    }

    WriteOutcome.Applied commitRemember(FleetMember member, String id) {
        return commitWrite(member, createRemember(id, Operation.NO_TTL));
    }

    WriteOutcome.Applied commitWrite(FleetMember member, WriteRequest request) {
        WriteAttempt attempt = member.script()
                .waitForAnswer(
                        member.getCluster().submitWrite(member.drawLeader().getId(), request, false));
        member.script().requireStep(attempt + " is applied", attempt.isAcknowledged());
        return (WriteOutcome.Applied) attempt.getOutcome();
    }

    RecallAttempt recall(FleetMember member, int nodeId, RecallRequest request) {
        return member.script().waitForAnswer(member.getCluster().submitRecall(nodeId, request));
    }

    List<Memory> listMemories(FleetMember member) {
        RecallAttempt attempt =
                recall(member, member.drawLeader().getId(), Requests.createList(NAMESPACE, RecallRequest.LINEARIZABLE));
        assertThat(attempt.isServed())
                .as("%s has the outcome %s", attempt, attempt.getOutcome())
                .isTrue();
        return ((RecallAttempt.Served) attempt.getOutcome()).memories();
    }

    @Override
    public void close() {
        fleet.close();
    }

    private FleetMember addCluster(ClusterSettings settings, Consumer<SimulatedCluster> preparation, int slotCount) {
        FleetMember member = fleet.addCluster(settings, preparation);
        member.script().enterRaftPhase(1);
        BitSet slots = new BitSet();
        slots.set(0, slotCount);
        fleet.initializeSlots(member, slots);
        return member;
    }
}
