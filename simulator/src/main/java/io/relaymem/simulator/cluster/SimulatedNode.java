package io.relaymem.simulator.cluster;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.Replica;
import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.log.DamagedEntryException;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.recovery.DivergedException;
import io.relaymem.consensus.recovery.SupersededException;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.engine.MemoryEngine;
import io.relaymem.engine.store.DamagedStateException;
import io.relaymem.server.core.NodeCore;
import io.relaymem.server.peer.TrafficClass;
import io.relaymem.server.probe.NodeReports;
import io.relaymem.simulator.disk.SimulatedCrash;
import io.relaymem.simulator.disk.SimulatedDisk;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.network.Packet;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One machine: its clock, its disk and at most one process. */
public final class SimulatedNode {
    private final SimulatedCluster cluster;
    private final int nodeId;
    private final Generation generation;
    private final NodeClock clock;
    private final NodeDisk disk;
    private final StorageConfig storageConfig;
    private final List<Attempt<?>> pendingAttempts = new ArrayList<>();
    private int id;
    private @Nullable NodeProcess process;
    private CrashKind scheduledCrashKind = CrashKind.PROCESS;
    private long highestSentDiskGeneration;
    private int maxClusterVersion = NodeVersions.NEWEST_VERSION;
    private boolean removed;
    private boolean placeholder;
    private boolean memoryDamaged;
    private boolean paused;
    private boolean digestDiverged;
    private boolean diskStalled;
    private boolean snapshotsStalled;
    private boolean applyingStalled;
    private boolean snapshotsUnloadable;

    SimulatedNode(SimulatedCluster cluster, int id, Generation generation) {
        this.cluster = cluster;
        this.id = id;
        this.nodeId = id;
        this.generation = generation;
        // As with System.nanoTime, the origin is arbitrary and can be negative.
        this.clock = new NodeClock(cluster.getEvents(), cluster.getRandom().nextLong(-1000, 1000) * EventQueue.SECOND);
        this.disk = new NodeDisk(this, cluster.getRandom().nextLong());
        this.storageConfig = SimulatedDisk.createConfig(id, SimulatedDisk.TINY_LIMITS);
        if (generation.equals(Generation.INITIAL)) {
            disk.format(null);
        } else {
            disk.markUnformatted();
        }
    }

    /** Stands for a node id that has never been a member. It never starts. */
    static SimulatedNode createPlaceholder(SimulatedCluster cluster, int id) {
        SimulatedNode node = new SimulatedNode(cluster, id, Generation.INITIAL);
        node.removed = true;
        node.placeholder = true;
        return node;
    }

    public boolean isPlaceholder() {
        return placeholder;
    }

    void markRemoved() {
        removed = true;
    }

    /** Returns the id by which scripts and the network know this machine: its node id, until it is replaced. */
    public int getId() {
        return id;
    }

    void setId(int newId) {
        id = newId;
    }

    /** Returns the node id in this machine's configuration. */
    public int getNodeId() {
        return nodeId;
    }

    public Generation getGeneration() {
        return generation;
    }

    /** Returns whether a later generation of the node id exists, because the machine was replaced or removed. */
    public boolean isReplaced() {
        return removed || id != nodeId;
    }

    public NodeClock getClock() {
        return clock;
    }

    public NodeDisk getDisk() {
        return disk;
    }

    StorageConfig getStorageConfig() {
        return storageConfig;
    }

    /** Returns whether a process exists, paused or not. The state, view and engine exist only then. */
    public boolean isRunning() {
        return process != null;
    }

    /** While {@code diverged}, every process of this machine reports a digest that no other node has. */
    public void setDigestDiverged(boolean diverged) {
        reportAction(diverged ? "digest diverges" : "digest converges");
        digestDiverged = diverged;
    }

    public boolean isDigestDiverged() {
        return digestDiverged;
    }

    /**
     * Restarts the node with a build that supports up to {@code version}. If that build refuses the disk, now or at a later
     * start, the newest one starts instead.
     */
    public void restartWithBuild(int version) {
        crashProcess(CrashKind.PROCESS);
        reportAction("build for cluster version " + version);
        maxClusterVersion = version;
        startProcess();
    }

