package io.relaymem.simulator.cluster;

import io.relaymem.consensus.log.DamagedEntryException;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.recovery.DivergedException;
import io.relaymem.consensus.recovery.SupersededException;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.store.DamagedStateException;
import io.relaymem.server.core.ApplyThreads;
import io.relaymem.server.core.NodeCore;
import io.relaymem.server.core.NodeCoreConfig;
import io.relaymem.server.core.NodePorts;
import io.relaymem.server.core.StateMachineHook;
import io.relaymem.server.probe.NodeReports;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.storage.StorageException;
import io.relaymem.storage.StorageExecutors;
import io.relaymem.storage.snapshot.SnapshotContent;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One process of a node, from its start to its crash: the production {@link NodeCore} on simulated threads. */
final class NodeProcess implements StateMachineHook {
    /** The duration of one poll, so that time passes while a replica works through a backlog. */
    private static final long POLL_NANOS = 20 * EventQueue.MICROSECOND;

    private static final long NO_WAKE_UP = Long.MAX_VALUE;

    private final SimulatedNode node;
    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final Deque<Runnable> inputs = new ArrayDeque<>();
    private final List<SimulatedExecutor> storageThreads;
    private final NodeReports probeReports;
    private final @Nullable SimulatedApplyThreads applyThreads;

    /** With apply threads, a second engine that applies each entry at its submission. */
    private final @Nullable MemoryEngine sequentialEngine;

    private @Nullable NodeCore core;
    private long wakeUpNanos = NO_WAKE_UP;
    private boolean ended;

    NodeProcess(SimulatedNode node) {
        this.node = node;
        this.cluster = node.getCluster();
        this.events = cluster.getEvents();
        ClusterSettings settings = cluster.getSettings();
        this.probeReports = new NodeReports(
                new UUID(0, 0),
                node.getNodeId(),
                () -> getCore().getReplica().serveProbe(),
                () -> getCore().getEngine());
        SeededRandom applyRandom = cluster.getApplyRandom();
        this.applyThreads = applyRandom == null
                ? null
                : new SimulatedApplyThreads(node, applyRandom, () -> canRun() && !node.isApplyingStalled());
        this.sequentialEngine = applyRandom == null ? null : new MemoryEngine(settings.engine());
        BooleanSupplier canUseDisk = () -> canRun() && !node.isDiskStalled();
        this.storageThreads = List.of(
                new SimulatedExecutor(node, settings.walLatencyNanos(), canUseDisk),
                new SimulatedExecutor(node, settings.backgroundLatencyNanos(), canUseDisk),
                new SimulatedExecutor(
                        node,
                        settings.backgroundLatencyNanos(),
                        () -> canUseDisk.getAsBoolean() && !node.areSnapshotsStalled()));
    }

    @Override
    public StateMachine decorate(StateMachine engine) {
        return new ObservedStateMachine(node, engine, sequentialEngine);
    }

    @Override
    public SnapshotContent.Restore decorate(SnapshotContent.Restore restore) {
        if (node.areSnapshotsUnloadable()) {
            return new MismatchedRestore(restore);
        }
        return sequentialEngine == null
                ? restore
                : new MirroredRestore(restore, sequentialEngine.beginStagedRestore(1));
    }

    @Override
    public void onSnapshotLoaded(SnapshotMetadata snapshot, long digest) {
        cluster.notifyObservers(observer -> observer.onSnapshotLoaded(node, snapshot, digest));
    }

    /** Recovers the disk and schedules the first poll. */
    void openCore() {
        ClusterSettings settings = cluster.getSettings();
        NodeCoreConfig config = new NodeCoreConfig(
                settings.createReplicaConfig(node.getNodeId(), node.getMaxClusterVersion()),
                cluster.getConfiguredGenerations(node),
                node.getStorageConfig(),
                settings.engine().withHashSeed(cluster.getRandom().nextLong()));
        NodePorts ports = new NodePorts(
                node.getClock(),
                new SplittableRandom(cluster.getRandom().nextLong()),
                node::sendMessage,
                node.getDisk().getDevice(),
                ByteBuffer::allocate,
                new StorageExecutors(
                        this::enqueueInput, storageThreads.get(0), storageThreads.get(1), storageThreads.get(2)),
                applyThreads == null ? ApplyThreads.NONE : applyThreads.toPort(),
                (event, detail) -> cluster.notifyObservers(observer -> observer.onReplicaEvent(node, event, detail)),
                this::onFatalError,
                this);
        core = NodeCore.open(config, ports);
        scheduleWakeUp(0);
    }

    NodeReports getProbeReports() {
        return probeReports;
    }

    NodeCore getCore() {
        return Objects.requireNonNull(core);
    }

    /** Runs {@code input} on the replica's thread, in a later event. */
    void enqueueInput(Runnable input) {
        inputs.add(input);
        scheduleWakeUp(cluster.getRandom().drawDuration(cluster.getSettings().inputDelayNanos()));
    }

    void receiveMessage(Envelope envelope) {
        Runnable input = () -> getCore().getReplica().receive(envelope);
        if (cluster.getSettings().inputDelayNanos() == 0) {
            inputs.add(input);
            runReplicaThread();
        } else {
            enqueueInput(input);
        }
    }

    /** Continues after a pause or a disk stall. */
    void resumeThreads() {
        scheduleWakeUp(0);
        storageThreads.forEach(SimulatedExecutor::scheduleNextTask);
        if (applyThreads != null) {
            applyThreads.resumeThreads();
        }
    }

    void endProcess() {
        ended = true;
        if (sequentialEngine != null) {
            sequentialEngine.close();
        }
        if (core != null) {
            core.close();
        }
    }

    private boolean canRun() {
        return !ended && !node.isPaused();
    }

    /** The process needs a moment to exit, in which its other threads still run. */
    private void onFatalError(StorageException error) {
        events.scheduleEvent(cluster.getRandom().drawDuration(EventQueue.MILLISECOND), () -> {
            if (!ended) {
                node.onStorageFailure(error);
            }
        });
    }

    private void scheduleWakeUp(long delayNanos) {
        if (events.getNowNanos() + delayNanos < wakeUpNanos) {
            wakeUpNanos = events.getNowNanos() + delayNanos;
            events.scheduleEvent(delayNanos, this::onWakeUp);
        }
    }

    private void onWakeUp() {
        if (events.getNowNanos() == wakeUpNanos) {
            wakeUpNanos = NO_WAKE_UP;
            runReplicaThread();
        }
    }

    private void runReplicaThread() {
        if (!canRun()) {
            return;
        }
        long delayNanos;
        try {
            while (!inputs.isEmpty()) {
                inputs.removeFirst().run();
            }
            delayNanos = getCore().getReplica().poll();
        } catch (DamagedEntryException error) {
            node.onDamagedEntry(error);
            return;
        } catch (DamagedStateException error) {
            node.onDamagedState(error);
            return;
        } catch (SupersededException error) {
            node.onSuperseded(error);
            return;
        } catch (DivergedException error) {
            node.onDiverged(error);
            return;
        }
        scheduleWakeUp(node.getClock()
                .toSimulatedNanos(
                        Math.max(delayNanos, POLL_NANOS + cluster.getSettings().inputDelayNanos())));
        cluster.notifyPolled(node);
    }
}
