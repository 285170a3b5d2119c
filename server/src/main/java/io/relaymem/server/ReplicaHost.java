package io.relaymem.server;

import io.netty.channel.Channel;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.SettingsChange;
import io.relaymem.consensus.Replica;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.Transport;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.MembershipRequest;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.ReplacementRequest;
import io.relaymem.consensus.request.StorageCommands;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.Membership;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.move.SlotTable;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.config.NodeGenerations;
import io.relaymem.server.config.RestoreSourceFile;
import io.relaymem.server.config.SettingsEntries;
import io.relaymem.server.core.ApplyThreads;
import io.relaymem.server.core.NodeCore;
import io.relaymem.server.health.MonitoredReplica;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.loop.WakeupGrid;
import io.relaymem.server.move.SlotService;
import io.relaymem.server.peer.EntrySender;
import io.relaymem.server.peer.PeerListener;
import io.relaymem.server.peer.PeerTransport;
import io.relaymem.server.probe.NodeReports;
import io.relaymem.server.request.ReplicaGateway;
import io.relaymem.server.security.Revocations;
import io.relaymem.server.security.TokenStatus;
import io.relaymem.server.security.TokenStore;
import io.relaymem.server.status.EventCounters;
import io.relaymem.server.status.NodeReport;
import io.relaymem.server.status.StatusSource;
import io.relaymem.server.usage.UsageService;
import io.relaymem.server.zone.ZoneStore;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link NodeCore} on real threads, sockets and disks. It is the only class that knows both the replica and the
 * client-facing code, which sees it as a {@link ReplicaGateway} and a {@link StatusSource}.
 */
