package io.relaymem.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Futures;
import io.relaymem.api.HashSlots;
import io.relaymem.api.Limits;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.RequestIds;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.WriteResult;
import io.relaymem.api.parse.Utf8;
import io.relaymem.client.core.Addresses;
import io.relaymem.client.core.ClientCore;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.Discovery;
import io.relaymem.client.core.KnownClusters;
import io.relaymem.client.core.RespProtocol;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client for a cluster or a fleet. A request fails with {@link RequestException}; after a write fails,
 * it has not been applied unless the code is {@code OUTCOME_UNKNOWN}.
 *
 * <p>Futures complete on the client's I/O thread, so a dependent stage that blocks needs its own executor. Requests
 * that are pending at the same time may take effect in any order.
 */
public final class RelaymemClient implements AutoCloseable {
    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("relaymem-client", true), NioIoHandler.newFactory());
    private final EventLoop loop = group.next();
    private final ClientCore core;
    private final SubmissionQueue submissions;
    private final List<ClusterLayout> clusters;
    private final LayoutRefresher refresher;
    private final ClientOptions options;
    private final KnownClusters knownClusters;
    private final AtomicBoolean closed = new AtomicBoolean();

    private RelaymemClient(
            List<InetSocketAddress> seeds,
            List<ClusterLayout> clusters,
            ClientOptions options,
            KnownClusters knownClusters) {
        this.knownClusters = knownClusters;
        this.clusters = clusters;
        this.options = options;
        core = new ClientCore(loop, NioSocketChannel::new, new RespProtocol(options), clusters, options);
        submissions = new SubmissionQueue(loop, core);
        refresher = new LayoutRefresher(seeds, clusters, options, knownClusters, this::updateNodes);
        core.setKnownClusters(knownClusters);
        core.setDisconnectListener(refresher::requestRefresh);
        refresher.startThread();
    }

    private void updateNodes(List<ClusterLayout> currentClusters) {
        try {
            loop.execute(() -> core.updateNodes(currentClusters));
        } catch (RejectedExecutionException _) {
            // The client was closed during the discovery.
        }
    }

    /** Discovers all nodes from the first of {@code addresses} ({@code host:port} of a RESP port) that answers. */
    public static RelaymemClient connect(String... addresses) {
        return connect(ClientOptions.DEFAULTS, addresses);
    }

    public static RelaymemClient connect(ClientOptions options, String... addresses) {
        return connect(options, _ -> true, addresses);
    }

    /** Uses only the clusters whose id {@code acceptsClusterId} accepts. It may be called on the client's I/O thread. */
    public static RelaymemClient connect(
            ClientOptions options, Predicate<String> acceptsClusterId, String... addresses) {
        List<InetSocketAddress> seeds =
                Stream.of(addresses).map(Addresses::parseAddress).toList();
        KnownClusters knownClusters = new KnownClusters(acceptsClusterId);
        return new RelaymemClient(
                seeds, Discovery.discoverClusters(seeds, options, knownClusters), options, knownClusters);
    }

    /** Asks a node for the length that vectors must have. */
    public int fetchDimension() {
        return fetchStatus().required("dimension").intValue();
    }

    /** Returns the status of any one node. */
    public JsonNode fetchStatus() {
        return Discovery.fetchStatus(refresher.listAddresses(), options, knownClusters);
    }

    /** Returns the operations on usage and quotas. */
    public UsageClient getUsageClient() {
        return new UsageClient(
                () -> Discovery.discoverClusters(refresher.listAddresses(), options, knownClusters),
                options,
                knownClusters);
    }

    /** Returns the id of the cluster that owns {@code slot}. */
    public String fetchClusterId(int slot) {
        return Discovery.fetchStatus(findOwner(slot).nodes(), options, knownClusters)
                .path("cluster_id")
                .asText();
    }

    /** Returns the first slot of the cluster that owns {@code namespace}. It sends no request. */
    public int findFirstSlot(String namespace) {
        return findOwner(HashSlots.computeSlot(Utf8.encodeText("namespace", namespace)))
                .slots()
                .getFirst()
                .first();
    }

    private ClusterLayout findOwner(int slot) {
        return clusters.stream()
                .filter(cluster ->
                        cluster.slots().stream().anyMatch(range -> range.first() <= slot && slot <= range.last()))
                .findAny()
                .orElse(clusters.getFirst());
    }

    /** Applies {@code changes} atomically, exactly once, under a new UUIDv7 request id. */
    public WriteResult write(String namespace, Change... changes) {
        return waitForResult(() -> writeAsync(namespace, changes));
    }

    /** Uses the caller's {@code requestId}, so that the caller can repeat the write after {@code OUTCOME_UNKNOWN}. */
    public WriteResult write(String namespace, String requestId, Change... changes) {
        return waitForResult(() -> writeAsync(namespace, requestId, changes));
    }

    public CompletableFuture<WriteResult> writeAsync(String namespace, Change... changes) {
        return writeAsync(namespace, RequestIds.generateId(), changes);
    }

    public CompletableFuture<WriteResult> writeAsync(String namespace, String requestId, Change... changes) {
        WriteRequest request = new WriteRequest(
                Utf8.encodeText("namespace", namespace),
                Utf8.encodeText("requestId", requestId),
                changes.length == 1
                        ? List.of(changes[0].toOperation())
                        : Stream.of(changes).map(Change::toOperation).toList());
        return submitRequest(request, WriteResult.class);
    }

    /** Returns the memory {@code id} with all its fields. */
    public Optional<Memory> get(String namespace, String id) {
        return recall(namespace, Query.get(id).withAllFields()).memories().stream()
                .findFirst();
    }

    public Recall recall(String namespace, Query query) {
        return waitForResult(() -> recallAsync(namespace, query));
    }

    public CompletableFuture<Recall> recallAsync(String namespace, Query query) {
        byte[] name = Utf8.encodeText("namespace", namespace);
        CompletableFuture<Recall> page = submitRequest(query.toRequest(name), Recall.class);
        Query fallback = query.createFallback();
        return fallback == null
                ? page
                : page.exceptionallyCompose(
                        failure -> failure instanceof RequestException e && e.getCode() == ErrorCode.VERSION_MISMATCH
                                ? submitRequest(fallback.toRequest(name), Recall.class)
                                : page);
    }

    /**
     * Runs a search or a list over the namespaces of all clusters that start with {@code prefix}. Each namespace is read
     * linearizably, at an index of its own. A list returns the highest {@link Memory#updatedAt} first.
     */
    public List<NamespacedMemory> recallPrefix(String prefix, Query query) {
        return waitForResult(() -> recallPrefixAsync(prefix, query));
    }

    public CompletableFuture<List<NamespacedMemory>> recallPrefixAsync(String prefix, Query query) {
        RecallRequest.AcrossNamespaces request = query.toPrefixRequest(Utf8.encodeText("prefix", prefix));
        List<CompletableFuture<PrefixRecall>> answers = request.hasSlot()
                ? List.of(submitRequest(request, PrefixRecall.class))
                : clusters.stream()
                        .map(cluster -> submitRequest(
                                request, cluster.slots().getFirst().first(), PrefixRecall.class))
                        .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(_ -> PrefixRecall.mergeAnswers(
                        answers.stream().map(CompletableFuture::join).toList(), request));
    }

    /** Counts the memories on all pages of the list {@code query}. */
    public Count count(String namespace, Query query) {
        return waitForResult(() -> countAsync(namespace, query));
    }

    public CompletableFuture<Count> countAsync(String namespace, Query query) {
        return submitRequest(query.toCountRequest(Utf8.encodeText("namespace", namespace)), Count.class);
    }

    /**
     * Lists the namespaces of all clusters that start with {@code prefix} and hold a memory.
     *
     * @param cursor that of the previous page, or null for the first page
     */
    public NamespacePage listNamespaces(String prefix, int limit, @Nullable String cursor) {
        return waitForResult(() -> listNamespacesAsync(prefix, limit, cursor));
    }

    public CompletableFuture<NamespacePage> listNamespacesAsync(String prefix, int limit, @Nullable String cursor) {
        List<CompletableFuture<NamespacePage>> pages = clusters.stream()
                .map(cluster -> listClusterNamespaces(cluster, prefix, limit, cursor))
                .toList();
        return CompletableFuture.allOf(pages.toArray(CompletableFuture[]::new))
                .thenApply(_ -> NamespacePage.mergePages(
                        pages.stream().map(CompletableFuture::join).toList(), limit));
    }

    /**
     * Passes each namespace that starts with {@code prefix} to {@code action}, one cluster after another. On a fleet, this
     * is cheaper than {@link #listNamespaces}, which asks every cluster for every page.
     */
    public void forEachNamespace(String prefix, Consumer<String> action) {
        for (ClusterLayout cluster : clusters) {
            String nextCursor = null;
            do {
                String cursor = nextCursor;
                NamespacePage page =
                        waitForResult(() -> listClusterNamespaces(cluster, prefix, Limits.MAX_RESULT_COUNT, cursor));
                page.names().forEach(action);
                nextCursor = page.cursor();
            } while (nextCursor != null);
        }
    }

    private CompletableFuture<NamespacePage> listClusterNamespaces(
            ClusterLayout cluster, String prefix, int limit, @Nullable String cursor) {
        Request request = new RecallRequest.ListNamespaces(
                Utf8.encodeText("prefix", prefix),
                limit,
                cursor == null ? null : Utf8.encodeText("cursor", cursor),
                RecallRequest.LINEARIZABLE);
        return submitRequest(request, cluster.slots().getFirst().first(), NamespacePage.class);
    }

    private <T> CompletableFuture<T> submitRequest(Request request, Class<T> resultType) {
        // One cluster owns every slot, so its requests need no checksum.
        return submitRequest(
                request, clusters.size() == 1 ? 0 : HashSlots.computeSlot(request.namespace()), resultType);
    }

    private <T> CompletableFuture<T> submitRequest(Request request, int slot, Class<T> resultType) {
        Submission<T> submission = new Submission<>(request, slot, new CompletableFuture<>(), resultType);
        submissions.addSubmission(submission);
        return submission.future();
    }

    private <T> T waitForResult(Supplier<CompletableFuture<T>> request) {
        if (loop.inEventLoop()) {
            throw new IllegalStateException(
                    "a blocking call on the client's I/O thread would deadlock; use the Async method");
        }
        return Futures.waitForResult(request.get());
    }

    /** Fails the pending requests and stops the I/O thread. */
    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            refresher.stopThread();
            submissions.close();
            loop.execute(core::close);
            var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }
}
