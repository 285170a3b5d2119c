package io.relaymem.client.core;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.EventLoop;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Request;
import io.relaymem.client.ClientOptions;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The client without futures or locks: routing, retries, hedging and probes for callers that run on one event loop. Every
 * method except the constructor and {@link #getPendingCount} must be called on that loop.
 *
 * <p>Submissions and replies only change state. One task per event-loop iteration then sends all queued requests, and
 * one timer, which runs only while requests are pending, serves all deadlines.
 */
public final class ClientCore {
    /** The {@code routingSlot} of a request that goes to the owner of its namespace. */
    public static final int SLOT_OF_NAMESPACE = -1;

    private static final long MIN_TIMER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_TIMER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final Connector connector;
    private final Protocol protocol;
    private final ClientOptions options;
    private final LongSupplier clock;
    private final long timeoutNanos;
    private final String timeoutMessage;
    private final String queueFullMessage;
    private final RoutingTable routes = new RoutingTable(this);

    /** The clusters that have had a request since they were last idle. */
    private final List<ClusterRouter> activeRouters = new ArrayList<>();

    private final PendingCalls pendingCalls = new PendingCalls();
    private final FlushPacer pacer;
    private final RetryScheduler retries = new RetryScheduler(this::routeCall);
    private @Nullable LayoutRefresher refresher;
    private int maxPendingCount;

    /** What ended the latest {@link #runSendingTask} early; null once its output has been discarded. */
    private @Nullable Throwable sendFailure;

    private long nowNanos;
    private boolean flushScheduled;
    private boolean continuationScheduled;
    private @Nullable Future<?> timer;
    private long timerDueNanos;
    private boolean closed;

    public ClientCore(
            EventLoop loop,
            ChannelFactory<? extends Channel> channelFactory,
            Protocol protocol,
            List<ClusterLayout> clusters,
            ClientOptions options) {
        this(loop, channelFactory, protocol, clusters, options, System::nanoTime);
    }

    /** {@code clock} returns the nanoseconds by which latencies are measured and deadlines pass. */
    public ClientCore(
            EventLoop loop,
            ChannelFactory<? extends Channel> channelFactory,
            Protocol protocol,
            List<ClusterLayout> clusters,
            ClientOptions options,
            LongSupplier clock) {
        this.loop = loop;
        connector = new Connector(this, loop, channelFactory);
        this.protocol = protocol;
        this.options = options;
        this.clock = clock;
        timeoutNanos = options.timeout().toNanos();
        timeoutMessage = "no result within the timeout of " + options.timeout().toMillis() + " ms";
        queueFullMessage = "the client has reached maxPendingRequests=" + options.maxPendingRequests();
        maxPendingCount = options.maxPendingRequests();
        nowNanos = clock.getAsLong();
        pacer = new FlushPacer(nowNanos);
        routes.applyLayout(clusters, this::routeCall, nowNanos);
    }

    /**
     * Follows the layouts of {@code refresher}, and makes each new RESP connection check its node's cluster. Must be called
     * before the first request, on the thread of the constructor.
     */
    public void followLayout(LayoutRefresher refresher) {
        this.refresher = refresher;
        refresher.addCore(this);
    }

    private void updateLayout() {
        if (refresher != null) {
            routes.applyLayout(refresher.getClusters(), this::routeCall, nowNanos);
        }
    }

    boolean checksIdentity() {
        return refresher != null;
    }

    boolean admitNode(RemoteNode node, ClusterIdentity identity) {
        return Objects.requireNonNull(refresher)
                .getKnownClusters()
                .admitCluster(identity)
                .filter(node.getRouter().getKey()::equals)
                .isPresent();
    }

    /** Limits the unfinished requests of each cluster to this core's share of {@code maxPendingRequests}. */
    public void shareLimits(int coreCount) {
        maxPendingCount = Math.ceilDiv(options.maxPendingRequests(), coreCount);
    }

    int getMaxPendingCount() {
        return maxPendingCount;
    }

    /** Starts {@code request}, whose arrays must not change until {@code callback} has been called. */
    public void submitRequest(Request request, Callback callback) {
        submitRequest(request, SLOT_OF_NAMESPACE, callback);
    }

    /** Starts {@code request} on the cluster that owns {@code routingSlot}. */
    public void submitRequest(Request request, int routingSlot, Callback callback) {
        if (closed) {
            callback.onFailed(ErrorCode.INVALID_ARGUMENT, "the client is closed");
            return;
        }
        Call call = new Call(request, routingSlot, callback, getNowNanos() + timeoutNanos, protocol.usesProbes());
        updateLayout();
        ClusterRouter router = routes.findRouter(call);
        ClusterQuota quota = router.getQuota();
        if (quota.pendingCount >= maxPendingCount) {
            callback.onFailed(ErrorCode.OVERLOADED, queueFullMessage);
        } else {
            call.quota = quota;
            pendingCalls.addCall(call);
            quota.retryBudget.recordRequest();
            enqueueCall(call, router);
            router.recordRequest(call, nowNanos);
            pacer.recordRequest(pendingCalls.getCount(), nowNanos);
        }
    }

    /** Returns the number of unfinished requests. On another thread, it may be outdated. */
    public int getPendingCount() {
        return pendingCalls.getCount();
    }

    /** Returns whether the rate is so high that {@code requestCount} further requests should wait for a larger batch. */
    public boolean expectsMoreRequests(int requestCount) {
        return pacer.expectsMoreRequests(pendingCalls.getCount() + requestCount, readClock());
    }

    /** Fails the pending requests and closes all connections. */
    public void close() {
        closed = true;
        pendingCalls.expireCalls(readClock() + timeoutNanos, "the client was closed");
        routes.getNodes().forEach(RemoteNode::closeConnections);
    }

    private void routeCall(Call call) {
        enqueueCall(call, routes.findRouter(call));
    }

    private void enqueueCall(Call call, ClusterRouter router) {
        if (!router.active) {
            activeRouters.add(router);
            router.active = true;
        }
        router.enqueueCall(call);
    }

    long readClock() {
        return clock.getAsLong();
    }

    /** Returns the time of the first event of this event-loop iteration, and schedules the iteration's flush. */
    long getNowNanos() {
        scheduleFlush();
        return nowNanos;
    }

    void scheduleFlush() {
        if (!flushScheduled && !closed) {
            nowNanos = readClock();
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
        nowNanos = readClock();
        // A deferred flush follows the next submission, reply or timer.
        if (!pacer.defersFlush(pendingCalls.getCount(), nowNanos)) {
            pacer.recordFlush(nowNanos);
            runSendingTask(ClientCore::flushRouters);
        }
        if (pendingCalls.getCount() > 0) {
            scheduleTimer();
        }
    }

    /** At a low rate, a timer each millisecond would wake the thread more often than the requests do. */
    private void scheduleTimer() {
        if (timer != null && timerDueNanos - nowNanos <= MIN_TIMER_DELAY_NANOS) {
            return;
        }
        long ageLimitNanos = retries.hasDelayedCalls() || sendFailure != null ? 0 : MAX_TIMER_DELAY_NANOS;
        for (int index = 0; index < activeRouters.size() && ageLimitNanos > 0; index++) {
            ageLimitNanos = Math.min(ageLimitNanos, activeRouters.get(index).getTimerDelayNanos());
        }
        long oldestAgeNanos = nowNanos - (pendingCalls.getEarliestDeadlineNanos() - timeoutNanos);
        long delayNanos = Math.max(MIN_TIMER_DELAY_NANOS, ageLimitNanos - oldestAgeNanos);
        if (timer == null || timerDueNanos - nowNanos > delayNanos + MIN_TIMER_DELAY_NANOS) {
            if (timer != null) {
                timer.cancel(/* mayInterruptIfRunning= */ false);
                timer = null;
            }
            timer = loop.schedule(this::runTimers, delayNanos, TimeUnit.NANOSECONDS);
            timerDueNanos = nowNanos + delayNanos;
        }
    }

    private void flushRouters() {
        // A callback may activate another router.
        for (int index = 0; index < activeRouters.size(); index++) {
            activeRouters.get(index).flushCalls(nowNanos);
        }
    }

    private void runTimers() {
        timer = null;
        if (!closed) {
            scheduleFlush();
            runSendingTask(ClientCore::runDueTimers);
        }
    }

    private void runDueTimers() {
        updateLayout();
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

    Connector getConnector() {
        return connector;
    }

    Zones getZones() {
        return refresher == null ? Zones.NONE : refresher.getKnownClusters().getZones();
    }

    long getSubmissionNanos(Call call) {
        return call.deadlineNanos - timeoutNanos;
    }

    boolean finishCall(Call call) {
        return pendingCalls.finishCall(call);
    }

    RoutingTable getRoutes() {
        return routes;
    }

    void onDisconnected() {
        if (refresher != null) {
            refresher.requestRefresh();
        }
    }

    /** Returns false if the layout is fixed. */
    boolean tryRefreshLayoutFrom(RemoteNode source) {
        if (refresher != null) {
            var _ = refresher.refreshFrom(source.getAddress());
        }
        return refresher != null;
    }

    /**
     * Asks the node at {@code source}, or any if that is null, for its identity and layout. The result is null without a
     * responsive connection. May be called on any thread.
     */
    CompletableFuture<@Nullable String> fetchTopology(@Nullable InetSocketAddress source) {
        CompletableFuture<@Nullable String> replies = new CompletableFuture<>();
        try {
            loop.execute(() -> runSendingTask(_ -> {
                List<RemoteNode> nodes = routes.getNodes().stream()
                        .filter(node -> node.isResponsive() && (source == null || source.equals(node.getAddress())))
                        .toList();
                if (nodes.isEmpty()) {
                    replies.complete(null);
                } else {
                    nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())).fetchTopology(replies);
                }
            }));
        } catch (RejectedExecutionException _) {
            replies.complete(null);
        }
        return replies;
    }

    void onRedirected(Call call, RemoteNode source, @Nullable InetSocketAddress address) {
        RemoteNode target = address == null ? null : routes.followRedirect(call, source, address, getNowNanos());
        if (target != null) {
            target.getRouter().getLeaders().onRedirected(call, source, target, getNowNanos());
            retryLatestAttempt(call, source);
        } else if (!call.isSuperseded(source)) {
            retries.delayCall(call, getNowNanos());
        }
    }

    void onAttemptLost(Call call, RemoteNode node, AttemptError refusal) {
        call.mayCommit = true;
        call.lastRefusal = refusal;
        retryLatestAttempt(call, node);
    }

    private void retryLatestAttempt(Call call, RemoteNode node) {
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
    void onRefused(Call call, RemoteNode node, AttemptError refusal, boolean isSlowScan) {
        ErrorCode code = refusal.code();
        call.mayCommit |= code == ErrorCode.OUTCOME_UNKNOWN;
        call.lastRefusal = refusal;
        if (!code.isRetryable()) {
            failCall(call, refusal);
        } else if (!call.isSuperseded(node)) {
            retryWithinBudget(call, refusal, isSlowScan);
        }
    }

    void failCall(Call call, AttemptError refusal) {
        pendingCalls.failCall(call, refusal.code(), refusal.message());
    }

    private void retryWithinBudget(Call call, AttemptError refusal, boolean isSlowScan) {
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
