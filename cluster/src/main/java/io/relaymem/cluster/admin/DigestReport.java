package io.relaymem.cluster.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;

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

    private int countNodes(String comparison) {
        return Collections.frequency(json.path("nodes").findValuesAsText("result"), comparison);
    }
}