final class ReplicaHost implements MonitoredReplica, PeerListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaHost.class);

    private final IoLoop loop;
    private final PeerTransport transport;

    /** Null on a node without a CPU to spare. */
    private final @Nullable EntrySender entrySender;

    private final Transport replicaTransport;
    private final CoreEnvironment environment;
    private final @Nullable TokenStore tokens;
    private final IdleDetector idleDetector = new IdleDetector();
    private final NodeReports probeReports;
    private final @Nullable UUID restoreSourceId;
    private final ZoneStore zoneStore;
    private final UsageService usageService = new UsageService(this);
    private final SlotService slotService;
    private volatile @Nullable NodeCore core;
    private volatile long fileMaxMemoryBytes;
    private volatile boolean quarantined;
    private volatile Membership membership;
    private volatile boolean isDiskMarked;

    /** Has the addresses of {@link #appliedGenerations}. */
    private volatile NodeConfig config;

    private Generations appliedGenerations = Generations.INITIAL;
    private boolean acceptsClients;

    ReplicaHost(
            NodeConfig config,
            IoLoop loop,
            EventCounters events,
            @Nullable TokenStore tokens,
            Consumer<Throwable> onFatalError) {
        this.tokens = tokens;
        this.fileMaxMemoryBytes = config.settings().maxMemoryBytes();
        this.config = config;
        this.membership = Membership.createInitial(config.countInitialNodes());
        this.loop = loop;
        restoreSourceId =
                new RestoreSourceFile(config.dataDir(), config.clusterId().toString()).readSourceId();
        slotService = new SlotService(this, onFatalError);
        zoneStore = new ZoneStore(config.dataDir());
        transport = new PeerTransport(config, loop, this);
        entrySender = config.settings().hasDedicatedReplicaLoop()
                ? new EntrySender(config, transport, this::needsPeer, onFatalError)
                : null;
        replicaTransport = entrySender == null ? transport : entrySender;
        environment = new CoreEnvironment(config.settings().countApplyThreads(), events, onFatalError);
        probeReports = new NodeReports(
                config.clusterId(),
                config.nodeId(),
                () -> isLoaded() ? getReplica().serveProbe() : null,
                this::getEngine);
    }

    void setFileMaxMemoryBytes(long value) {
        fileMaxMemoryBytes = value;
    }

    @Override
    public Membership getMembership() {
        return membership;
    }

    void reloadCredentials() {
        transport.reloadCredentials();
        if (entrySender != null) {
            entrySender.reloadCredentials();
        }
    }

    void connectPeers() {
        transport.start();
    }

    /** Loads the node's data on the calling thread, and then passes the replica to its loop. See {@link ApplyThreads#progressListener}. */
    void loadData(LongConsumer progressListener) {
        NodeCore opened = environment.openCore(config, loop, replicaTransport, progressListener);
        loop.execute(() -> {
            opened.getReplica().setAcceptsClients(acceptsClients);
            // Publishes the replica's first view before any other thread can ask for it.
            pollReplica(opened.getReplica());
            slotService.attachReplica(opened.getReplica(), opened.getEngine());
            core = opened;
        });
    }

    /** Lets the replica campaign, now or once it is loaded. */
    void onClientPortsOpened() {
        loop.execute(() -> {
            acceptsClients = true;
            if (isLoaded()) {
                getReplica().setAcceptsClients(true);
            }
        });
    }

    void setBusy(boolean isBusy) {
        if (isLoaded()) {
            getReplica().setBusy(isBusy);
        }
    }

    /** Processes this iteration's input and sends the messages. Returns the nanoseconds until the next call is due. */
    long poll() {
        long waitNanos = isLoaded() ? pollReplica(getReplica()) : Long.MAX_VALUE;
        replicaTransport.flush();
        slotService.poll();
        return waitNanos;
    }

    /** Resigns both layers. The result completes once another node leads or none can. */
    CompletableFuture<?> prepareStop() {
        CompletableFuture<?> resigned = new CompletableFuture<>();
        loop.execute(() -> getReplica().prepareStop(() -> resigned.complete(null)));
        return resigned;
    }

    /** Stops the storage threads. All loops must have stopped, and {@code readersStopped} covers the recall workers. */
    void close(boolean readersStopped) {
        if (entrySender != null) {
            entrySender.stop();
        }
        boolean exportStopped = slotService.stop();
        boolean storageStopped = environment.stop();
        NodeCore loaded = core;
        // Freeing the engine's memory under a thread that still runs would crash the JVM.
        if (loaded != null && storageStopped && readersStopped && exportStopped) {
            loaded.close();
            environment.freeLogBuffers();
        }
    }

    @Override
    public void onMessage(Envelope envelope) {
        if (tokens != null && envelope.message() instanceof Message.PeerReport report) {
            DiskStatus status = DiskStatus.min(report.legacyStatus(), report.raftStatus());
            tokens.getRecovery().onPeerReport(envelope.sender(), status, envelope.generations());
        }
        if (isLoaded()) {
            idleDetector.recordMessage(envelope.sender());
            getReplica().receive(envelope);
        }
    }

    @Override
    public void onPartialMessage(int nodeId, boolean isBulk) {
        if (isLoaded()) {
            getReplica().onPartialMessage(nodeId, isBulk);
        }
    }

    @Override
    public void onDisconnected(int nodeId) {
        if (isLoaded()) {
            getReplica().onPeerDisconnected(nodeId);
        }
    }

    /** A node that does not serve may lack the entry that has added {@code nodeId}. */
    @Override
    public boolean needsPeer(int nodeId) {
        return membership.isMember(nodeId) || !getView().servesRecalls();
    }

    @Override
    public Revocations getRevocations() {
        return tokens == null ? Revocations.NONE : tokens.getRevocations();
    }

    @Override
    public void onRevocations(Revocations revocations) {
        if (tokens != null) {
            var _ = tokens.addRevocations(revocations);
        }
    }

    @Override
    public NodeConfig getConfig() {
        return config;
    }

    @Override
    public IoLoop getLoop() {
        return loop;
    }

    @Override
    public boolean isLoaded() {
        return core != null;
    }

    @Override
    public @Nullable UUID getRestoreSourceId() {
        return restoreSourceId;
    }

    @Override
    public ZoneStore getZoneStore() {
        return zoneStore;
    }

    @Override
    public SlotService getSlotService() {
        return slotService;
    }

    @Override
    public UsageService getUsageService() {
        return usageService;
    }

    @Override
    public ClusterView getView() {
        return isLoaded() ? getReplica().getView().resolveAt(MonotonicClock.getNanos()) : LoadingStatus.VIEW;
    }

    @Override
    public NodeReports getProbeReports() {
        return probeReports;
    }

    @Override
    public void collectReport(Executor executor, Consumer<NodeReport> callback) {
        loop.execute(() -> {
            NodeReport report = createReport();
            executor.execute(
                    () -> callback.accept(report.loading() ? report : report.resolveAt(MonotonicClock.getNanos())));
        });
    }

    @Override
    public MemoryEngine getEngine() {
        return Objects.requireNonNull(core).getEngine();
    }

    @Override
    public boolean tryApplyEntries(int slot) {
        return Objects.requireNonNull(core).tryApplyEntries(slot);
    }

    @Override
    public boolean isQuarantined() {
        return quarantined;
    }

    @Override
    public boolean mayLagBehindClusterVersion() {
        return isDiskMarked || !getView().servesRecalls();
    }

    @Override
    public void submitWrite(WriteSubmission write) {
        idleDetector.recordRequest();
        getReplica().submitWrite(write);
    }

    @Override
    public void submitRead(ReadSubmission read) {
        idleDetector.recordRequest();
        getReplica().submitRead(read);
    }

    @Override
    public void requestMigration(MigrationStep step, Consumer<MigrationOutcome> callback) {
        getReplica().requestPreparedMigration(step, callback);
    }

    @Override
    public void checkDigests(Consumer<MigrationOutcome> callback) {
        getReplica().checkDigests(callback);
    }

    @Override
    public void prepareCompaction(Consumer<MigrationOutcome> callback) {
        getReplica().prepareCompaction(callback);
    }

    @Override
    public StorageCommands getStorageCommands() {
        return getReplica().getStorageCommands();
    }

    @Override
    public void declareCurrent() {
        getReplica().declareCurrent();
        // The caller answers with the status, which must show the change.
        poll();
    }

    @Override
    public void changeSettings(SettingsChange change, Consumer<MaintenanceOutcome> callback) {
        getReplica()
                .changeSettings(SettingsEntries.encodeEntry(change, getEngine().getSettings()), outcome -> {
                    boolean isSuperseded = outcome instanceof MaintenanceOutcome.Done
                            && !change.matchesValues(
                                    SettingsEntries.getValues(getEngine().getSettings()));
                    callback.accept(
                            isSuperseded
                                    ? new MaintenanceOutcome.Unavailable(
                                            Refusal.REPLICA_BEHIND,
                                            "another change of the settings committed first; this one is safe to repeat")
                                    : outcome);
                });
    }

    @Override
    public void submitSettingsEntry(byte[] payload, Consumer<MaintenanceOutcome> callback) {
        getReplica().changeSettings(payload, callback);
    }

    @Override
    public void finalizeUpgrade(Consumer<MaintenanceOutcome> callback) {
        getReplica().finalizeUpgrade(callback);
    }

    @Override
    public ReplicaProgress getProgress() {
        return getReplica().getProgress();
    }

    @Override
    public List<Channel> listPeerChannels() {
        return transport.listControlChannels();
    }

    @Override
    public void setHint(int hint, boolean isSet) {
        getReplica().setHint(hint, isSet);
    }

    @Override
    public void requestTransfer(int targetId, Consumer<MaintenanceOutcome> callback) {
        getReplica().requestTransfer(targetId, callback);
    }

    @Override
    public void changeMembership(MembershipRequest request, Consumer<MaintenanceOutcome> callback) {
        // The caller answers with the status, whose addresses follow the generations only in the next poll.
        getReplica()
                .changeMembership(
                        request,
                        outcome -> loop.execute(() -> {
                            poll();
                            callback.accept(outcome);
                        }));
    }

    @Override
    public void replaceMachine(ReplacementRequest request, Consumer<MaintenanceOutcome> callback) {
        getReplica().replaceMachine(request, callback);
    }

    /** Addresses change first, so that no view names a leader whose address is outdated. */
    private long pollReplica(Replica replica) {
        if (!replica.getGenerations().equals(appliedGenerations)) {
            updateAddresses(replica.getGenerations());
        }
        if (tokens != null) {
            tokens.getRecovery().onMembership(membership);
            tokens.getRecovery().onDiskStatus(replica.getState().getHardState().getHighestStatus());
        }
        long waitNanos = replica.poll();
        quarantined = replica.getState().isQuarantined();
        membership = replica.getState().getApplied().getMembership();
        if (!isDiskMarked && replica.getState().getHardState().diskVersion() == NodeVersions.NEWEST_VERSION) {
            isDiskMarked = true;
        }
        return idleDetector.canPostponeTimers(config.nodeId(), replica.getView(), waitNanos, MonotonicClock.getNanos())
                ? WakeupGrid.computeDelayNanos(Instant.now(), IdleDetector.WAKEUP_INTERVAL_NANOS)
                : waitNanos;
    }

    private void updateAddresses(Generations generations) {
        List<NodeAddress> previousNodes = config.nodes();
        NodeConfig updated = NodeGenerations.applyGenerations(config, generations);
        config = updated;
        appliedGenerations = generations;
        for (NodeAddress node : updated.nodes()) {
            if (!previousNodes.contains(node)) {
                LOGGER.info("Node {} is on a new machine: {}", node.id(), node);
                transport.replacePeer(node);
                if (entrySender != null) {
                    entrySender.replacePeer(node);
                }
            }
        }
    }

    private Replica getReplica() {
        return Objects.requireNonNull(core).getReplica();
    }

    private NodeReport createReport() {
        TokenStatus tokenStatus = tokens == null ? TokenStatus.NONE : tokens.getStatus();
        NodeCore loaded = core;
        if (loaded == null) {
            return new NodeReport(
                    config,
                    LoadingStatus.VIEW,
                    LoadingStatus.createProgress(membership),
                    LoadingStatus.createStatistics(config.settings()),
                    LoadingStatus.createSettings(config.settings()),
                    SlotTable.UNINITIALIZED,
                    slotService.getRestoreState(),
                    fileMaxMemoryBytes,
                    tokenStatus,
                    transport.getCredentialStatus(),
                    true,
                    environment.getLoadProgress());
        }
        return new NodeReport(
                config,
                getView(),
                loaded.getReplica().getProgress(),
                loaded.getEngine().getStatistics(),
                loaded.getEngine().getSettings(),
                loaded.getEngine().getSlotTable(),
                slotService.getRestoreState(),
                fileMaxMemoryBytes,
                tokenStatus,
                transport.getCredentialStatus(),
                false,
                loaded.getDiagnosis().detail());
    }
}