    public int getMaxClusterVersion() {
        return maxClusterVersion;
    }

    /** While {@code unloadable}, no snapshot that this machine begins to load matches its digest. */
    public void setSnapshotsUnloadable(boolean unloadable) {
        snapshotsUnloadable = unloadable;
    }

    boolean areSnapshotsUnloadable() {
        return snapshotsUnloadable;
    }

    /** Declares that a test changes a command or an entry in this machine's memory, which may stop its process. */
    public void markMemoryDamaged() {
        memoryDamaged = true;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Returns whether the node runs and considers itself the leader of {@code layer}. */
    public boolean isLeader(Layer layer) {
        return isRunning() && getState().isLeader(layer);
    }

    /** Returns the replica, for inspection. Use {@link #callReplica} to change it. */
    public Replica getReplica() {
        return getCore().getReplica();
    }

    public ReplicaState getState() {
        return getReplica().getState();
    }

    /** Returns the view as an endpoint would read it now. */
    public ClusterView getView() {
        return getReplica().getView().resolveAt(clock.getMonotonicNanos());
    }

    NodeReports getProbeReports() {
        return Objects.requireNonNull(process).getProbeReports();
    }

    public MemoryEngine getEngine() {
        return getCore().getEngine();
    }

    /** Returns the lower of the two layers' recorded statuses. */
    public DiskStatus getLowestStatus() {
        return getState().getHardState().getLowestStatus();
    }

    public long getDiskGeneration() {
        return getState().getHardState().diskGenerations().getGeneration(nodeId);
    }

    /** Returns the lowest status once this node has heard of every disk generation that its earlier processes sent. */
    public DiskStatus getEffectiveStatus() {
        return getDiskGeneration() < highestSentDiskGeneration
                ? DiskStatus.min(getLowestStatus(), DiskStatus.UNVERIFIED)
                : getLowestStatus();
    }

    /** Returns the unanswered attempts, oldest first. */
    public List<Attempt<?>> getPendingAttempts() {
        return pendingAttempts;
    }

    /** Runs {@code call} on the replica's thread, in a later event. Without a process, nothing happens. */
    public void callReplica(Consumer<Replica> call) {
        if (process != null) {
            process.enqueueInput(() -> call.accept(getReplica()));
        }
    }

    /** Starts a process unless one exists. An injected disk fault can make the start fail. */
    public void startProcess() {
        if (process != null || placeholder) {
            return;
        }
        NodeProcess started = new NodeProcess(this);
        process = started;
        runProcessCode(() -> {
            started.openCore();
            cluster.notifyObservers(
                    observer -> observer.onStarted(this, getCore().getDiagnosis()));
            disk.onRecovered();
        });
        if (process != null && getState().getHardState().diskVersion() > maxClusterVersion) {
            restartWithBuild(NodeVersions.NEWEST_VERSION);
        }
    }

    /** Ends the process, if any, and applies {@code kind} to the disk. The peers are not told. */
    public void crashProcess(CrashKind kind) {
        reportAction("crash: " + kind);
        disk.applyCrash(kind);
        if (kind == CrashKind.REBOOT) {
            clock.onReboot();
        }
        if (process != null) {
            process.endProcess();
            process = null;
            paused = false;
            clock.setFrozen(false);
            List.copyOf(pendingAttempts).forEach(Attempt::markFinished);
            cluster.notifyObservers(observer -> observer.onStopped(this));
        }
    }

    public void restartProcess(CrashKind kind) {
        crashProcess(kind);
        startProcess();
    }

    /** Crashes inside the disk operation after the next {@code operationCount}, which may be part of a start. */
    public void crashAfterDiskOperations(int operationCount, CrashKind kind) {
        reportAction("crashes after " + operationCount + " disk operations");
        scheduledCrashKind = kind;
        disk.getDevice().crashAfterOperations(operationCount);
    }

    /** Tells each peer that this node can reach that their connection closed. */
    public void closeConnections() {
        reportAction("connections closed");
        for (SimulatedNode peer : cluster.getNodes()) {
            if (peer.id != nodeId && !cluster.getNetwork().isBlocked(id, peer.id)) {
                peer.callReplica(replica -> replica.onPeerDisconnected(nodeId));
            }
        }
    }

    /** Stops all threads while the clock runs, as SIGSTOP does. Messages and requests wait in the sockets. */
    public void pauseProcess() {
        if (process != null && !paused) {
            reportAction("paused");
            paused = true;
        }
    }

    /** Stops all threads and the monotonic clock, as the suspension of a virtual machine does. */
    public void freezeProcess() {
        if (process != null && !paused) {
            reportAction("frozen");
            paused = true;
            clock.setFrozen(true);
        }
    }

    public void resumeProcess() {
        if (process != null && paused) {
            reportAction("resumed");
            paused = false;
            clock.setFrozen(false);
            process.resumeThreads();
        }
    }

    /** While {@code stalled}, no snapshot task finishes, but the WAL works. */
    public void setSnapshotsStalled(boolean stalled) {
        snapshotsStalled = stalled;
        if (process != null) {
            process.resumeThreads();
        }
    }

    /** While {@code stalled}, the apply threads, if there are any, run no step. */
    public void setApplyingStalled(boolean stalled) {
        applyingStalled = stalled;
        if (process != null) {
            process.resumeThreads();
        }
    }

    /** While {@code stalled}, no storage task finishes. */
    public void setDiskStalled(boolean stalled) {
        if (diskStalled != stalled) {
            reportAction(stalled ? "disk stalled" : "disk responds");
            diskStalled = stalled;
            if (process != null) {
                process.resumeThreads();
            }
        }
    }

    public void reportAction(String description) {
        cluster.notifyObservers(observer -> observer.onAction(id, description));
    }

    @Override
    public String toString() {
        return "node " + id;
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    boolean areSnapshotsStalled() {
        return snapshotsStalled;
    }

    boolean isApplyingStalled() {
        return applyingStalled;
    }

    boolean isDiskStalled() {
        return diskStalled;
    }

    void sendMessage(int receiverId, Envelope envelope) {
        highestSentDiskGeneration =
                Math.max(highestSentDiskGeneration, envelope.diskGenerations().getGeneration(nodeId));
        cluster.sendMessage(this, receiverId, envelope);
    }

    void receivePacket(Packet packet) {
        if (process != null) {
            cluster.notifyDelivered(packet);
            process.receiveMessage(packet.envelope());
        }
    }

    void receivePartialPacket(Packet packet) {
        boolean isBulk = TrafficClass.classifyMessage(packet.message()) == TrafficClass.BULK;
        callReplica(replica -> replica.onPartialMessage(packet.envelope().sender(), isBulk));
    }

    /** Runs code that uses the disk, where an injected fault can end the process. */
    void runProcessCode(Runnable code) {
        try {
            code.run();
        } catch (SimulatedCrash crash) {
            crashProcess(scheduledCrashKind);
        } catch (SupersededException error) {
            onSuperseded(error);
        } catch (DivergedException error) {
            onDiverged(error);
        } catch (StorageException error) {
            onStorageFailure(error);
        } catch (DamagedStateException error) {
            onDamagedState(error);
        }
    }

    /** The engine reads its fingerprints from the disk. */
    void onDamagedState(DamagedStateException error) {
        onStorageFailure(new StorageException(error.toString(), error));
    }

    void onSuperseded(SupersededException error) {
        if (!isReplaced()) {
            throw error;
        }
        reportAction(error.toString());
        crashProcess(CrashKind.PROCESS);
    }

    void onDamagedEntry(DamagedEntryException error) {
        if (!memoryDamaged) {
            throw error;
        }
        reportAction(error.toString());
        crashProcess(CrashKind.PROCESS);
    }

    void onDiverged(DivergedException error) {
        reportAction(error.toString());
        crashProcess(CrashKind.PROCESS);
    }

    void onStorageFailure(StorageException error) {
        if (!disk.canFail() && !snapshotsUnloadable) {
            throw new IllegalStateException(
                    "the storage of " + this + " failed without an injected fault: " + error.getMessage(), error);
        }
        reportAction("storage failed: " + error.getMessage());
        crashProcess(CrashKind.PROCESS);
    }

    private NodeCore getCore() {
        if (process == null) {
            throw new IllegalStateException(this + " is not running");
        }
        return process.getCore();
    }
}
