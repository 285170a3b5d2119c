package io.relaymem.simulator.random;

import io.relaymem.api.HashSlots;
import io.relaymem.api.RecallRequest;
import io.relaymem.engine.EngineOptions;
import io.relaymem.engine.move.IncomingMove;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.OutgoingMove;
import io.relaymem.engine.move.OwnerHint;
import io.relaymem.engine.move.SlotEntries;
import io.relaymem.engine.move.SlotState;
import io.relaymem.server.move.MoveLimits;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.fleet.FleetMember;
import io.relaymem.simulator.fleet.MoveNetwork;
import io.relaymem.simulator.fleet.SimulatedFleet;
import io.relaymem.simulator.invariant.FleetHistory;
import io.relaymem.simulator.invariant.InvariantViolation;
import io.relaymem.simulator.model.Requests;
import io.relaymem.simulator.script.LivenessCheck;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Two or three clusters, each with its own timed faults and migration, between which an operator moves slots at random. After the
 * faults, every move must end, one more must succeed, and each cluster must hold exactly the memories of its slots.
 */
public final class RandomMoves {
    private static final long DURATION_NANOS = 4 * EventQueue.SECOND;

    private final long seed;
    private final SeededRandom random;
    private final SimulatedFleet fleet;
    private final FleetHistory history;
    private final List<RandomActivity> activities = new ArrayList<>();

    private RandomMoves(long seed, SeededRandom random, SimulatedFleet fleet) {
        this.seed = seed;
        this.random = random;
        this.fleet = fleet;
        this.history = fleet.getHistory();
    }

    /** {@code observerInstaller} receives each cluster before it starts. It throws what the run violates. */
    public static FleetHistory runSeed(long seed, Consumer<SimulatedCluster> observerInstaller) {
        SeededRandom random = new SeededRandom(Long.rotateLeft(seed, 17));
        MoveLimits limits = new MoveLimits(
                random.drawChoice(4, 200, 4_096, 4_096),
                4 * EventQueue.MILLISECOND,
                EventQueue.SECOND,
                random.drawChoice(400, 2_000) * EventQueue.MILLISECOND,
                MoveLimits.DEFAULT.clockToleranceMs());
        try (SimulatedFleet fleet = new SimulatedFleet(random, limits)) {
            RandomMoves run = new RandomMoves(seed, random, fleet);
            run.startClusters(observerInstaller);
            run.runFaults();
            run.checkLiveness();
            return fleet.getHistory();
        }
    }

    private void startClusters(Consumer<SimulatedCluster> observerInstaller) {
        int clusterCount = random.drawChoice(2, 2, 3);
        for (int i = 0; i < clusterCount; i++) {
            long skewMs = random.drawChoice(0, 0, -90, 90);
            FleetMember member = fleet.addCluster(drawSettings(), cluster -> {
                observerInstaller.accept(cluster);
                cluster.getNodes().forEach(node -> node.getClock().setWallClockOffsetMs(skewMs));
                if (random.drawEvent(400)) {
                    cluster.enableApplyThreads(new SeededRandom(random.nextLong()));
                }
            });
            activities.add(new RandomActivity(member.script()));
            if (random.nextBoolean()) {
                member.script().enterLegacyPhase(1);
            } else {
                member.script().enterRaftPhase(1);
            }
            BitSet slots = new BitSet();
            // A third cluster starts without slots.
            slots.set(Math.min(2, i) * HashSlots.SLOT_COUNT / 2, Math.min(2, i + 1) * HashSlots.SLOT_COUNT / 2);
            fleet.initializeSlots(member, slots);
        }
        fleet.getMembers()
                .forEach(member -> member.getCluster().addObserver(new RandomProbes(member.getCluster(), seed)));
    }

