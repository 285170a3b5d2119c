package io.relaymem.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The limits on the bytes of the namespaces that start with {@code prefix}. A null limit is absent.
 *
 * @param maxBytes the limit of each namespace
 * @param maxTotalBytes the limit of all of them together, in each cluster
 * @param totalBytes their bytes in the cluster where they take the most; null without {@code maxTotalBytes}
 * @param clusterCount how many clusters have these limits
 */
public record Quota(
        String prefix,
        @Nullable Long maxBytes,
        @Nullable Long maxTotalBytes,
        @Nullable Long totalBytes,
        int clusterCount) {
    /** Returns the distinct quotas in the listings of a fleet's clusters, ordered by prefix. */
    public static List<Quota> mergeReplies(List<JsonNode> replies) {
        Map<Quota, Quota> quotasByLimits = new LinkedHashMap<>();
        replies.stream()
                .flatMap(reply -> reply.path("quotas").valueStream())
                .map(row -> new Quota(
                        row.path("prefix").asText(),
                        findLong(row, "max_bytes"),
                        findLong(row, "max_total_bytes"),
                        findLong(row, "total_bytes"),
                        1))
                .forEach(quota -> quotasByLimits.merge(quota.withUsage(null, 0), quota, Quota::addCluster));
        return quotasByLimits.values().stream()
                .sorted(Comparator.comparing(Quota::prefix))
                .toList();
    }

    private Quota addCluster(Quota other) {
        boolean isOtherLarger = totalBytes != null && other.totalBytes != null && other.totalBytes > totalBytes;
        return withUsage(isOtherLarger ? other.totalBytes : totalBytes, clusterCount + 1);
    }

    private Quota withUsage(@Nullable Long newTotalBytes, int newClusterCount) {
        return new Quota(prefix, maxBytes, maxTotalBytes, newTotalBytes, newClusterCount);
    }

    private static @Nullable Long findLong(JsonNode row, String key) {
        return row.hasNonNull(key) ? row.get(key).asLong() : null;
    }
}
