package io.relaymem.cluster.zone;

import com.google.common.collect.Lists;
import io.relaymem.admin.ClusterException;
import io.relaymem.cluster.fleet.HostsFile.Host;
import io.relaymem.server.zone.Zones;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Spreads the nodes of each cluster over the zones, so that five nodes lie 2, 2 and 1 over three. */
public final class ZonePlacement {
    /** With fewer zones, one of them always holds a majority. */
    public static final int MIN_TOLERANT_ZONE_COUNT = 3;

    private ZonePlacement() {}

    /**
     * Returns the zone of each node. {@code zones} either names one for each node, or distinct zones, which are assigned in
     * turn, starting with the one at {@code rotation}.
     */
    public static Map<Integer, String> assignZones(List<String> zones, int nodeCount, int rotation) {
        zones.forEach(Zones::requireName);
        boolean perNode = zones.size() == nodeCount;
        if (zones.isEmpty()
                || zones.size() > nodeCount
                || (!perNode && Set.copyOf(zones).size() < zones.size())) {
            throw new ClusterException("--zones must name distinct zones, or one zone for each of the %d nodes, got %s"
                    .formatted(nodeCount, String.join(",", zones)));
        }
        return IntStream.range(0, nodeCount)
                .boxed()
                .collect(Collectors.toMap(
                        index -> index + 1, index -> zones.get(perNode ? index : (index + rotation) % zones.size())));
    }

    /**
     * Divides {@code hosts}, whose number is a multiple of {@code nodeCount}, into clusters. Consecutive hosts stay together if
     * that spreads every cluster evenly. Otherwise each zone's hosts are dealt to the clusters in turn.
     */
    public static List<List<Host>> groupHosts(List<Host> hosts, int nodeCount) {
        List<List<Host>> consecutiveGroups = Lists.partition(hosts, nodeCount);
        if (hosts.getFirst().zone() == null) {
            return consecutiveGroups;
        }
        Map<String, List<Host>> hostsByZone = groupByZone(hosts);
        int clusterCount = consecutiveGroups.size();
        if (hostsByZone.size() >= MIN_TOLERANT_ZONE_COUNT) {
            hostsByZone.forEach((zone, zoneHosts) -> requireMinority(zone, zoneHosts.size(), clusterCount, nodeCount));
        }
        int evenShare = Math.ceilDiv(nodeCount, hostsByZone.size());
        if (consecutiveGroups.stream()
                .flatMap(group -> groupByZone(group).values().stream())
                .allMatch(zoneHosts -> zoneHosts.size() <= evenShare)) {
            return consecutiveGroups;
        }
        List<Host> sortedHosts =
                hostsByZone.values().stream().flatMap(List::stream).toList();
        return IntStream.range(0, clusterCount)
                .mapToObj(cluster -> IntStream.range(0, nodeCount)
                        .mapToObj(node -> sortedHosts.get(cluster + node * clusterCount))
                        .toList())
                .toList();
    }

    private static Map<String, List<Host>> groupByZone(List<Host> hosts) {
        return hosts.stream()
                .collect(Collectors.groupingBy(
                        host -> Objects.requireNonNull(host.zone()), LinkedHashMap::new, Collectors.toList()));
    }

    private static void requireMinority(String zone, int hostCount, int clusterCount, int nodeCount) {
        int maxHostCount = clusterCount * (nodeCount / 2);
        if (hostCount > maxHostCount) {
            throw new ClusterException(
                    "zone %s has %d of the %d hosts, so its loss would stop a cluster; it may have at most %d"
                            .formatted(zone, hostCount, clusterCount * nodeCount, maxHostCount));
        }
    }
}
