package io.relaymem.simulator.invariant;

import io.relaymem.simulator.cluster.SimulatedNode;

/** A node's disk is marked before the node uses a cluster version, and no node uses a version that its build lacks. */
final class MarkPrecedesVersion extends Invariant {
    @Override
    public void onPolled(SimulatedNode node) {
        int clusterVersion = node.getState().getApplied().getClusterVersion();
        int diskVersion = node.getState().getHardState().diskVersion();
        if (clusterVersion > diskVersion || diskVersion > node.getMaxClusterVersion()) {
            throw createViolation(
                    "%s has clusterVersion=%d, diskVersion=%d and maxClusterVersion=%d, expected an ascending order"
                            .formatted(node, clusterVersion, diskVersion, node.getMaxClusterVersion()));
        }
    }
}
