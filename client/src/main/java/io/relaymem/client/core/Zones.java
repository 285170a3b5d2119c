package io.relaymem.client.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What nodes have stated about zones in {@code CLUSTER INFO}. It affects only which node serves a recall.
 *
 * @param zonesByAddress by {@code host:port}; an empty name means no zone
 * @param drainedZones the zones that should get no recalls
 */
record Zones(Map<String, String> zonesByAddress, Set<String> drainedZones) {
    static final Zones NONE = new Zones(Map.of(), Set.of());

    private static final Pattern ZONES = Pattern.compile("relaymem_zones:(\\S*)");
    private static final Pattern DRAINED_ZONES = Pattern.compile("relaymem_drained_zones:(\\S*)");

    /** {@code addresses} are those of {@code clusterInfo}, in its order. */
    static Zones parseZones(String clusterInfo, List<String> addresses) {
        List<String> zones = parseList(ZONES, clusterInfo);
        Map<String, String> zonesByAddress = new HashMap<>();
        for (int index = 0; index < addresses.size(); index++) {
            zonesByAddress.put(addresses.get(index), index < zones.size() ? zones.get(index) : "");
        }
        return new Zones(zonesByAddress, Set.copyOf(parseList(DRAINED_ZONES, clusterInfo)));
    }

    private static List<String> parseList(Pattern field, String clusterInfo) {
        Matcher matcher = field.matcher(clusterInfo);
        return matcher.find() ? List.of(matcher.group(1).split(",", -1)) : List.of();
    }

    /** Returns these zones updated by one cluster's. All clusters of a fleet state the same drained zones. */
    Zones mergeZones(Zones newer) {
        Map<String, String> merged = new HashMap<>(zonesByAddress);
        merged.putAll(newer.zonesByAddress);
        return new Zones(merged, newer.drainedZones);
    }

    boolean isInZone(RemoteNode node, @Nullable String zone) {
        return zone != null && zone.equals(zonesByAddress.get(node.getName()));
    }

    boolean isDrained(RemoteNode node) {
        String zone = zonesByAddress.getOrDefault(node.getName(), "");
        return !zone.isEmpty() && drainedZones.contains(zone);
    }
}
