package io.relaymem.cluster.repair;

import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.ClusterHealth;

/** The processes of a fleet on this machine. A start loses no data, whatever the node's disk holds. */
public record LocalMachines(LocalFleet fleet) implements Machines {
    @Override
    public RepairStep planReturn(ClusterAdmin admin, ClusterHealth health, int nodeId) {
        if (fleet.getClusters().stream()
                .noneMatch(cluster -> cluster.getDirectory().endsWith(admin.getName()))) {
            return RepairStep.ofOperator("put back the cluster's directory, or restore it with `cluster up --restore`");
        }
        LocalCluster cluster = fleet.getCluster(admin.getName());
        return switch (cluster.getProcessState(nodeId)) {
            case STOPPED -> new RepairStep("start node " + nodeId, () -> cluster.startNode(nodeId), true);
            case PAUSED -> new RepairStep("resume node " + nodeId, () -> cluster.resumeNode(nodeId), true);
            case RUNNING ->
                RepairStep.ofOperator("find out why node %d does not answer; its log is %s"
                        .formatted(nodeId, cluster.getLogFile(nodeId)));
        };
    }
}