    /** A move needs some memory, and all clusters of a fleet keep request ids equally long. */
    private ClusterSettings drawSettings() {
        ClusterSettings settings = RandomSettings.drawSettings(random);
        return settings.withEngine(
                EngineOptions.of(ClusterSettings.DIMENSION, random.drawChoice(4_000, 1 << 20, 1 << 20))
                        .withHashSeed(0)
                        .withRequestIdRetentionMs(seed % 2 == 0 ? 300 : 600_000)
                        .withMaxRequestIdCount(seed % 4 == 0 ? 40 : 10_000));
    }

    private void runFaults() {
        // A long duration makes a cluster's faults rare, so that moves also run to their end between them.
        activities.forEach(activity -> activity.startTimedFaults(DURATION_NANOS * random.drawChoice(1, 3, 10)));
        MoveNetwork network = fleet.getNetwork();
        network.setLossRate(random.drawChoice(0, 0, 10, 60));
        Schedule schedule = new Schedule(fleet.getMembers().getFirst().getCluster());
        FleetClients clients = new FleetClients(fleet, schedule);
        schedule.runRepeatedly(DURATION_NANOS / random.drawChoice(40, 150), clients::submitWrite);
        schedule.runRepeatedly(DURATION_NANOS / 60, clients::submitRecall);
        schedule.runRepeatedly(DURATION_NANOS / random.drawChoice(8, 25), () -> startMove(drawMember()));
        schedule.runRepeatedly(DURATION_NANOS / random.drawChoice(1, 6), () -> abortMove(drawMember()));
        schedule.runRepeatedly(DURATION_NANOS / 4, () -> announceOwner(drawMember(), drawMember()));
        schedule.runRepeatedly(DURATION_NANOS / random.drawChoice(5, 60), this::repeatCommand);
        schedule.runRepeatedly(DURATION_NANOS / random.drawChoice(1, 5), () -> {
            network.blockLink(drawMember().name(), drawMember().name());
            schedule.runAfterFaultDuration(network::unblockLinks);
        });
        fleet.getEvents().runFor(DURATION_NANOS);
        schedule.cancelActions();
        activities.forEach(RandomActivity::stopTimedFaults);
        network.setLossRate(0);
        network.unblockLinks();
    }

    /** Moves the slots of some namespaces, with the slots up to a random distance behind them. */
    private void startMove(FleetMember source) {
        BitSet slots = new BitSet();
        for (String namespace : history.listNamespaces()) {
            int slot = HashSlots.computeSlot(Requests.toBytes(namespace));
            if (random.drawEvent(600)) {
                slots.set(slot, Math.min(HashSlots.SLOT_COUNT, slot + random.drawChoice(1, 20, 5_000)));
            }
        }
        if (random.drawEvent(950)) {
            slots.and(history.getTable(source.name()).getOwnedSlots());
        }
        FleetMember target = drawOtherMember(source);
        source.submitCommand(fleet.createStart(source, target, slots, random.drawChoice(0, 0, 100_000)), _ -> {});
    }

    private void abortMove(FleetMember member) {
        OutgoingMove outgoing = history.getTable(member.name()).outgoing();
        List<IncomingMove> incoming = history.getTable(member.name()).incoming();
        if (outgoing != null) {
            member.submitCommand(new MoveCommand.RequestAbort(outgoing.move().version()), _ -> {});
        } else if (!incoming.isEmpty()) {
            member.submitCommand(new MoveCommand.Abort(incoming.getFirst().move()), _ -> {});
        }
    }

    /** The hints may arrive after further moves. */
    private void announceOwner(FleetMember owner, FleetMember receiver) {
        for (SlotEntries.Run run : history.getTable(owner.name()).entries().getRuns()) {
            if (run.entry().state() == SlotState.OWNED && random.drawEvent(300)) {
                BitSet slots = new BitSet();
                slots.set(run.first(), run.last() + 1);
                OwnerHint hint = new OwnerHint(owner.name(), run.entry().version());
                fleet.getEvents()
                        .scheduleEvent(
                                random.drawDuration(DURATION_NANOS / 8),
                                () -> receiver.submitCommand(
                                        new MoveCommand.SetOwner(slots, hint, /* overridesOwnership= */ true),
                                        _ -> {}));
            }
        }
    }

