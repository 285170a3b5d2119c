package io.relaymem.cluster.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Changes the quotas of clusters. */
public final class FleetQuotas {
    private FleetQuotas() {}

    /** Returns the body of {@code POST /v1/quota}. A null limit is omitted. */
    public static ObjectNode createChange(String prefix, @Nullable Long maxBytes, @Nullable Long maxTotalBytes) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("prefix", prefix)
                .put("max_bytes", maxBytes)
                .put("max_total_bytes", maxTotalBytes)
                .removeNulls();
    }

    /** Gives {@code target} exactly the quotas of {@code source}. */
    public static void copyQuotas(ClusterAdmin source, ClusterAdmin target) {
        Map<String, ObjectNode> changesByPrefix = listChanges(source);
        Map<String, ObjectNode> currentByPrefix = listChanges(target);
        currentByPrefix
                .keySet()
                .forEach(prefix -> changesByPrefix.putIfAbsent(
                        prefix, createChange(prefix, null, null).put("remove", true)));
        changesByPrefix.forEach((prefix, change) -> {
            if (!change.equals(currentByPrefix.get(prefix))) {
                var _ = target.postCommand("/v1/quota", change);
            }
        });
    }

    /** Returns, for each quota of {@code cluster}, the change that replaces any other of its prefix. */
    private static Map<String, ObjectNode> listChanges(ClusterAdmin cluster) {
        Map<String, ObjectNode> changesByPrefix = new TreeMap<>();
        for (JsonNode quota : cluster.fetchJson("/v1/quotas").path("quotas")) {
            changesByPrefix.put(
                    quota.path("prefix").asText(),
                    quota.<ObjectNode>deepCopy()
                            .retain("prefix", "max_bytes", "max_total_bytes")
                            .removeNulls()
                            .put("remove", true));
        }
        return changesByPrefix;
    }
}
