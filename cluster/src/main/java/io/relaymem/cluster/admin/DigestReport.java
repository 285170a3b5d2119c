package io.relaymem.cluster.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;

/** The comparison of every node's state digest at one index. */
public record DigestReport(JsonNode json) {
    public int countEqual() {
        return countNodes("equal");
    }

    public boolean hasDifference() {
        return countNodes("different") > 0;
    }

    private int countNodes(String comparison) {
        return Collections.frequency(json.path("nodes").findValuesAsText("result"), comparison);
    }
}
