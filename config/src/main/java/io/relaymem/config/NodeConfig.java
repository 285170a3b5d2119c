package io.relaymem.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.relaymem.api.cluster.ClusterLimits;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one node. {@link NodeConfigFile} reads and writes it.
 *
 * @param nodes all nodes of the cluster, removed ones too, with the ids 1 to n in order
 * @param initialNodeCount the number of nodes with which the cluster was created; null for the length of {@code nodes}
 * @param fleet null if the cluster owns every slot
 */
public record NodeConfig(
        int version,
        String clusterName,
        UUID clusterId,
        Path secretFile,
        int nodeId,
        List<NodeAddress> nodes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer initialNodeCount,
        Path dataDir,
        Path witnessDir,
        NodeSettings settings,
        List<DialOverride> dialOverrides,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FleetMembership fleet,
        SecurityConfig security) {
    /** The {@code version} of a file that every release reads. Its cluster may have any cluster version. */
    public static final int VERSION = 1;

    /** The {@code version} of a file whose cluster had cluster version 2 from its creation. Earlier releases refuse it. */
    public static final int NEWEST_VERSION = 2;

    public NodeConfig {
        ConfigChecks.requireValue("cluster_name", clusterName);
        ConfigChecks.requireValue("cluster_id", clusterId);
        ConfigChecks.requireValue("secret_file", secretFile);
        ConfigChecks.requireValue("nodes", nodes);
        ConfigChecks.requireValue("data_dir", dataDir);
        ConfigChecks.requireValue("witness_dir", witnessDir);
        nodes = List.copyOf(nodes);
        security = Objects.requireNonNullElse(security, SecurityConfig.NONE);
        settings = Objects.requireNonNullElse(settings, NodeSettings.DEFAULT);
        dialOverrides = List.copyOf(Objects.requireNonNullElse(dialOverrides, List.of()));
        ConfigChecks.requireRange("the length of nodes", nodes.size(), 1, ClusterLimits.MAX_NODE_COUNT);
        ConfigChecks.requireRange("node_id", nodeId, 1, nodes.size());
        if (initialNodeCount != null) {
            ConfigChecks.requireRange("initial_node_count", initialNodeCount, 1, nodes.size());
        }
        ConfigChecks.requireConsecutiveNodeIds(
                nodes.stream().map(NodeAddress::id).toList());
        for (DialOverride override : dialOverrides) {
            ConfigChecks.requireRange("dial_overrides[].id", override.id(), 1, nodes.size());
        }
    }

    /** Returns the hash slots with which this node's cluster was created. */
    public List<SlotRange> listSlots() {
        return fleet == null ? List.of(SlotRange.ALL) : fleet.slots();
    }

    public int countInitialNodes() {
        return initialNodeCount == null ? nodes.size() : initialNodeCount;
    }

    public NodeAddress getNode(int id) {
        return nodes.get(id - 1);
    }

    /** Returns this configuration with {@code latestNodes}, which may include added nodes. */
    public NodeConfig withNodes(List<NodeAddress> latestNodes) {
        return new NodeConfig(
                version,
                clusterName,
                clusterId,
                secretFile,
                nodeId,
                latestNodes,
                latestNodes.size() == nodes.size() ? initialNodeCount : Integer.valueOf(countInitialNodes()),
                dataDir,
                witnessDir,
                settings,
                dialOverrides,
                fleet,
                security);
    }

    /** Returns this configuration with its relative paths resolved against {@code directory}. */
    NodeConfig resolvePaths(Path directory) {
        return new NodeConfig(
                version,
                clusterName,
                clusterId,
                directory.resolve(secretFile),
                nodeId,
                nodes,
                initialNodeCount,
                directory.resolve(dataDir),
                directory.resolve(witnessDir),
                settings,
                dialOverrides,
                fleet == null ? null : fleet.resolvePaths(directory),
                security.resolvePaths(directory));
    }
}
