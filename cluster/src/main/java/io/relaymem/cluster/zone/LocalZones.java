package io.relaymem.cluster.zone;

import io.relaymem.cluster.LocalCluster;
import io.relaymem.server.zone.ZoneChange;
import io.relaymem.server.zone.Zones;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Gives zones to clusters on this machine: in the files beside the nodes' configurations, and in the running nodes. */
public final class LocalZones {
    private LocalZones() {}

    /** {@code zones} is as for {@link ZonePlacement#assignZones}. It rotates among clusters whose nodes share one host. */
    public static void assignZones(List<LocalCluster> clusters, List<String> zones, Consumer<String> progress) {
        Map<String, Map<Integer, String>> zonesByClusterName = new HashMap<>();
        for (int index = 0; index < clusters.size(); index++) {
            LocalCluster cluster = clusters.get(index);
            int rotation = cluster.getOptions().hosts().size() == 1 ? index : 0;
            Map<Integer, String> zonesByNodeId =
                    ZonePlacement.assignZones(zones, cluster.getNodeIds().size(), rotation);
            zonesByClusterName.put(cluster.getOptions().getClusterName(), zonesByNodeId);
            for (int nodeId : cluster.getNodeIds()) {
                ZoneChange.ofZones(zonesByNodeId)
                        .writeFile(cluster.getConfigFile(nodeId).resolveSibling(ZoneChange.FILE_NAME));
            }
        }
        new FleetZones(clusters.stream().map(LocalCluster::createClusterAdmin).toList(), progress)
                .setZones(cluster -> Objects.requireNonNull(zonesByClusterName.get(cluster.name())));
    }

    /** Gives {@code added}, the cluster at {@code index} of its fleet, the zones that the {@code first} one has, if any. */
    public static void copyZones(LocalCluster first, LocalCluster added, int index) {
        List<String> nodeZones =
                List.copyOf(Zones.parseStatus(first.selectAdmin().getStatus().json())
                        .zonesByNodeId()
                        .values());
        if (nodeZones.isEmpty()) {
            return;
        }
        int rotation = added.getOptions().hosts().size() == 1 ? index : 0;
        List<String> zones =
                rotation == 0 ? nodeZones : nodeZones.stream().distinct().toList();
        List<String> rotated = List.copyOf(new TreeMap<>(
                        ZonePlacement.assignZones(zones, added.getNodeIds().size(), rotation))
                .values());
        assignZones(List.of(added), rotated, _ -> {});
    }
}
