package io.relaymem.simulator.random;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.Generation;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.network.Packet;
import java.util.ArrayList;
import java.util.List;

/**
 * What an operator does to machines: replacing one whether or not it is dead, stopping one gracefully, and transferring
 * leadership. A replaced machine keeps running, restarting and receiving requests.
 */
final class MaintenanceFaults implements ClusterObserver {
    /** The rate at which a packet also reaches a replaced machine, as it does on a connection that is still open. */
    private static final int OLD_CONNECTION_RATE = 2;

    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final DiskFaultBound bound;
    private final List<SimulatedNode> replacedMachines = new ArrayList<>();

    MaintenanceFaults(SimulatedCluster cluster, DiskFaultBound bound) {
        this.cluster = cluster;
        this.random = cluster.getRandom();
        this.bound = bound;
    }

    @Override
    public void onDelivered(Packet packet) {
        for (SimulatedNode machine : replacedMachines) {
            if (machine.getNodeId() == packet.receiver() && random.drawEvent(OLD_CONNECTION_RATE)) {
                cluster.getNetwork().deliverPacket(packet.withReceiver(machine.getId()));
            }
        }
    }

    void replaceMachine(SimulatedNode node) {
        if (replacedMachines.size() == SimulatedCluster.MAX_REPLACEMENT_COUNT
                || node.getDisk().isAltered()
                || !bound.permitsWipe(node)
                || !bound.keepsQuorum(node, DiskStatus.STALE)) {
            return;
        }
        replacedMachines.add(node);
        // A node that missed the previous replacement assigns the same number again.
        int number = Math.max(1, node.getGeneration().number() + random.nextInt(2));
        cluster.replaceMachine(node.getNodeId(), new Generation(number, "host" + replacedMachines.size()));
        cluster.getNode(node.getNodeId()).startProcess();
    }

    void stopGracefully(SimulatedNode node) {
        node.reportAction("stops gracefully");
        // Not through the schedule, whose cancellation would leave a node that never campaigns.
        node.callReplica(replica ->
                replica.prepareStop(() -> cluster.getEvents().scheduleEvent(0, () -> {
                    node.closeConnections();
                    node.restartProcess(CrashKind.PROCESS);
                })));
    }

    void requestTransfer(SimulatedNode node) {
        int targetId = random.nextInt(cluster.getSettings().nodeCount() + 1);
        node.callReplica(replica -> replica.requestTransfer(
                targetId, outcome -> node.reportAction("transfer to " + targetId + ": " + outcome)));
    }
}
