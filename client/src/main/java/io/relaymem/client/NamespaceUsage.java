package io.relaymem.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The size and the load of one namespace.
 *
 * @param bytes its logical bytes, which quotas limit
 * @param requests an estimate of its requests in the last minute; 0 in a ranking by bytes
 */
public record NamespaceUsage(String namespace, long bytes, long memories, long requests) {
    /** Returns the first {@code limit} of the namespaces in several replies to one usage request, with the sums of their requests. */
    public static List<NamespaceUsage> mergeReplies(List<JsonNode> replies, int limit) {
        Map<String, NamespaceUsage> usagesByName = new TreeMap<>();
        replies.stream()
                .flatMap(reply -> reply.path("namespaces").valueStream())
                .map(row -> new NamespaceUsage(
                        row.path("namespace").asText(),
                        row.path("bytes").asLong(),
                        row.path("memories").asLong(),
                        row.path("requests").asLong()))
                .forEach(usage -> usagesByName.merge(usage.namespace, usage, NamespaceUsage::addRequests));
        return usagesByName.values().stream()
                .sorted(Comparator.comparingLong(NamespaceUsage::requests)
                        .thenComparingLong(NamespaceUsage::bytes)
                        .reversed())
                .limit(limit)
                .toList();
    }

    private NamespaceUsage addRequests(NamespaceUsage other) {
        return new NamespaceUsage(
                namespace, Math.max(bytes, other.bytes), Math.max(memories, other.memories), requests + other.requests);
    }
}
