package io.relaymem.client.core;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoop;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.HashSlots;
import io.relaymem.api.Request;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.core.ClusterLayout.SlotRange;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The client without futures or locks: routing, retries, hedging and probes for callers that run on one event loop. Every
 * method except the constructor must be called on that loop.
 *
 * <p>Submissions and replies only change state. One task per event-loop iteration then sends all queued requests, and
 * one timer, which runs only while requests are pending, serves all deadlines.
 */
public final class ClientCore {
    private static final long TIMER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final EventLoop loop;
    private final Connector connector;
    private final Protocol protocol;
    private final ClientOptions options;
    private final boolean singleCluster;
    private final long timeoutNanos;
    private final String timeoutMessage;
    private final String queueFullMessage;
    private final ClusterRouter[] routersBySlot = new ClusterRouter[HashSlots.SLOT_COUNT];
    private final Map<InetSocketAddress, Node> nodesByAddress = new HashMap<>();
    private final Map<List<SlotRange>, ClusterRouter> routersByRanges = new HashMap<>();

    /** A former leader redirects all its held writes at once, and parsing an address may need DNS. */
    private final Map<String, CompletableFuture<InetSocketAddress>> redirectAddresses = new HashMap<>();

    /** The clusters that have had a request since they were last idle. */
    private final List<ClusterRouter> activeRouters = new ArrayList<>();

    private final PendingCalls pendingCalls = new PendingCalls();
    private final FlushPacer pacer = new FlushPacer(System.nanoTime());
    private final RetryScheduler retries = new RetryScheduler(this::routeCall);
    private @Nullable KnownClusters knownClusters;
    private Runnable disconnectListener = () -> {};

    /** What ended the latest {@link #runSendingTask} early; null once its output has been discarded. */
    private @Nullable Throwable sendFailure;

    private long nowNanos;
    private boolean flushScheduled;
    private boolean continuationScheduled;
    private boolean timerScheduled;
    private boolean closed;

    public ClientCore(
            EventLoop loop,
            ChannelFactory<? extends Channel> channelFactory,
            Protocol protocol,
            List<ClusterLayout> clusters,
            ClientOptions options) {
        this.loop = loop;
        connector = new Connector(this, loop, channelFactory);
        this.protocol = protocol;
        this.options = options;
        singleCluster = clusters.size() == 1;
        timeoutNanos = options.timeout().toNanos();
        timeoutMessage = "no result within the timeout of " + options.timeout().toMillis() + " ms";
        queueFullMessage = "the client has reached maxPendingRequests=" + options.maxPendingRequests();
        nowNanos = System.nanoTime();
        clusters.forEach(this::addCluster);
    }

    private void addCluster(ClusterLayout cluster) {
        ClusterRouter router = new ClusterRouter(this, nowNanos);
        if (nodesByAddress.isEmpty()) {
            // The owner of an unlisted slot is learnt from this cluster's redirect.
            Arrays.fill(routersBySlot, router);
        }
        routersByRanges.put(cluster.slots(), router);
        cluster.nodes().forEach(address -> findOrAddNode(address, router));
        cluster.slots().forEach(range -> Arrays.fill(routersBySlot, range.first(), range.last() + 1, router));
    }

    private Node findOrAddNode(InetSocketAddress address, ClusterRouter router) {
        return nodesByAddress.computeIfAbsent(address, _ -> router.addNode(address, nowNanos));
    }

    /** Sets, before the first request, what runs whenever a connection has closed or could not be opened. */
    public void setDisconnectListener(Runnable listener) {
        disconnectListener = listener;
    }

    /** Makes each new RESP connection check its node's cluster. Must be called before the first request. */
    public void setKnownClusters(KnownClusters knownClusters) {
        this.knownClusters = knownClusters;
    }

    boolean checksIdentity() {
        return knownClusters != null;
    }

    boolean admitNode(Node node, ClusterIdentity identity) {
        return node.getRouter().equals(routersByRanges.get(identity.slots()))
                && Objects.requireNonNull(knownClusters).admitCluster(identity);
    }

    /** Adopts the current addresses of the known {@code clusters}. A node that still answers stays: the list may be old. */
    public void updateNodes(List<ClusterLayout> clusters) {
        Map<ClusterRouter, List<InetSocketAddress>> addressesByRouter = clusters.stream()
                .filter(cluster -> routersByRanges.containsKey(cluster.slots()))
                .collect(Collectors.toMap(
                        cluster -> routersByRanges.get(cluster.slots()),
                        cluster -> cluster.nodes().stream()
                                .map(this::resolveFromNodes)
                                .toList()));
        for (Node node : List.copyOf(nodesByAddress.values())) {
            List<InetSocketAddress> addresses = addressesByRouter.get(node.getRouter());
            if (addresses != null && !addresses.contains(node.getAddress()) && !node.isResponsive()) {
                nodesByAddress.remove(node.getAddress());
                node.getRouter().removeNode(node);
            }
        }
        addressesByRouter.forEach((router, addresses) -> addresses.forEach(address -> findOrAddNode(address, router)));
        redirectAddresses.clear();
    }

