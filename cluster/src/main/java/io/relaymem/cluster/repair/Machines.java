package io.relaymem.cluster.repair;

import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.ClusterHealth;

/** What a {@link FleetRepair} can do about the machines of a fleet. */
public interface Machines {
    /** Returns the step that makes the unreachable node {@code nodeId} present again. It changes nothing. */
    RepairStep planReturn(ClusterAdmin cluster, ClusterHealth health, int nodeId);
}
