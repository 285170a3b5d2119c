package io.relaymem.server.health;

import io.netty.channel.Channel;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.connection.ClientProbes;
import io.relaymem.server.connection.RequestProcessor;
import io.relaymem.server.loop.WakeupGrid;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds the detectors of each {@link Impairment}, tells the peers the result, and makes an impaired leader resign. Its thread
 * only measures; the decisions run on the replica's loop.
 */
public final class HealthMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long IDLE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Without a request or an entry for this long, a slow leader delays nobody, and the thread saves its wake-ups. */
    private static final long IDLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A node whose evidence ends with its leadership must not look like a better successor at once. */
    private static final long MIN_REPORTED_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final MonitoredReplica replica;
    private final List<RequestProcessor> processors;
    private final AtomicLong resignationCount = new AtomicLong();
    private final AtomicBoolean isCheckPending = new AtomicBoolean();
    private volatile Set<Impairment> impairments = Set.of();
    private volatile boolean isIdle;
    private volatile boolean isStopped;

    // Confined to the replica's loop.
    private final CpuStarvationDetector cpu =
            new CpuStarvationDetector(Runtime.getRuntime().availableProcessors());
    private final PacketLossDetector packets = new PacketLossDetector();
    private final ClientReachability clients;
    private final ResignationPolicy policy;
    private long appliedIndex;
    private long appliedNanos = MonotonicClock.getNanos();
    private long reportedUntilNanos = appliedNanos;

    public HealthMonitor(MonitoredReplica replica, List<RequestProcessor> processors) {
        this.replica = replica;
        this.processors = processors;
        clients = new ClientReachability(getLastRequestNanos());
        policy = new ResignationPolicy(replica.getConfig().nodeId());
    }

    public void start(Consumer<Throwable> onFatalError) {
        Thread.ofPlatform()
                .name("health")
                .daemon()
                .uncaughtExceptionHandler((_, error) -> onFatalError.accept(error))
                .start(this::runChecks);
    }

    public void stop() {
        isStopped = true;
    }

    /** Any thread may call this. */
    public Set<Impairment> getImpairments() {
        return impairments;
    }

    /** Any thread may call this. */
    public long getResignationCount() {
        return resignationCount.get();
    }

    private void runChecks() {
        CpuSampler sampler = new CpuSampler();
        replica.getLoop().execute(sampler::observeCurrentThread);
        // Links the native call here, which takes longer than the replica may pause.
        TcpStatistics.linkFunction();
        while (!isStopped) {
            if (isIdle) {
                LockSupport.parkNanos(WakeupGrid.computeDelayNanos(Instant.now(), IDLE_CHECK_INTERVAL_NANOS));
            } else {
                sampler.sleepAndMeasure(CHECK_INTERVAL_NANOS);
            }
            if (replica.isLoaded() && !isCheckPending.getAndSet(true)) {
                CpuSample sample = sampler.takeSample();
                replica.getLoop().execute(() -> checkHealth(sample));
            }
        }
    }

    private void checkHealth(CpuSample sample) {
        isCheckPending.set(false);
        long nowNanos = MonotonicClock.getNanos();
        long lastRequestNanos = getLastRequestNanos();
        ReplicaProgress progress = replica.getProgress();
        if (progress.appliedIndex() != appliedIndex) {
            appliedIndex = progress.appliedIndex();
            appliedNanos = nowNanos;
        }
        isIdle = Math.min(nowNanos - lastRequestNanos, nowNanos - appliedNanos) > IDLE_DELAY_NANOS;
        cpu.addSample(sample);
        packets.addSamples(readPeerStatistics());
        probeClients(clients.pollAction(lastRequestNanos, nowNanos));

        updateImpairments(progress.peers().size(), nowNanos);
        boolean isReported = cpu.isContended() || nowNanos - reportedUntilNanos < 0;
        replica.setHint(Envelope.IMPAIRED, isReported);
        resignIfImpaired(progress, isReported, nowNanos);
    }

    private void updateImpairments(int peerCount, long nowNanos) {
        Set<Impairment> found = EnumSet.noneOf(Impairment.class);
        if (cpu.isStarved()) {
            found.add(Impairment.CPU_STARVATION);
        }
        if (packets.isLosingPackets(peerCount)) {
            found.add(Impairment.PACKET_LOSS);
        }
        if (clients.isUnreachable(nowNanos)) {
            found.add(Impairment.UNREACHABLE_FROM_CLIENTS);
        }
        if (!found.isEmpty()) {
            if (nowNanos - reportedUntilNanos >= 0) {
                LOGGER.info("This node is impaired: {}", found);
            }
            reportedUntilNanos = nowNanos + MIN_REPORTED_NANOS;
        }
        impairments = Collections.unmodifiableSet(found);
    }

    private void resignIfImpaired(ReplicaProgress progress, boolean isReported, long nowNanos) {
        ClusterView view = replica.getView();
        IntPredicate isImpaired = nodeId -> nodeId == replica.getConfig().nodeId()
                ? isReported
                : progress.peers().stream().anyMatch(peer -> peer.nodeId() == nodeId && peer.impaired());
        policy.observeLeader(view.leader(), isImpaired, nowNanos);
        if (impairments.isEmpty() || !view.acceptsWrites()) {
            return;
        }
        Optional<ReplicaProgress.Peer> successor = findSuccessor(view, progress);
        if (successor.isPresent() && policy.tryResign(nowNanos)) {
            int successorId = successor.get().nodeId();
            LOGGER.warn("Resigning in favour of node {}, because of {}", successorId, impairments);
            resignationCount.incrementAndGet();
            replica.requestTransfer(
                    successorId, outcome -> LOGGER.info("Transfer to node {}: {}", successorId, outcome));
        }
    }

    private Optional<ReplicaProgress.Peer> findSuccessor(ClusterView view, ReplicaProgress progress) {
        // A slow leader is better than one that serves nobody.
        boolean acceptsImpaired = impairments.contains(Impairment.UNREACHABLE_FROM_CLIENTS);
        int excludedMask =
                view.unavailableNodeMask() | replica.getZoneStore().getZones().computeDrainedNodeMask();
        return progress.peers().stream()
                .filter(peer -> (acceptsImpaired || !peer.impaired()) && (excludedMask & (1 << peer.nodeId())) == 0)
                .min(Comparator.comparing(ReplicaProgress.Peer::impaired)
                        .thenComparingLong(ReplicaProgress.Peer::lagEntries));
    }

    private Map<Channel, TcpStatistics> readPeerStatistics() {
        Map<Channel, TcpStatistics> statisticsByChannel = new HashMap<>();
        for (Channel channel : replica.listPeerChannels()) {
            TcpStatistics statistics = TcpStatistics.readStatistics(channel);
            if (statistics != null) {
                statisticsByChannel.put(channel, statistics);
            }
        }
        return statisticsByChannel;
    }

    private void probeClients(ClientReachability.Action action) {
        switch (action) {
            case NONE -> {}
            case START_PROBES ->
                processors.forEach(processor -> processor.getLoop().execute(processor.getClientProbes()::startProbes));
            case FINISH_PROBES -> {
                var _ = processors.stream()
                        .map(processor -> CompletableFuture.supplyAsync(
                                processor.getClientProbes()::finishProbes, processor.getLoop()))
                        .reduce((first, second) -> first.thenCombine(second, ClientProbes.Result::add))
                        .orElseThrow()
                        .thenAcceptAsync(
                                result -> clients.recordProbeResult(result.probedCount(), result.unansweredCount()),
                                replica.getLoop());
            }
        }
    }

    private long getLastRequestNanos() {
        return processors.stream()
                .mapToLong(processor -> processor.getClientProbes().getLastRequestNanos())
                .reduce((first, second) -> first - second > 0 ? first : second)
                .orElseThrow();
    }
}