    /** Starts {@code request}, whose arrays must not change until {@code callback} has been called. */
    public void submitRequest(Request request, Callback callback) {
        // One cluster owns every slot, so its requests need no checksum.
        submitRequest(request, singleCluster ? 0 : HashSlots.computeSlot(request.namespace()), callback);
    }

    /** Starts {@code request} on the cluster that owns {@code routingSlot}. */
    public void submitRequest(Request request, int routingSlot, Callback callback) {
        ClusterRouter router = routersBySlot[routingSlot];
        ClusterQuota quota = router.getQuota();
        if (closed) {
            callback.onFailed(ErrorCode.INVALID_ARGUMENT, "the client is closed");
        } else if (quota.pendingCount >= options.maxPendingRequests()) {
            callback.onFailed(ErrorCode.OVERLOADED, queueFullMessage);
        } else {
            Call call = new Call(
                    request, routingSlot, quota, callback, getNowNanos() + timeoutNanos, protocol.usesProbes());
            pendingCalls.addCall(call);
            quota.retryBudget.recordRequest();
            routeCall(call);
            router.recordRequest(call, nowNanos);
            pacer.recordRequest(pendingCalls.getCount(), nowNanos);
        }
    }

    /** Returns whether the rate is so high that {@code requestCount} further requests should wait for a larger batch. */
    public boolean expectsMoreRequests(int requestCount) {
        return pacer.expectsMoreRequests(pendingCalls.getCount() + requestCount, System.nanoTime());
    }

    /** Fails the pending requests and closes all connections. */
    public void close() {
        closed = true;
        pendingCalls.expireCalls(System.nanoTime() + timeoutNanos, "the client was closed");
        nodesByAddress.values().forEach(Node::closeConnections);
    }

    private void routeCall(Call call) {
        ClusterRouter router =
                call.request.hasSlot() ? routersBySlot[call.routingSlot] : findListedOwner(call.routingSlot);
        if (!router.active) {
            activeRouters.add(router);
            router.active = true;
        }
        router.enqueueCall(call);
    }

    /** Any cluster answers a listing, so it must not follow what redirects to an outdated address have suggested. */
    private ClusterRouter findListedOwner(int firstSlot) {
        return routersByRanges.entrySet().stream()
                .filter(entry -> entry.getKey().getFirst().first() == firstSlot)
                .map(Map.Entry::getValue)
                .findAny()
                .orElse(routersBySlot[firstSlot]);
    }

    /** Returns the time of the first event of this event-loop iteration, and schedules the iteration's flush. */
    long getNowNanos() {
        scheduleFlush();
        return nowNanos;
    }

    void scheduleFlush() {
        if (!flushScheduled && !closed) {
            nowNanos = System.nanoTime();
            loop.execute(this::flushCalls);
            flushScheduled = true;
        }
    }

    /** The loop reads replies before a timer task, but not before a plain one. */
    void scheduleFlushAfterReading() {
        if (!continuationScheduled) {
            var _ = loop.schedule(this::continueFlush, 0, TimeUnit.NANOSECONDS);
            continuationScheduled = true;
        }
    }

    private void continueFlush() {
        continuationScheduled = false;
        scheduleFlush();
    }

