package io.relaymem.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.SlotRange;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The node that a command expects at an address. Another node, or another cluster, may have taken that address.
 *
 * @param clusterId null if the command has only a fleet file, which records no id
 * @param slots null if they or the members may have changed
 */
public record NodeIdentity(
        String clusterName,
        @Nullable String clusterId,
        @Nullable List<SlotRange> slots,
        int nodeId,
        int nodeCount) {
    public static NodeIdentity fromConfig(NodeConfig config, int nodeId) {
        return new NodeIdentity(
                config.clusterName(),
                config.clusterId().toString(),
                config.listSlots(),
                nodeId,
                config.nodes().size());
    }

    /** Returns why {@code status} is not this node's, if it is not. The text completes the sentence "node N ...". */
    public Optional<String> findMismatch(NodeStatus status) {
        JsonNode json = status.json();
        String reportedName = json.path("cluster").asText();
        if (status.node() != nodeId || !reportedName.equals(clusterName)) {
            return Optional.of("has the address of node " + status.node() + " of " + reportedName);
        }
        if (clusterId != null && !clusterId.equals(status.getClusterId())) {
            return Optional.of("has the address of a node of another cluster (cluster_id %s, expected %s)"
                    .formatted(status.getClusterId(), clusterId));
        }
        if (slots != null
                && !status.hasChangedMembership()
                && json.path("nodes").size() != nodeCount) {
            return Optional.of("reports a cluster of %d nodes, but the file lists %d"
                    .formatted(json.path("nodes").size(), nodeCount));
        }
        if (slots == null || json.path("has_moved_slots").asBoolean()) {
            return Optional.empty();
        }
        String expectedSlots = SlotRange.formatSlots(slots);
        // Nodes of earlier releases report no slots.
        String reportedSlots = json.path("slots").asText(expectedSlots);
        return reportedSlots.equals(expectedSlots)
                ? Optional.empty()
                : Optional.of("reports the slots %s, but the file lists %s".formatted(reportedSlots, expectedSlots));
    }
}
