package io.relaymem.client;

import com.fasterxml.jackson.databind.JsonNode;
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
import io.relaymem.client.core.LayoutRefresher;
import io.relaymem.client.core.RespProtocol;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client for a cluster or a fleet. A request fails with {@link RequestException}; after a write fails,
 * it has not been applied unless the code is {@code OUTCOME_UNKNOWN}.
 *
 * <p>Futures complete on one of the client's I/O threads, so a dependent stage that blocks needs its own executor. Requests
 * that are pending at the same time may take effect in any order.
 */
public final class RelaymemClient implements AutoCloseable {
    private final IoThreads threads;
    private final SubmissionQueue submissions;
    private final LayoutRefresher refresher;
    private final FleetReader fleetReader;
    private final ClientOptions options;
    private final AtomicBoolean closed = new AtomicBoolean();

    private RelaymemClient(LayoutRefresher refresher, ClientOptions options, LongSupplier clock) {
        this.refresher = refresher;
        this.options = options;
        threads = new IoThreads(
                loop -> {
                    ClientCore core = new ClientCore(
                            loop,
                            ClientChannel::new,
                            new RespProtocol(options),
                            refresher.getClusters(),
                            options,
                            clock);
                    core.followLayout(refresher);
                    return core;
                },
                IoThreadLoad::createForThisMachine);
        submissions = new SubmissionQueue(threads);
        fleetReader = new FleetReader(
                refresher, options.timeout(), (request, slot) -> submitRequest(request, slot, ClusterResult.class));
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
        return connect(options, acceptsClusterId, System::nanoTime, addresses);
    }

    static RelaymemClient connect(
            ClientOptions options, Predicate<String> acceptsClusterId, LongSupplier clock, String... addresses) {
        List<InetSocketAddress> seeds =
                Stream.of(addresses).map(Addresses::parseAddress).toList();
        KnownClusters knownClusters = new KnownClusters(acceptsClusterId);
        List<ClusterLayout> clusters = Discovery.discoverClusters(seeds, options, knownClusters);
        return new RelaymemClient(
                LayoutRefresher.startRefresher(seeds, clusters, options, knownClusters), options, clock);
    }

    /** Asks a node for the length that vectors must have. */
    public int fetchDimension() {
        return fetchStatus().required("dimension").intValue();
    }

    /** Returns the status of any one node. */
    public JsonNode fetchStatus() {
        return Discovery.fetchStatus(refresher.listAddresses(), options, refresher.getKnownClusters());
    }

    /** Returns the operations on usage and quotas. */
    public UsageClient getUsageClient() {
        return new UsageClient(
                () -> Discovery.discoverClusters(refresher.listAddresses(), options, refresher.getKnownClusters()),
                options,
                refresher.getKnownClusters());
    }

    /** Returns the id of the cluster that owns {@code slot}. */
    public String fetchClusterId(int slot) {
        return Discovery.fetchStatus(findOwner(slot).nodes(), options, refresher.getKnownClusters())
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
        return ClusterLayout.findOwner(refresher.getClusters(), slot);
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
        CompletableFuture<List<PrefixRecall>> answers = request.hasSlot()
                ? submitRequest(request, PrefixRecall.class).thenApply(List::of)
                : fleetReader.queryAllClusters(request, PrefixRecall.class);
        return answers.thenApply(results -> PrefixRecall.mergeAnswers(results, request));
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
        return fleetReader
                .queryAllClusters(createListing(prefix, limit, cursor), NamespacePage.class)
                .thenApply(pages -> NamespacePage.mergePages(pages, limit));
    }

    /**
     * Passes each namespace that starts with {@code prefix} to {@code action}, one cluster after another. On a fleet, this
     * is cheaper than {@link #listNamespaces}, which asks every cluster for every page.
     */
    public void forEachNamespace(String prefix, Consumer<String> action) {
        requireOtherThread();
        fleetReader.forEachNamespace(cursor -> createListing(prefix, Limits.MAX_RESULT_COUNT, cursor), action);
    }

    private static Request createListing(String prefix, int limit, @Nullable String cursor) {
        return new RecallRequest.ListNamespaces(
                Utf8.encodeText("prefix", prefix),
                limit,
                cursor == null ? null : Utf8.encodeText("cursor", cursor),
                RecallRequest.LINEARIZABLE);
    }

    private <T> CompletableFuture<T> submitRequest(Request request, Class<T> resultType) {
        return submitRequest(request, ClientCore.SLOT_OF_NAMESPACE, resultType);
    }

    private <T> CompletableFuture<T> submitRequest(Request request, int slot, Class<T> resultType) {
        Submission<T> submission = new Submission<>(request, slot, new CompletableFuture<>(), resultType);
        submissions.addSubmission(submission);
        return submission.future();
    }

    private <T> T waitForResult(Supplier<CompletableFuture<T>> request) {
        requireOtherThread();
        return Futures.waitForResult(request.get());
    }

    private void requireOtherThread() {
        if (threads.isCurrentThread()) {
            throw new IllegalStateException(
                    "a blocking call on the client's I/O thread would deadlock; use the Async method");
        }
    }

    /** Fails the pending requests and stops the I/O threads. */
    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            submissions.close();
            refresher.close();
            threads.close();
        }
    }
}
