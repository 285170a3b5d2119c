package io.relaymem.simulator.fleet;

import io.relaymem.engine.move.Move;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.server.move.MoveContext;
import io.relaymem.server.move.MovePorts;
import io.relaymem.server.move.MoveReceiver;
import io.relaymem.server.move.SlotClaims;
import io.relaymem.server.move.SlotMover;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.storage.RecoveryDiagnosis;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives each process of one cluster a {@link SlotMover} and a {@link MoveReceiver}. */
public final class NodeMovers implements ClusterObserver {
    private final SimulatedFleet fleet;
    private final String clusterName;
    private final SimulatedCluster cluster;
    private final Map<SimulatedNode, ProcessPorts> portsByNode = new HashMap<>();

    NodeMovers(SimulatedFleet fleet, String clusterName, SimulatedCluster cluster) {
        this.fleet = fleet;
        this.clusterName = clusterName;
        this.cluster = cluster;
    }

    @Override
    public void onStarted(SimulatedNode node, RecoveryDiagnosis diagnosis) {
        portsByNode.put(node, new ProcessPorts(node));
    }

    @Override
    public void onStopped(SimulatedNode node) {
        portsByNode.remove(node);
    }

    @Override
    public void onPolled(SimulatedNode node) {
        ProcessPorts ports = portsByNode.get(node);
        if (ports != null) {
            ports.mover.poll();
        }
    }

    void submitCommand(SimulatedNode node, MoveCommand command, Consumer<@Nullable MoveStatus> callback) {
        callProcess(node, ports -> ports.context.submitCommand(command, callback));
    }

    void receiveCommand(SimulatedNode node, byte[] command, Consumer<@Nullable MoveStatus> callback) {
        callProcess(node, ports -> ports.receiver.receiveCommand(command, callback));
    }

    /** See {@link SlotMover#skipClusters}. */
    public void skipClusters(SimulatedNode node, Set<String> names, boolean areLost) {
        callProcess(node, ports -> ports.mover.skipClusters(names, areLost));
    }

    /** Returns whether the server of the running {@code node} would refuse data requests. */
    public boolean isUnconfirmed(SimulatedNode node) {
        return Objects.requireNonNull(portsByNode.get(node)).context.isUnconfirmed();
    }

    /** Returns why the running {@code node} repeats its present step, or null. */
    public @Nullable String getProblem(SimulatedNode node) {
        return Objects.requireNonNull(portsByNode.get(node)).mover.getProgress().problem();
    }

    /** Commits an entry without an effect, which stands for the server's read barrier. */
    void readClaims(SimulatedNode node, Consumer<@Nullable SlotClaims> callback) {
        callProcess(
                node,
                ports -> ports.context.submitCommand(
                        new MoveCommand.FinishPurge(-1),
                        status -> callback.accept(
                                status == null
                                        ? null
                                        : SlotClaims.fromTable(
                                                ports.context.getInitializedTable(), ports.context.isUnconfirmed()))));
    }

    private void callProcess(SimulatedNode node, Consumer<ProcessPorts> call) {
        ProcessPorts ports = portsByNode.get(node);
        if (ports != null) {
            ports.scheduleTask(0, () -> call.accept(ports));
        }
    }

    private final class ProcessPorts implements MovePorts {
        private final SimulatedNode node;
        private final MoveContext context;
        private final SlotMover mover;
        private final MoveReceiver receiver;

        ProcessPorts(SimulatedNode node) {
            this.node = node;
            this.context = new MoveContext(
                    node.getNodeId(),
                    new MoveCommand.Initialize(clusterName, fleet.getConfiguredSlots(clusterName)),
                    node.getReplica(),
                    node.getEngine(),
                    this,
                    fleet.getLimits());
            this.mover = new SlotMover(context);
            this.receiver = new MoveReceiver(context);
        }

        @Override
        public long getNowNanos() {
            return node.getClock().getMonotonicNanos();
        }

        @Override
        public long createMoveId() {
            return cluster.getRandom().nextLong(1, Long.MAX_VALUE);
        }

        @Override
        public void scheduleTask(long delayNanos, Runnable task) {
            cluster.getEvents().scheduleEvent(delayNanos, () -> {
                if (equals(portsByNode.get(node))) {
                    node.callReplica(_ -> task.run());
                }
            });
        }

        @Override
        public void reportStep(Move move, String description) {
            node.reportAction("move with version " + move.version() + ": " + description);
        }

        @Override
        public void runInBackground(Runnable task) {
            scheduleTask(cluster.getRandom().drawDuration(cluster.getSettings().backgroundLatencyNanos()), task);
        }

        @Override
        public List<String> listOtherClusters() {
            return fleet.getMembers().stream()
                    .map(FleetMember::name)
                    .filter(name -> !name.equals(clusterName))
                    .toList();
        }

        @Override
        public void fetchClaims(String target, Consumer<@Nullable SlotClaims> callback) {
            fleet.getNetwork()
                    .fetchClaims(clusterName, target, claims -> scheduleTask(0, () -> callback.accept(claims)));
        }

        @Override
        public void sendCommand(String target, byte[] command, Consumer<@Nullable MoveStatus> callback) {
            fleet.getNetwork()
                    .sendCommand(
                            clusterName, target, command, status -> scheduleTask(0, () -> callback.accept(status)));
        }
    }
}
