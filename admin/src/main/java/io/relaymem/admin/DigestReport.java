package io.relaymem.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.Optional;

/** The comparison of every node's state digest at one index. */
public record DigestReport(JsonNode json) {
    public int countEqual() {
        return countNodes("equal");
    }

    /** Includes the difference that an earlier check found on a node that has not been shown equal since. */
    public boolean hasDifference() {
        return countNodes("different") > 0 || !json.path("unresolved_nodes").isEmpty();
    }

    public String formatUnresolvedNodes() {
        return "unresolved nodes: " + json.path("unresolved_nodes");
    }

    /** Returns whether the node's digest differed from a majority's, or from another node's while no majority agreed. */
    public boolean isUnresolved(int nodeId) {
        return json.path("unresolved_nodes").valueStream().anyMatch(id -> id.asInt() == nodeId);
    }

    /** Returns the id of a node that reported a digest and is not unresolved. */
    public Optional<Integer> findUndisputedNode() {
        return json.path("nodes")
                .valueStream()
                .filter(node -> !node.path("result").asText().equals("unverified"))
                .map(node -> node.path("id").asInt())
                .filter(nodeId -> !isUnresolved(nodeId))
                .findFirst();
    }

    private int countNodes(String comparison) {
        return Collections.frequency(json.path("nodes").findValuesAsText("result"), comparison);
    }
}
