package io.relaymem.cluster.zone;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.NodeStatus;
import io.relaymem.cluster.fleet.ClusterHealth;
import io.relaymem.server.zone.Zones;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** What a cluster's health means for its zones, as its leader or most advanced node knows them. */
public record ZoneHealth(ClusterHealth health, Zones zones) {
    public ZoneHealth(ClusterHealth health) {
        this(
                health,
                health.findBestStatus()
                        .map(status -> Zones.parseStatus(status.json()))
                        .orElse(Zones.NONE));
    }

    public boolean hasZones() {
        return !zones.zonesByNodeId().isEmpty();
    }

    public Optional<String> findLeaderZone() {
        return health.findLeader().map(leader -> zones.findZone(leader.node()));
    }

    /** Returns the nodes without a problem that are in none of {@code excludedZones}. */
    List<Integer> listHealthyNodesOutside(Collection<String> excludedZones) {
        return health.listHealthyNodeIds().stream()
                .filter(nodeId -> excludedZones.stream().noneMatch(zone -> zone.equals(zones.findZone(nodeId))))
                .toList();
    }

    /** Returns whether a majority would remain if all {@code lostZones} failed now. */
    boolean toleratesLossOf(Collection<String> lostZones) {
        return listHealthyNodesOutside(lostZones).size()
                > health.cluster().listMembers().size() / 2;
    }

    /** Returns the zones whose failure would now stop the cluster. */
    public List<String> listCriticalZones() {
        return zones.zonesByNodeId().values().stream()
                .distinct()
                .sorted()
                .filter(zone -> !toleratesLossOf(List.of(zone)))
                .toList();
    }

    /** Returns the nodes that missed a change of the zones, or have lost it with their disk. */
    public List<String> listProblems() {
        int referenceId = health.findBestStatus().map(NodeStatus::node).orElse(0);
        return health.statuses().stream()
                .filter(status -> !Zones.parseStatus(status.json()).equals(zones))
                .map(status ->
                        "nodes %d and %d differ in their zones or drained zones (repeat `fleet set-zones` or `fleet drain`)"
                                .formatted(status.node(), referenceId))
                .toList();
    }

    /** Adds the fields of {@code fleet status} to {@code json}. */
    public void putFields(ObjectNode json) {
        json.put("leader_zone", findLeaderZone().orElse(null));
        json.put(
                "tolerates_zone_loss",
                hasZones() ? Boolean.valueOf(listCriticalZones().isEmpty()) : null);
        listCriticalZones().forEach(json.putArray("critical_zones")::add);
        zones.drainedZones().forEach(json.putArray("drained_zones")::add);
    }
}
