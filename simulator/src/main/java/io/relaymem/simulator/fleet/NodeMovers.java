package io.relaymem.simulator.fleet;

import io.relaymem.engine.move.Move;
import io.relaymem.engine.move.MoveCommand;
import io.relaymem.engine.move.MoveStatus;
import io.relaymem.server.move.MoveContext;
import io.relaymem.server.move.MovePorts;
import io.relaymem.server.move.MoveReceiver;
import io.relaymem.server.move.SlotMover;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.storage.RecoveryDiagnosis;
import java.util.HashMap;
import java.util.Map;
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
            this.context =
                    new MoveContext(node.getNodeId(), node.getReplica(), node.getEngine(), this, fleet.getLimits());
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
        public void sendCommand(String target, byte[] command, Consumer<@Nullable MoveStatus> callback) {
            fleet.getNetwork()
                    .sendCommand(
                            clusterName, target, command, status -> scheduleTask(0, () -> callback.accept(status)));
        }
    }
}
