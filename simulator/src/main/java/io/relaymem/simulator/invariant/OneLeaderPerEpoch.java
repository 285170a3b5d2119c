package io.relaymem.simulator.invariant;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.Map;

/** At most one process ever leads a lease epoch or a Raft term. */
final class OneLeaderPerEpoch extends Invariant {
    private record Epoch(Layer layer, long number) {}

    private record ProcessId(int nodeId, long incarnation) {}

    private final Map<Epoch, ProcessId> leaders = new HashMap<>();

    @Override
    public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
        if (event != ReplicaListener.Event.BECAME_LEADER) {
            return;
        }
        ProcessId process =
                new ProcessId(node.getNodeId(), node.getState().getContext().incarnation());
        for (Layer layer : Layer.values()) {
            Epoch epoch = new Epoch(layer, node.getState().getEpoch(layer));
            if (node.isLeader(layer)
                    && !leaders.computeIfAbsent(epoch, _ -> process).equals(process)) {
                throw createViolation(process + " and " + leaders.get(epoch) + " both lead " + epoch);
            }
        }
    }
}
