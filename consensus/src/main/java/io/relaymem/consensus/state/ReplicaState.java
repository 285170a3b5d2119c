package io.relaymem.consensus.state;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.log.Entry;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.EntryFormat;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.MembershipChange;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.port.WriteAheadLog;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.Membership;
import io.relaymem.consensus.view.NodeVersions;
import org.jspecify.annotations.Nullable;

/** The state that all parts of a replica share. Every durable change goes through here, into the one WAL, in order. */
public final class ReplicaState {
    private final ReplicaContext context;
    private final WriteAheadLog wal;
    private final SyncQueue syncQueue;
    private final PeerOrigins origins;
    private final SnapshotReads snapshotReads;
    private final ReportPublisher reports;
    private final LayerState legacy;
    private final LayerState raft;
    private final AppliedState applied;
    private HardState hardState;
    private LogPressure logPressure = LogPressure.NONE;
    private @Nullable Fence fence;
    private Membership membership;
    private Membership durableMembership;
    private Position durableEnd;
    private DiskStatus durableLegacyStatus;
    private NodeVersions versions;

    /** Until this time, an unverified node acts and reports as stale. */
    private long actStaleUntilNanos;

    private long storeFailureEndNanos;
    private boolean legacyQuorumObserved;
    private boolean stopping;
    private boolean busy;
    private boolean acceptsClients = true;

    /** Starts from recovered state, all of which is durable. */
    public ReplicaState(
            ReplicaContext context,
            HardState hardState,
            LayerState legacy,
            LayerState raft,
            @Nullable SnapshotMetadata snapshot) {
        this.context = context;
        this.wal = context.ports().wal();
        this.syncQueue = new SyncQueue(context);
        this.snapshotReads = new SnapshotReads(context);
        this.reports = new ReportPublisher(this);
        this.storeFailureEndNanos = context.getNowNanos();
        this.hardState = hardState;
        this.legacy = legacy;
        this.raft = raft;
        this.applied = new AppliedState(context.config().getInitialMembership());
        this.membership = applied.getMembership();
        this.origins = new PeerOrigins(context, applied, legacy.getLog(), hardState);
        restartUnverifiedDelay();
        refreshFence();
        if (snapshot != null) {
            adoptSnapshot(snapshot);
        }
        refreshMembership();
        this.durableMembership = membership;
        this.durableEnd = getEnd();
        this.versions = new NodeVersions(
                context.config().maxClusterVersion(), hardState.diskVersion(), hardState.diskVersion());
        this.durableLegacyStatus = hardState.legacyStatus();
        reports.coverRecoveredState();
    }

    public ReplicaContext getContext() {
        return context;
    }

    public PeerOrigins getOrigins() {
        return origins;
    }

    public ReportPublisher getReports() {
        return reports;
    }

    public SyncQueue getSyncQueue() {
        return syncQueue;
    }

    public SnapshotReads getSnapshotReads() {
        return snapshotReads;
    }

    /** Returns whether this node should not lead: an fsync or a snapshot read hangs, or a snapshot was not stored. */
    public boolean hasDiskFault() {
        return syncQueue.isStalled() || snapshotReads.isStalled() || context.getNowNanos() - storeFailureEndNanos < 0;
    }

    /** Keeps this node from leading for long enough that another can be elected. */
    public void onSnapshotNotStored() {
        storeFailureEndNanos = context.getNowNanos() + 2 * context.getTimeouts().getContactNanos();
    }

    /** Keeps this process from campaigning again. */
    public void markStopping() {
        stopping = true;
    }

    public boolean isStopping() {
        return stopping;
    }

    public boolean isBusy() {
        return busy;
    }

    public void setBusy(boolean value) {
        busy = value;
    }

    public void setAcceptsClients(boolean acceptsClients) {
        this.acceptsClients = acceptsClients;
    }

    /** Returns whether a majority contradicts this node's state, which must then reach no peer and no client. */
    public boolean isQuarantined() {
        return hardState.digestVerdict().different();
    }

    /** Returns false if a log that ends at {@code peerEnd} would need the snapshot of this quarantined node. */
    public boolean canSupplyLog(Position peerEnd) {
        return !isQuarantined() || peerEnd.isAtLeast(getLog(peerEnd.layer()).getBase());
    }

    /** Returns whether the memory or the WAL holds the entries after the index of {@code position}. */
    public boolean canSupplyEntriesAfter(Position position) {
        Layer layer = position.layer();
        return position.index()
                >= Math.min(
                        getLog(layer).getBase().index(),
                        context.ports().storedLog().getBaseIndex(layer));
    }

    /** Returns whether this node campaigns, and whether a leader may resign in its favour. */
    public boolean mayLead() {
        return !stopping && acceptsClients && !isQuarantined() && !hasDiskFault() && !logPressure.yieldsLeadership();
    }

    /** Returns whether this process has heard from a lease holder that was committing with a current majority. */
    public boolean hasObservedLegacyQuorum() {
        return legacyQuorumObserved;
    }

    public LogPressure getLogPressure() {
        return logPressure;
    }

