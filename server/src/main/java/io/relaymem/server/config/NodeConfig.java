package io.relaymem.server.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.config.ReplicaConfig;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.storage.ClusterParameters;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.StorageLimits;
import java.nio.file.Path;
import java.util.ArrayList;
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
        ConfigChecks.requireRange("the length of nodes", nodes.size(), 1, ReplicaConfig.MAX_NODE_COUNT);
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

    /** Returns the slots that the cluster owns according to its replicated {@code table}, in the form of {@link SlotRange#formatSlots}. */
    public String formatOwnedSlots(SlotTable table) {
        return SlotRange.formatSlots(table.isInitialized() ? SlotRange.fromBitSet(table.getOwnedSlots()) : listSlots());
    }

    public int countInitialNodes() {
        return initialNodeCount == null ? nodes.size() : initialNodeCount;
    }

    public NodeAddress getNode(int id) {
        return nodes.get(id - 1);
    }

    /** Returns this configuration with the addresses of the replaced and the added nodes in {@code generations}. */
    public NodeConfig applyGenerations(Generations generations) {
        List<NodeAddress> latestNodes = new ArrayList<>(nodes);
        latestNodes.replaceAll(node -> node.applyGenerations(generations));
        for (int id = nodes.size() + 1; generations.replacements().containsKey(id); id++) {
            latestNodes.add(NodeAddress.fromGeneration(id, generations.getGeneration(id)));
        }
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

    public StorageConfig toStorageConfig() {
        return new StorageConfig(
                dataDir,
                witnessDir,
                clusterId.toString(),
                nodeId,
                new ClusterParameters(countInitialNodes(), settings.dimension(), SlotRange.formatSlots(listSlots())),
                StorageLimits.DEFAULT.limitSegmentBytes(NodeSettings.computeLogBudgetBytes(settings.maxMemoryBytes())));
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
