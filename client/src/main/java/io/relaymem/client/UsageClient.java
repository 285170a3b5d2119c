package io.relaymem.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.api.Limits;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.Discovery;
import io.relaymem.client.core.KnownClusters;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Usage and quotas of all clusters of a {@link RelaymemClient}. Each method blocks, opens its own connections, and retries until the client's timeout. */
public final class UsageClient {
    private static final int MAX_CONCURRENT_CONNECTIONS = 16;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final Supplier<List<ClusterLayout>> clusters;
    private final ClientOptions options;
    private final KnownClusters knownClusters;

    UsageClient(Supplier<List<ClusterLayout>> clusters, ClientOptions options, KnownClusters knownClusters) {
        this.clusters = clusters;
        this.options = options;
        this.knownClusters = knownClusters;
    }

    /** Returns the namespaces with {@code prefix} that have the most bytes, among those that the token may read. */
    public List<NamespaceUsage> fetchLargestNamespaces(String prefix, int limit) {
        return NamespaceUsage.mergeReplies(
                queryClusters("MEM.USAGE", "PREFIX", prefix, "LIMIT", Integer.toString(limit)), limit);
    }

    /** Like {@link #fetchLargestNamespaces}, by the requests of the last minute. It omits those to a node that does not answer. */
    public List<NamespaceUsage> fetchBusiestNamespaces(String prefix, int limit) {
        if (limit < 1 || limit > Limits.MAX_RESULT_COUNT) {
            throw RequestErrors.createMismatch("limit", "from 1 to " + Limits.MAX_RESULT_COUNT, limit);
        }
        String[] command = {
            "MEM.USAGE", "PREFIX", prefix, "BY", "requests", "LIMIT", Integer.toString(Limits.MAX_RESULT_COUNT)
        };
        List<JsonNode> replies = mapClusters(cluster -> queryEachNode(cluster, command)).stream()
                .flatMap(List::stream)
                .toList();
        return NamespaceUsage.mergeReplies(replies, limit);
    }

    /** Sets the limits of {@code prefix} in every cluster. A null limit keeps its value. It needs an operator token, as the next two do. */
    public List<Quota> setQuota(String prefix, @Nullable Long maxBytes, @Nullable Long maxTotalBytes) {
        List<String> command = new ArrayList<>(List.of("MEM.QUOTA", prefix));
        if (maxBytes != null) {
            command.addAll(List.of("MAXBYTES", maxBytes.toString()));
        }
        if (maxTotalBytes != null) {
            command.addAll(List.of("MAXTOTALBYTES", maxTotalBytes.toString()));
        }
        return Quota.mergeReplies(queryClusters(command.toArray(String[]::new)));
    }

    public List<Quota> removeQuota(String prefix) {
        return Quota.mergeReplies(queryClusters("MEM.QUOTA", prefix, "REMOVE"));
    }

    public List<Quota> fetchQuotas() {
        return Quota.mergeReplies(queryClusters("MEM.QUOTAS"));
    }

    private List<JsonNode> queryClusters(String... command) {
        return mapClusters(cluster -> Discovery.fetchJson(cluster.nodes(), options, knownClusters, command));
    }

    private <T> List<T> mapClusters(Function<ClusterLayout, T> query) {
        long deadlineNanos = System.nanoTime() + options.timeout().toNanos();
        return retryUntil(deadlineNanos, clusters).stream()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_CONNECTIONS, cluster -> retryUntil(deadlineNanos, () -> query.apply(cluster))))
                .toList();
    }

    private static <T> T retryUntil(long deadlineNanos, Supplier<T> query) {
        while (true) {
            try {
                return query.get();
            } catch (RequestException e) {
                if (!e.getCode().isRetryable()
                        || System.nanoTime() - deadlineNanos >= 0
                        || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }

    private List<JsonNode> queryEachNode(ClusterLayout cluster, String... command) {
        List<JsonNode> replies = new ArrayList<>();
        for (InetSocketAddress node : cluster.nodes()) {
            try {
                replies.add(Discovery.fetchJson(List.of(node), options, knownClusters, command));
            } catch (RequestException e) {
                if (!e.getCode().isRetryable()
                        || (replies.isEmpty() && node.equals(cluster.nodes().getLast()))) {
                    throw e;
                }
            }
        }
        return replies;
    }
}