    public void setLogPressure(LogPressure value) {
        logPressure = value;
    }

    public HardState getHardState() {
        return hardState;
    }

    public AppliedState getApplied() {
        return applied;
    }

    public LayerState getLayer(Layer layer) {
        return layer == Layer.LEGACY ? legacy : raft;
    }

    public EntryLog getLog(Layer layer) {
        return getLayer(layer).getLog();
    }

    public long getEpoch(Layer layer) {
        return hardState.getEpoch(layer);
    }

    public boolean isLeader(Layer layer) {
        return getLayer(layer).getLeaderId() == context.getNodeId();
    }

    /** Returns the fence that the Raft log or the snapshot holds, committed or not. */
    public @Nullable Fence getFence() {
        return fence;
    }

    /** Returns the end of the Raft log if it holds a fence, and otherwise the end of the legacy log. */
    public Position getEnd() {
        return (fence == null ? legacy : raft).getLog().getEnd();
    }

    /** Returns the latest membership in the log, committed or not. It decides every quorum. */
    public Membership getMembership() {
        return membership;
    }

    /** Returns the latest membership through {@link #getDurableEnd}. */
    public Membership getDurableMembership() {
        return durableMembership;
    }

    /** Returns the durable voters and their exclusion as a {@link io.relaymem.consensus.message.Message.BarrierReply} names them. */
    public int getReportedVoterMask() {
        int voterMask =
                durableMembership.voterMask() | (durableMembership.exclusion().nodeMask() << Byte.SIZE);
        return voterMask == context.config().getInitialMembership().voterMask() ? 0 : voterMask;
    }

    public Position getDurableEnd() {
        return durableEnd;
    }

    public DiskStatus getDurableLegacyStatus() {
        return durableLegacyStatus;
    }

    /** Returns the status that this node acts on and reports in {@code layer}. */
    public DiskStatus getStatus(Layer layer) {
        DiskStatus status = hardState.getStatus(layer);
        return status == DiskStatus.UNVERIFIED && context.getNowNanos() - actStaleUntilNanos < 0
                ? DiskStatus.STALE
                : status;
    }

    /** Returns whether the disk is known to lack promises in {@code layer}, unlike an unverified one that acts as stale. */
    public boolean hasStaleDisk(Layer layer) {
        return hardState.getStatus(layer) == DiskStatus.STALE;
    }

    /** Returns whether {@code RAFT_ENABLED} is committed. A Raft term proves that before this node has applied it. */
    public boolean isRaftKnownEnabled() {
        return applied.isRaftEnabled() || getEpoch(Layer.RAFT) > 0;
    }

    /** Returns the phase according to the applied entries and the seal. */
    public Phase getRecordedPhase() {
        return hardState.sealed() && !applied.hasFence() ? Phase.SEALING : applied.getPhase();
    }

    /** Returns whether the seal forbids this node to take part in {@code layer}. */
    public boolean isLayerSealed(Layer layer) {
        return layer == Layer.LEGACY && hardState.sealed();
    }

    /** Gives a current quorum time to reach this node before it counts as unverified. */
    public void restartUnverifiedDelay() {
        actStaleUntilNanos = context.getNowNanos() + context.getTimeouts().unverifiedDelayNanos();
    }

    public boolean hasApplyBacklog() {
        return raft.getAppliedIndex() < raft.getCommitIndex()
                || (!applied.hasFence() && legacy.getAppliedIndex() < legacy.getCommitIndex());
    }

    /** Keeps an unverified node out of all quorums while a current quorum catches it up in {@code layer}. */
    public void onCurrentQuorumContact(Layer layer) {
        legacyQuorumObserved |= layer == Layer.LEGACY;
        if (hardState.getStatus(layer) == DiskStatus.UNVERIFIED) {
            actStaleUntilNanos = Math.max(
                    actStaleUntilNanos,
                    context.getNowNanos() + context.getTimeouts().getContactNanos());
        }
    }

    public void markCurrent(Layer layer, ReplicaListener.Event cause) {
        if (hardState.getStatus(layer) != DiskStatus.CURRENT) {
            recordHardState(hardState.withStatus(layer, DiskStatus.CURRENT));
            context.reportEvent(cause, "layer=" + layer);
        }
    }

    /** Adopts {@code epoch} if it is higher than any seen, which ends this node's leadership or candidacy. */
    public void observeEpoch(Layer layer, long epoch) {
        if (epoch > getEpoch(layer)) {
            clearLeader(layer, "a higher epoch exists");
            recordHardState(hardState.withEpoch(layer, epoch));
        }
    }

    public void setLeader(Layer layer, int nodeId, long incarnation) {
        getLayer(layer).setLeader(nodeId, incarnation);
    }

    /** Forgets the leader of {@code layer}, and ends this node's own leadership or candidacy. */
    public void clearLeader(Layer layer, String reason) {
        boolean wasLeader = isLeader(layer);
        setLeader(layer, ClusterView.NO_NODE, 0);
        if (wasLeader) {
            context.reportEvent(
                    ReplicaListener.Event.STEPPED_DOWN, "layer=" + layer + " epoch=" + getEpoch(layer) + ": " + reason);
        }
    }