    private void repeatCommand() {
        List<MoveNetwork.SentCommand> commands = fleet.getNetwork().getSentCommands().stream()
                .filter(sent -> !(sent.command() instanceof MoveCommand.Chunk) || random.drawEvent(100))
                .toList();
        if (!commands.isEmpty()) {
            random.drawElement(commands).delivery().run();
        }
    }

    private void checkLiveness() {
        List<LivenessCheck> checks = fleet.getMembers().stream()
                .map(member -> new LivenessCheck(member.script()).endFaults())
                .toList();
        for (int i = 0; i < checks.size(); i++) {
            if (!checks.get(i)
                    .hasQualifiedQuorum(fleet.getMembers().get(i).getCluster().getNodes())) {
                return;
            }
        }
        fleet.runUntil("all moves have ended", fleet::isSettled);
        requireOneMoreMove();
        for (int i = 0; i < checks.size(); i++) {
            FleetMember member = fleet.getMembers().get(i);
            checks.get(i).requireEqualDigests(member.getCluster().getNodes());
            requireOnlyOwnedMemories(member);
        }
        history.listNamespaces().forEach(this::requireRecall);
    }

    private void requireOneMoreMove() {
        byte[] namespace = Requests.toBytes(history.listNamespaces().getFirst());
        FleetMember target = drawOtherMember(fleet.findOwner(namespace));
        if (target.getCluster().getSettings().engine().maxMemoryBytes() < 1 << 20) {
            return;
        }
        BitSet slots = new BitSet();
        slots.set(HashSlots.computeSlot(namespace));
        retryUntil(
                "one more move succeeds",
                () -> {
                    // A start from the time of the faults may still commit, and change the owner.
                    FleetMember source = fleet.findOwner(namespace);
                    if (!source.equals(target)) {
                        source.submitCommand(fleet.createStart(source, target, slots, 0), _ -> {});
                    }
                },
                () -> fleet.isSettled() && fleet.findOwner(namespace).equals(target));
    }

    private void requireOnlyOwnedMemories(FleetMember member) {
        SimulatedNode node = member.getCluster().getNodes().getFirst();
        SimulatedCluster cluster = member.getCluster();
        retryUntil(
                node + " has applied the history, and " + member.name() + " has no move",
                () -> abortMove(member),
                () -> fleet.isSettled()
                        && history.getTable(member.name()).incoming().isEmpty()
                        && node.getEngine().getAppliedIndex()
                                == cluster.getClientIndex(cluster.getHistory().size()));
        long memoryCount = node.getEngine().getStatistics().memoryCount();
        if (memoryCount != history.countMemories(member.name())) {
            throw new InvariantViolation(
                    "OnlyOwnedMemories",
                    "%s stores %d memories, expected %d"
                            .formatted(member.name(), memoryCount, history.countMemories(member.name())));
        }
    }

    private void requireRecall(String namespace) {
        FleetMember owner = fleet.findOwner(Requests.toBytes(namespace));
        List<RecallAttempt> attempts = new ArrayList<>();
        retryUntil(
                namespace + " is served",
                () -> attempts.add(owner.getCluster()
                        .submitRecall(
                                owner.drawLeader().getId(),
                                Requests.createList(namespace, RecallRequest.LINEARIZABLE))),
                () -> attempts.stream().anyMatch(RecallAttempt::isServed));
    }

    private void retryUntil(String description, Runnable action, BooleanSupplier condition) {
        for (int attempt = 0; attempt < 40 && !condition.getAsBoolean(); attempt++) {
            action.run();
            var _ = fleet.getEvents().runUntil(condition, 500 * EventQueue.MILLISECOND);
        }
        fleet.getMembers().getFirst().script().requireStep(description, condition.getAsBoolean());
    }

    private FleetMember drawMember() {
        return random.drawElement(fleet.getMembers());
    }

    private FleetMember drawOtherMember(FleetMember member) {
        return random.drawElement(fleet.getMembers().stream()
                .filter(other -> !other.equals(member))
                .toList());
    }
}
