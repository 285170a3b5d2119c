package io.relaymem.simulator.random;

import static io.relaymem.consensus.view.NodeVersions.FIRST_VERSION;
import static io.relaymem.consensus.view.NodeVersions.NEWEST_VERSION;

import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.script.LivenessCheck;
import io.relaymem.simulator.script.Script;

/** What an operator does to a cluster of version 1: changing a node's build in either direction, and finalizing the upgrade. */
final class UpgradeFaults {
    private final Script script;
    private final SimulatedCluster cluster;

    UpgradeFaults(Script script) {
        this.script = script;
        this.cluster = script.getCluster();
    }

    void changeBuild(SimulatedNode node) {
        node.restartWithBuild(node.getMaxClusterVersion() == FIRST_VERSION ? NEWEST_VERSION : FIRST_VERSION);
    }

    void requestFinalization(SimulatedNode node) {
        node.callReplica(replica -> replica.finalizeUpgrade(outcome -> node.reportAction("finalization: " + outcome)));
    }

    /** An earlier build stays only while no disk is marked. A stopped node's disk may be, and a paused node may have a finalization in its input queue. */
    void upgradeSeparatedNodes() {
        if (cluster.getMachines().stream()
                .anyMatch(node ->
                        !node.isRunning() || node.getState().getHardState().diskVersion() > FIRST_VERSION)) {
            upgradeNodes();
            return;
        }
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
                if (event == ReplicaListener.Event.DISK_MARKED) {
                    cluster.getEvents().scheduleEvent(0, UpgradeFaults.this::upgradeNodes);
                }
            }
        });
    }

    /** Requires that a cluster without faults reaches the newest version. */
    void requireFinalization() {
        upgradeNodes();
        new LivenessCheck(script).endFaults().requireProgress();
        // The command needs a report from every node.
        script.runFor(cluster.getSettings().timeouts().getContactNanos());
        requestFinalization(cluster.getNodes().getFirst());
        script.runUntil(
                "every node has applied the newest cluster version",
                () -> cluster.getNodes().stream()
                        .allMatch(node -> node.isRunning() && node.getView().clusterVersion() == NEWEST_VERSION));
    }

    private void upgradeNodes() {
        for (SimulatedNode node : cluster.getMachines()) {
            if (node.getMaxClusterVersion() < NEWEST_VERSION) {
                node.restartWithBuild(NEWEST_VERSION);
            }
        }
    }
}
