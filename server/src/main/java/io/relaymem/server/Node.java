package io.relaymem.server;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.Channel;
import io.relaymem.api.Futures;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.config.ConfigFileWatcher;
import io.relaymem.server.connection.LoopLoadMonitor;
import io.relaymem.server.connection.RecallWorkers;
import io.relaymem.server.connection.RequestProcessor;
import io.relaymem.server.fleet.FleetRouter;
import io.relaymem.server.health.HealthMonitor;
import io.relaymem.server.health.PauseAnnouncer;
import io.relaymem.server.http.HttpConnection;
import io.relaymem.server.http.OperatorEndpoints;
import io.relaymem.server.loop.DescriptorTable;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.loop.Sockets;
import io.relaymem.server.loop.TimeSlice;
import io.relaymem.server.request.ClientBudget;
import io.relaymem.server.request.RequestCounters;
import io.relaymem.server.resp.RespConnection;
import io.relaymem.server.security.ClientSecurity;
import io.relaymem.server.status.EventCounters;
import io.relaymem.server.status.NodeMetrics;
import io.relaymem.server.warmup.FailoverWarmupTrigger;
import io.relaymem.server.warmup.NodeWarmup;
import io.relaymem.server.warmup.RequestWarmup;
import io.relaymem.server.zone.LeaderDrain;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running node: its event loops, its three listeners and its replica. */
public final class Node implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

    /** The time slice while the replica has more to do, which gives applying priority over recalls. */
    private static final long REDUCED_TIME_SLICE_NANOS = 50_000;

    /** Leaves two client loops for TLS handshakes, which then serve 10,000 new clients in 5 s. */
    private static final int MIN_LOOP_COUNT_TO_SPARE_ONE = 3;

    private static final long MAX_LISTEN_DELAY_MS = 10_000;
    private static final Duration WRITE_RATE_INTERVAL = Duration.ofMillis(100);
    private static final Duration OPTIMIZATION_TIMEOUT = Duration.ofSeconds(6);

    private final NodeConfig config;
    private final Consumer<Throwable> onFatalError;
    private final List<IoLoop> loops;
    private final ClientSecurity security;

    private final ReplicaHost host;
    private final RecallWorkers recallWorkers;
    private final List<RequestProcessor> processors;
    private final OperatorEndpoints operatorEndpoints;
    private final HealthMonitor health;
    private final BusyDetector busyDetector;
    private final GracefulStop gracefulStop;
    private final RequestWarmup requestWarmup;

    private volatile @Nullable FleetRouter fleet;
    private volatile @Nullable FailoverWarmupTrigger failoverWarmup;
    private long reportedSubmittedIndex;
    private long reportedPendingBytes;

    /** Creates a node. After a call to {@code onFatalError}, from any thread, the node must not continue. */
    public Node(NodeConfig config, Consumer<Throwable> onFatalError) {
        this.config = config;
        this.onFatalError = onFatalError;
        security = new ClientSecurity(config);
        loops = IntStream.range(0, config.settings().countLoops())
                .mapToObj(index -> new IoLoop(index == 0 ? "replica" : "io-" + index, onFatalError))
                .toList();
        EventCounters events = new EventCounters(ReplicaListener.Event.values());
        ClientBudget budget = new ClientBudget(config.settings());
        DescriptorTable.reserveDescriptors(budget.getMaxConnections());
        host = new ReplicaHost(config, loops.getFirst(), events, security.getTokens(), onFatalError);
        recallWorkers = new RecallWorkers(onFatalError);
        processors = loops.stream()
                .map(loop -> new RequestProcessor(loop, host, budget, recallWorkers))
                .toList();
        LoopLoadMonitor.balanceLoops(processors, config.settings().hasDedicatedReplicaLoop());
        List<RequestCounters> counters =
                processors.stream().map(RequestProcessor::getCounters).toList();
        counters.forEach(loopCounters -> host.getUsageService().addSampler(loopCounters.getNamespaceSampler()));
        health = new HealthMonitor(host, processors);
        busyDetector = new BusyDetector(
                () -> counters.stream()
                        .mapToLong(RequestCounters::sumSuccessCounts)
                        .sum(),
                () -> counters.stream()
                        .mapToLong(RequestCounters::getProbedRecallCount)
                        .sum(),
                MonotonicClock.getNanos());
        gracefulStop = new GracefulStop(host, processors, budget);
        operatorEndpoints = new OperatorEndpoints(
                host, host, new NodeMetrics(counters, budget, events, health), security.getTokens());
        requestWarmup = new RequestWarmup(host, operatorEndpoints, onFatalError);
    }

    /** Starts the node without a warm-up. */
    public void start() {
        start(() -> {}, () -> {});
    }

    /** Starts the node, whose code is compiled before it accepts clients. {@code jvmWarmup} runs a {@link NodeWarmup}. */
    void startWithWarmup(CompletableFuture<?> jvmWarmup) {
        start(
                () -> {
                    jvmWarmup.join();
                    warmUpRequests();
                    // Promotes the objects of the start, which would make the first young collection under load the
                    // longest.
                    System.gc();
                },
                this::optimizeRequestsIfBusy);
        monitorHealth();
        // A smaller node has no CPU to spare for it.
        if (config.settings().hasDedicatedReplicaLoop()) {
            failoverWarmup = FailoverWarmupTrigger.createTrigger(host, MonotonicClock.getNanos());
        }
    }

    /**
     * Returns when the node's data is loaded. Clients are accepted once it is and the node has caught up, or after a short
     * delay, so that a node with much data can report its progress. {@code warmup} runs during that delay.
     */
    private void start(Runnable warmup, Runnable afterCatchUp) {
        connectPeers();
        long listenDeadlineNanos = MonotonicClock.getNanos() + TimeUnit.MILLISECONDS.toNanos(MAX_LISTEN_DELAY_MS);
        CompletableFuture<Long> loading = CompletableFuture.supplyAsync(
                () -> {
                    loadData();
                    return MonotonicClock.getNanos();
                },
                Thread.ofPlatform().name("load").daemon()::start);

        CompletableFuture<?> listenDelay =
                loading.copy().completeOnTimeout(null, MAX_LISTEN_DELAY_MS, TimeUnit.MILLISECONDS);
        warmup.run();
        Futures.waitForResult(listenDelay);
        if (loading.isDone()) {
            CatchUpWait.waitUntilCaughtUp(host, /* loadedNanos= */ Futures.waitForResult(loading), listenDeadlineNanos);
            afterCatchUp.run();
        }
        listenForClients();
        Futures.waitForResult(loading);
    }

    /** Makes status compare the settings in force with {@code configFile}, reloads changed credentials, and applies the zones. */
    void watchFiles(Path configFile) {
        host.getZoneStore().loadFiles(configFile);
        LeaderDrain leaderDrain = new LeaderDrain(host, host);
        ConfigFileWatcher.startWatching(configFile, host::setFileMaxMemoryBytes, () -> {
            security.reloadCertificates();
            host.reloadCredentials();
            leaderDrain.transferIfDrained();
        });
    }

    PauseAnnouncer createPauseAnnouncer() {
        return PauseAnnouncer.createFor(host);
    }

    /** Makes this node resign as leader while it is impaired. */
    public void monitorHealth() {
        health.start(onFatalError);
    }

    /** Starts the event loops and the peer connections. */
    public void connectPeers() {
        loops.getFirst().start(this::runReplicaIteration);
        if (config.settings().hasDedicatedReplicaLoop()) {
            loops.getFirst().execute(TimeSlice.COMMIT::applyToCurrentThread);
        }
        processors.stream().skip(1).forEach(processor -> processor.getLoop().start(processor::runClientIteration));

        host.connectPeers();
    }

    /** Runs a {@link RequestWarmup}, and returns its counters. */
    public RequestCounters warmUpRequests() {
        Stopwatch stopwatch = Stopwatch.createStarted();
        RequestCounters counters = requestWarmup.runRequests();
        LOGGER.info("Warmed up the request path in {}", stopwatch);
        return counters;
    }

    /** Runs {@link RequestWarmup#optimizeRequests}. */
    public RequestCounters optimizeRequests(Duration timeout) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        RequestCounters counters = requestWarmup.optimizeRequests(timeout);
        LOGGER.info("Optimized the request path in {}", stopwatch);
        return counters;
    }

    /** Clients of a busy cluster send a node more than it can serve before its code is optimized. */
    private void optimizeRequestsIfBusy() {
        if (!config.settings().hasDedicatedReplicaLoop()
                || !host.isLoaded()
                || host.getView().leader() == ClusterView.NO_NODE) {
            return;
        }
        long startIndex = host.getEngine().getAppliedIndex();
        Uninterruptibles.sleepUninterruptibly(WRITE_RATE_INTERVAL);
        long entriesPerSecond =
                (host.getEngine().getAppliedIndex() - startIndex) * 1_000 / WRITE_RATE_INTERVAL.toMillis();
        if (entriesPerSecond >= FailoverWarmupTrigger.MIN_ENTRIES_PER_SECOND) {
            var _ = optimizeRequests(OPTIMIZATION_TIMEOUT);
        }
    }

    /** Opens the client ports. The node answers status, and refuses data requests until {@link #loadData} has finished. */
    public void listenForClients() {
        fleet = config.fleet() == null
                ? null
                : new FleetRouter(config, host, host.getSlotService()::findTable, onFatalError);
        host.getSlotService().setFleet(fleet);
        NodeAddress address = config.getNode(config.nodeId());
        InetSocketAddress respAddress = Sockets.resolveAddress(address.host(), address.respPort());
        gracefulStop.addClientListener(Sockets.bindListener(
                "RESP",
                respAddress,
                getClientLoops(),
                security.getAcceptBatchSize(),
                channel -> RespConnection.initializeChannel(channel, getProcessor(channel), host, fleet, security)));
        gracefulStop.addClientListener(Sockets.bindListener(
                "HTTP",
                new InetSocketAddress(respAddress.getAddress(), address.httpPort()),
                getClientLoops(),
                security.getAcceptBatchSize(),
                channel -> HttpConnection.initializeChannel(
                        channel, getProcessor(channel), config, operatorEndpoints, fleet, security)));
        host.onClientPortsOpened();
        LOGGER.info(
                "Node {} listens on {}: RESP port {}, HTTP port {}, peer port {}",
                address.id(),
                address.host(),
                address.respPort(),
                address.httpPort(),
                address.peerPort());
    }

    /** Reads the snapshot and the WAL on the calling thread, and then starts the replica. */
    public void loadData() {
        host.loadData(this::reportAppliedIndex);
    }

    /** Transfers leadership, stops accepting clients and answers the admitted requests. It requires loaded data. */
    public void drain() {
        gracefulStop.drainNode();
    }

    @Override
    public void close() {

        health.stop();
        // The replica's loop stops first: it owns the listeners, and its closed connections start the election.
        loops.forEach(IoLoop::stop);
        if (fleet != null) {
            fleet.close();
        }
        security.close();
        host.close(recallWorkers.stop());
        LOGGER.info("Node {} stopped", config.nodeId());
    }

    private long runReplicaIteration() {
        RequestProcessor local = processors.getFirst();
        local.flushSubmissions();
        host.setBusy(busyDetector.isBusy(local.getNowNanos()));
        long waitNanos = host.poll();
        if (host.isLoaded()) {
            reportApplyProgress(host.getEngine());
        }
        // In reverse, so that the other loops get their work before this one starts on its own.
        for (int index = processors.size() - 1; index >= 0; index--) {
            processors.get(index).flushCompletions();
        }
        return local.processRequests(
                waitNanos == 0 ? REDUCED_TIME_SLICE_NANOS : RequestProcessor.RECALL_TIME_SLICE_NANOS, waitNanos);
    }

    private void reportApplyProgress(MemoryEngine engine) {
        if (engine.getSubmittedIndex() != reportedSubmittedIndex || engine.getPendingBytes() != reportedPendingBytes) {
            reportedSubmittedIndex = engine.getSubmittedIndex();
            reportedPendingBytes = engine.getPendingBytes();
            reportAppliedIndex(reportedSubmittedIndex);
            FailoverWarmupTrigger trigger = failoverWarmup;
            if (trigger != null) {
                trigger.recordAppliedIndex(
                        reportedSubmittedIndex, processors.getFirst().getNowNanos());
            }
        }
    }

    /** Any thread may call this. */
    private void reportAppliedIndex(long index) {
        for (RequestProcessor processor : processors) {
            processor.onApplied(index);
        }
    }

    /** Returns the loops that get new connections. */
    private List<IoLoop> getClientLoops() {
        int count = config.settings().countClientLoops();
        // Active connections are packed on the first of them, which a burst of handshakes must not delay.
        boolean sparesFirstLoop = config.security().tls() != null && count >= MIN_LOOP_COUNT_TO_SPARE_ONE;
        return loops.subList(loops.size() - count + (sparesFirstLoop ? 1 : 0), loops.size());
    }

    private RequestProcessor getProcessor(Channel channel) {
        return processors.stream()
                .filter(processor -> processor.getLoop().getEventLoop().equals(channel.eventLoop()))
                .findFirst()
                .orElseThrow();
    }
}
