package io.relaymem.config;

import io.relaymem.api.cluster.ClusterLimits;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One cluster in a fleet file.
 *
 * @param nodes the nodes, with the ids 1 to n in order
 */
public record FleetCluster(String name, List<SlotRange> slots, List<FleetNode> nodes) {
    /** A name is also used in directory names and as a systemd instance name. */
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");

    public FleetCluster {
        ConfigChecks.requireValue("name", name);
        ConfigChecks.requireValue("slots", slots);
        ConfigChecks.requireValue("nodes", nodes);
        if (!NAME.matcher(name).matches()) {
            throw new ConfigException("name must match %s, got \"%s\"".formatted(NAME, name));
        }
        slots = List.copyOf(slots);
        nodes = List.copyOf(nodes);
        ConfigChecks.requireRange("the length of nodes", nodes.size(), 1, ClusterLimits.MAX_NODE_COUNT);
        ConfigChecks.requireConsecutiveNodeIds(nodes.stream().map(FleetNode::id).toList());
    }

    public FleetNode getNode(int id) {
        return nodes.get(id - 1);
    }

    public List<FleetNode> listMembers() {
        return nodes.stream().filter(node -> !node.removed()).toList();
    }

    /** Returns this cluster with {@code node} instead of the one with its id, or as the next one. */
    public FleetCluster withNode(FleetNode node) {
        return new FleetCluster(
                name,
                slots,
                Stream.concat(nodes.stream().filter(other -> other.id() != node.id()), Stream.of(node))
                        .sorted(Comparator.comparingInt(FleetNode::id))
                        .toList());
    }
}
