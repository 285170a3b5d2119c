package io.relaymem.cluster.fleet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;

/** Builds the requests that change quotas. */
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
}