    private void flushCalls() {
        flushScheduled = false;
        nowNanos = System.nanoTime();
        // A deferred flush follows the next submission, reply or timer.
        if (!pacer.defersFlush(pendingCalls.getCount(), nowNanos)) {
            pacer.recordFlush(nowNanos);
            runSendingTask(ClientCore::flushRouters);
        }
        if (!timerScheduled && pendingCalls.getCount() > 0) {
            var _ = loop.schedule(this::runTimers, TIMER_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
            timerScheduled = true;
        }
    }

    private void flushRouters() {
        // A callback may activate another router.
        for (int index = 0; index < activeRouters.size(); index++) {
            activeRouters.get(index).flushCalls(nowNanos);
        }
    }

    private void runTimers() {
        timerScheduled = false;
        if (!closed) {
            scheduleFlush();
            runSendingTask(ClientCore::runDueTimers);
        }
    }

    private void runDueTimers() {
        long now = nowNanos;
        for (int index = 0; index < activeRouters.size(); index++) {
            activeRouters.get(index).runTimers(now);
        }
        activeRouters.removeIf(router -> {
            router.active = !router.isIdle();
            return !router.active;
        });
        retries.sendDueCalls(now);
        pendingCalls.expireCalls(now, timeoutMessage);
    }

    /**
     * Runs {@code task}, which may send commands. If it throws, as when the heap is exhausted, a buffer may hold a part of
     * a command, or commands that their connection has not counted. Nothing is sent until those are discarded. That needs
     * memory itself, so it is left to the next task, and repeated until it succeeds.
     */
    private void runSendingTask(Consumer<ClientCore> task) {
        try {
            if (sendFailure != null) {
                activeRouters.forEach(ClusterRouter::abortOutput);
                // The limit excludes the calls that the callbacks submit.
                pendingCalls.expireCalls(nowNanos + timeoutNanos - 1, "the client could not send: " + sendFailure);
                sendFailure = null;
            }
            task.accept(this);
        } catch (RuntimeException | Error e) {
            sendFailure = e;
        }
    }

    boolean sendsFullBatches() {
        return pacer.isActive();
    }

    Connector getConnector() {
        return connector;
    }

    Zones getZones() {
        return knownClusters == null ? Zones.NONE : knownClusters.getZones();
    }

    long getSubmissionNanos(Call call) {
        return call.deadlineNanos - timeoutNanos;
    }

    boolean finishCall(Call call) {
        return pendingCalls.finishCall(call);
    }

    /** Returns null until the name in {@code target} is resolved, which happens on another thread. */
    @Nullable
    InetSocketAddress resolveRedirect(String target) {
        InetSocketAddress address =
                redirectAddresses.computeIfAbsent(target, this::startLookup).getNow(null);
        if (address != null && address.isUnresolved()) {
            redirectAddresses.remove(target);
            return null;
        }
        return address;
    }

    private CompletableFuture<InetSocketAddress> startLookup(String target) {
        InetSocketAddress address = resolveFromNodes(Addresses.parseWithoutLookup(target));
        return address.isUnresolved()
                ? CompletableFuture.supplyAsync(
                        () -> Addresses.parseAddress(target),
                        Thread.ofPlatform().daemon().name("relaymem-lookup")::start)
                : CompletableFuture.completedFuture(address);
    }

    /** Replaces an unresolved {@code address} by that of a known node of the same name, if there is one. */
    private InetSocketAddress resolveFromNodes(InetSocketAddress address) {
        if (!address.isUnresolved()) {
            return address;
        }
        String name = Addresses.formatAddress(address);
        return nodesByAddress.values().stream()
                .filter(node -> Addresses.formatAddress(node.getAddress()).equals(name))
                .max(Comparator.comparing(Node::isResponsive))
                .map(Node::getAddress)
                .orElse(address);
    }

    void onDisconnected() {
        disconnectListener.run();
    }

    void onRedirected(Call call, Node source, @Nullable InetSocketAddress address) {
        if (address != null) {
            Node target = findOrAddNode(address, source.getRouter());
            routersBySlot[call.routingSlot] = target.getRouter();
            target.getRouter().getLeaders().onRedirected(call, source, target, getNowNanos());
        }
        retryLatestAttempt(call, source);
    }

    void onAttemptLost(Call call, Node node, Refusal refusal) {
        call.mayCommit = true;
        call.lastRefusal = refusal;
        retryLatestAttempt(call, node);
    }

    private void retryLatestAttempt(Call call, Node node) {
        if (!call.isSuperseded(node)) {
            retries.retryCall(call, getNowNanos());
        }
    }

    /** Repeats a recall whose result was not confirmed. */
    void repeatRecall(Call call) {
        routeCall(call);
        scheduleFlush();
    }

    /** The retries of a slow scan are bounded by its namespace's limit, and must not use up the shared budget. */
    void onRefused(Call call, Node node, Refusal refusal, boolean isSlowScan) {
        ErrorCode code = refusal.code();
        call.mayCommit |= code == ErrorCode.OUTCOME_UNKNOWN;
        call.lastRefusal = refusal;
        if (!code.isRetryable()) {
            failCall(call, refusal);
        } else if (!call.isSuperseded(node)) {
            retryWithinBudget(call, refusal, isSlowScan);
        }
    }

    void failCall(Call call, Refusal refusal) {
        pendingCalls.failCall(call, refusal.code(), refusal.message());
    }

    private void retryWithinBudget(Call call, Refusal refusal, boolean isSlowScan) {
        if (!isSlowScan && !call.quota.retryBudget.tryAcquireToken()) {
            pendingCalls.failCall(
                    call, refusal.code(), "the retry budget is exhausted; last error: " + refusal.message());
        } else if (refusal.code() == ErrorCode.OVERLOADED) {
            retries.delayCall(call, getNowNanos());
        } else {
            retries.retryCall(call, getNowNanos());
        }
    }

    ClientOptions getOptions() {
        return options;
    }

    Protocol getProtocol() {
        return protocol;
    }
}
