package io.relaymem.server.zone;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.config.ConfigException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The zones of one cluster's nodes. They only steer clients and leaders, so no answer depends on them, and nodes may disagree.
 *
 * @param zonesByNodeId empty if the cluster has no zones
 * @param drainedZones the zones that leaders and clients avoid, sorted; they need not have a node of this cluster
 */
public record Zones(Map<Integer, String> zonesByNodeId, List<String> drainedZones) {
    public static final Zones NONE = new Zones(Map.of(), List.of());

    private static final int MAX_COUNT = 64;
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    public Zones {
        if (zonesByNodeId.size() > MAX_COUNT || drainedZones.size() > MAX_COUNT) {
            throw new ConfigException("zones and drained_zones may each have at most " + MAX_COUNT + " entries");
        }
        zonesByNodeId.values().forEach(Zones::requireName);
        drainedZones.forEach(Zones::requireName);
        zonesByNodeId = Collections.unmodifiableMap(new TreeMap<>(zonesByNodeId));
        drainedZones = drainedZones.stream().distinct().sorted().toList();
    }

    /** Throws {@link ConfigException} unless {@code name} is a valid name of a zone. */
    public static void requireName(@Nullable String name) {
        if (name == null || !NAME.matcher(name).matches()) {
            throw new ConfigException(
                    "a zone's name must have 1 to 63 ASCII letters, digits, '.', '_' or '-', and start with a letter or digit, got '"
                            + name + "'");
        }
    }

    public @Nullable String findZone(int nodeId) {
        return zonesByNodeId.get(nodeId);
    }

    public boolean isDrained(int nodeId) {
        String zone = findZone(nodeId);
        return zone != null && drainedZones.contains(zone);
    }

    /** Returns a mask in which the bit {@code 1 << id} is set for each node of a drained zone. */
    public int computeDrainedNodeMask() {
        return zonesByNodeId.keySet().stream()
                .filter(this::isDrained)
                .mapToInt(nodeId -> 1 << nodeId)
                .sum();
    }

    /** Adds the fields of a node's status to {@code status}. */
    public void putFields(ObjectNode status, int nodeId) {
        status.put("zone", findZone(nodeId));
        ObjectNode zones = status.putObject("zones");
        zonesByNodeId.forEach((id, zone) -> zones.put(id.toString(), zone));
        drainedZones.forEach(status.putArray("drained_zones")::add);
    }

    /** Returns the zones in a node's {@code status}, which are {@link #NONE} for a build without zones. */
    public static Zones parseStatus(JsonNode status) {
        return new Zones(
                status.path("zones")
                        .propertyStream()
                        .collect(Collectors.toMap(
                                entry -> Integer.valueOf(entry.getKey()),
                                entry -> entry.getValue().asText())),
                status.path("drained_zones").valueStream().map(JsonNode::asText).toList());
    }
}