    /** Refuses legacy grants and appends for ever. */
    public void seal() {
        if (!hardState.sealed()) {
            recordHardState(hardState.withSeal());
            clearLeader(Layer.LEGACY, "the node is sealed");
            context.reportEvent(
                    ReplicaListener.Event.SEALED,
                    "legacyIndex=" + legacy.getLog().getLastIndex());
        }
    }

    public NodeVersions getVersions() {
        return versions;
    }

    /** Raises the disk's mark. The WAL keeps its order, so the mark is durable no later than any data that needs it. */
    public void markDisk(int version) {
        if (version > hardState.diskVersion()) {
            recordHardState(hardState.withDiskVersion(version));
            versions = new NodeVersions(versions.maxVersion(), version, versions.durableDiskVersion());
            syncQueue.runWhenDurable(
                    () -> versions = new NodeVersions(versions.maxVersion(), versions.diskVersion(), version));
            context.reportEvent(ReplicaListener.Event.DISK_MARKED, "version=" + version);
        }
    }

    public void recordHardState(HardState newState) {
        hardState = newState;
        wal.appendHardState(newState);
        syncQueue.onRecordAppended();
    }

    /** Writes to the WAL that the log of {@code layer} changed after {@code previousIndex}. */
    public void recordLogChange(Layer layer, long previousIndex) {
        EntryLog log = getLog(layer);
        reports.onLogChanged(layer, previousIndex);
        long index = previousIndex;
        do {
            EntryBatch batch = log.getBatch(index, log.getLastIndex(), Integer.MAX_VALUE);
            recordEntries(log.getPosition(index), batch);
            index += batch.entryCount();
        } while (index < log.getLastIndex());
        if (layer == Layer.RAFT) {
            refreshFence();
            refreshMembership();
        }
    }

    /** Writes the whole Raft log again, as one record, so that no crash can leave only a part of it. */
    public void rewriteRaftLog() {
        recordEntries(raft.getLog().getBase(), raft.getLog().copyEntries());
    }

    /** Records the commit index of an idle log, so that a restart can apply it without a leader. */
    public void recordIdleCommitIndex(Layer layer) {
        LayerState layerState = getLayer(layer);
        long lastIndex = layerState.getLog().getLastIndex();
        if (layerState.getCommitIndex() == lastIndex && layerState.recordedCommitIndex < lastIndex) {
            recordLogChange(layer, lastIndex);
        }
    }

    /** Continues from a durable snapshot that is ahead of the applied state. */
    public void adoptSnapshot(SnapshotMetadata snapshot) {
        if (snapshot.fence() != null) {
            fence = snapshot.fence();
            seal();
        }
        applied.adoptSnapshot(snapshot);
        for (Layer layer : Layer.values()) {
            Position last = snapshot.getLastPosition(layer);
            observeEpoch(layer, last.epoch());
            boolean restartsLog = !getLog(layer).contains(last);
            getLayer(layer).adoptSnapshotPosition(last);
            if (restartsLog) {
                // With this record, recovery notices if the snapshot is later lost.
                recordLogChange(layer, last.index());
                if (isLeader(layer)) {
                    clearLeader(layer, "its log lacks committed entries");
                }
            }
        }
    }

    /** Requests one fsync for everything recorded since the last request. */
    public void requestSync() {
        if (syncQueue.hasUnrequestedRecords()) {
            Position end = getEnd();
            DiskStatus legacyStatus = hardState.legacyStatus();
            Membership syncedMembership = membership;
            Runnable reportUpdate = reports.prepareSync();
            syncQueue.requestSync(() -> {
                durableEnd = end;
                durableMembership = syncedMembership;
                durableLegacyStatus = legacyStatus;
                reportUpdate.run();
            });
        }
    }

    private void recordEntries(Position previous, EntryBatch batch) {
        LayerState layerState = getLayer(previous.layer());
        layerState.recordedCommitIndex = Math.min(layerState.getCommitIndex(), previous.index() + batch.entryCount());
        wal.appendEntries(previous, layerState.recordedCommitIndex, batch);
        syncQueue.onRecordAppended();
    }

    private void refreshMembership() {
        long index = raft.getLog().findLastMembership(raft.getAppliedIndex());
        membership = index == 0
                ? applied.getMembership()
                : MembershipChange.decode(raft.getLog().getEntry(index)).next();
    }

    private void refreshFence() {
        if (applied.hasFence()) {
            return;
        }
        Fence previousFence = fence;
        long index = raft.getLog().findControlEntry(EntryType.FENCE, 0, 0);
        if (index == 0) {
            fence = null;
        } else {
            Entry entry = raft.getLog().getEntry(index);
            fence = EntryFormat.decodeFence(entry.buffer(), entry.offset(), index);
        }
        if (previousFence != null && !raft.getLog().contains(previousFence.position())) {
            context.reportEvent(ReplicaListener.Event.FENCE_TRUNCATED, previousFence.toString());
        }
    }
}
