package io.relaymem.simulator.coverage;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Owner;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.message.RoundKind;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.engine.WriteStatus;
import io.relaymem.simulator.cluster.AppliedEntry;
import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.ClusterObserver;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.cluster.RecallAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.network.Packet;
import io.relaymem.storage.RecoveryDiagnosis;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Recognizes the {@link RareState}s in a run. */
public final class CoverageRecorder implements ClusterObserver {
    /** Frozen monotonic clocks also change the wall offset, but by less than this. */
    private static final long MIN_STEP_MS = 600_000;

    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Set<SimulatedNode> startedNodes = new HashSet<>();
    private final Set<SimulatedNode> nodesWithAppliedFence = new HashSet<>();
    private final Map<SimulatedNode, Position> durableEnds = new HashMap<>();
    private final Map<Long, Long> memoryCountsByIndex = new HashMap<>();
    private @Nullable Fence lastAppendedFence;
    private int wallClockAnchorCount;

    public CoverageRecorder(SimulatedCluster cluster, Coverage coverage) {
        this.cluster = cluster;
        this.coverage = coverage;
    }

    @Override
    public void onPolled(SimulatedNode node) {
        durableEnds.put(node, node.getState().getDurableEnd());
    }

    @Override
    public void onDelivered(Packet packet) {
        if (packet.message() instanceof Message.Fetch fetch) {
            coverage.recordState(
                    fetch.kind() == RoundKind.SEAL ? RareState.FETCH_FOR_FENCE : RareState.FETCH_FOR_LEASE);
        }
        if (packet.message() instanceof Message.Append append
                && append.entries().entryCount() > 0) {
            SimulatedNode sender = cluster.getNode(packet.sender());
            recordIf(
                    sender.isRunning()
                            && append.previous().index()
                                    < sender.getState()
                                            .getLog(append.previous().layer())
                                            .getBase()
                                            .index(),
                    RareState.ENTRIES_SENT_FROM_WAL);
        }
        recordIf(packet.message() instanceof Message.FetchSnapshot, RareState.FETCH_ANSWERED_WITH_SNAPSHOT);
        recordIf(packet.message() instanceof Message.Resignation, RareState.LEADERSHIP_TRANSFERRED);
    }

    @Override
    public void onStarted(SimulatedNode node, RecoveryDiagnosis diagnosis) {
        startedNodes.add(node);
        recordIf(diagnosis.detectedStatus() == DiskStatus.STALE, RareState.STARTED_STALE);
        recordIf(diagnosis.detail().contains("newer than the witness"), RareState.STARTED_NEWER_THAN_WITNESS);
        recordIf(
                node.getDisk().isRemounted() && node.getLowestStatus() == DiskStatus.CURRENT,
                RareState.CURRENT_AFTER_START_WITHOUT_VOLUME);
        recordIf(diagnosis.quarantineDirectory() != null, RareState.DISK_QUARANTINED);
        recordIf(
                diagnosis.detectedStatus() == DiskStatus.UNVERIFIED
                        && node.getDisk().isAltered()
                        && !node.getState().getEnd().isAtLeast(durableEnds.getOrDefault(node, Position.ORIGIN)),
                RareState.UNDETECTED_LOSS_OF_DURABLE_ENTRIES);
        recordIf(
                node.getState().getFence() != null
                        && !node.getState().getApplied().hasFence(),
                RareState.STARTED_WITH_UNAPPLIED_FENCE);
        recordIf(
                cluster.getNodes().stream()
                        .allMatch(peer -> peer.isRunning() && peer.getLowestStatus() == DiskStatus.UNVERIFIED),
                RareState.ALL_NODES_UNVERIFIED);
    }

    @Override
    public void onStopped(SimulatedNode node) {
        startedNodes.remove(node);
        nodesWithAppliedFence.remove(node);
    }

    @Override
    public void onSnapshotLoaded(SimulatedNode node, SnapshotMetadata snapshot, long digest) {
        boolean isDownload = startedNodes.contains(node);
        coverage.recordState(isDownload ? RareState.SNAPSHOT_INSTALLED : RareState.STARTED_FROM_SNAPSHOT);
        recordIf(
                isDownload && snapshot.numbering().lostRanges().size() > 1,
                RareState.SNAPSHOT_INSTALLED_AFTER_TWO_RESTORES);
        boolean crossesFence = snapshot.fence() != null && nodesWithAppliedFence.add(node);
        recordIf(isDownload && crossesFence, RareState.SNAPSHOT_INSTALLED_ACROSS_FENCE);
    }

    @Override
    public void onReplicaEvent(SimulatedNode node, ReplicaListener.Event event, String detail) {
        switch (event) {
            case FENCE_APPENDED ->
                onFenceAppended(Objects.requireNonNull(node.getState().getFence()));
            case FENCE_TRUNCATED -> coverage.recordState(RareState.FENCE_TRUNCATED);
            case LOG_TRUNCATED -> coverage.recordState(RareState.LOG_TRUNCATED);
            case COPY_STARTED -> coverage.recordState(RareState.LEGACY_LOG_COPIED);
            case SNAPSHOT_FAILED -> coverage.recordState(RareState.SNAPSHOT_FAILED);
            case WAL_RELEASED -> coverage.recordState(RareState.WAL_RELEASED);
            case FILES_COMPACTED -> coverage.recordState(RareState.FILES_COMPACTED);
            case CLOCK_ANCHORED ->
                recordIf(
                        detail.startsWith("source=wall_clocks") && ++wallClockAnchorCount > 1,
                        RareState.TIME_TAKEN_FROM_WALL_CLOCKS_AGAIN);
            case DISK_SUPERSEDED ->
                recordIf(node.getDisk().hasOtherHosts(), RareState.COPY_WITH_MATCHING_WITNESS_SUPERSEDED);
            case BECAME_LEADER -> {
                recordIf(node.getGeneration().number() > 0, RareState.REPLACEMENT_LED);
                recordIf(node.isReplaced(), RareState.REPLACED_MACHINE_LED);
                for (Layer layer : Layer.values()) {
                    recordIf(
                            node.isLeader(layer) && node.getState().getStatus(layer) == DiskStatus.UNVERIFIED,
                            RareState.UNVERIFIED_LEADER);
                }
            }
            default -> {}
        }
    }

    @Override
    public void onApplied(SimulatedNode node, AppliedEntry entry) {
        recordExpiry(node, entry);
        if (entry.type() == EntryType.INDEX_JUMP) {
            coverage.recordState(
                    entry.position().layer() == Layer.LEGACY
                            ? RareState.INDEX_JUMP_IN_LEGACY_LAYER
                            : RareState.INDEX_JUMP_IN_RAFT);
        }
        LayerState legacy = node.getState().getLayer(Layer.LEGACY);
        recordIf(
                entry.historyIndex() > cluster.getHistory().size()
                        && entry.position().layer() == Layer.LEGACY
                        && entry.historyIndex() > legacy.getCommitIndex(),
                RareState.LEGACY_ENTRY_COMMITTED_BY_FENCE);
        if (entry.type() == EntryType.FENCE) {
            nodesWithAppliedFence.add(node);
            coverage.recordState(RareState.FENCE_COMMITTED);
            recordIf(entry.index() > entry.historyIndex(), RareState.FENCE_AFTER_RESTORE);
            recordIf(legacy.getLog().getLastIndex() >= entry.historyIndex(), RareState.LEGACY_ENTRY_DISCARDED_BY_FENCE);
            recordIf(
                    !Objects.equals(lastAppendedFence, node.getState().getFence()),
                    RareState.EARLIER_FENCE_COMMITTED_AFTER_SECOND);
        }
    }

    @Override
    public void onCommitted(AppliedEntry entry) {
        if (entry.type() == EntryType.WALL_OFFSET) {
            recordIf(entry.key() > MIN_STEP_MS, RareState.WALL_CLOCKS_STEPPED_FORWARD);
            recordIf(entry.key() < -MIN_STEP_MS, RareState.WALL_CLOCKS_STEPPED_BACK);
        }
        recordIf(entry.type() == EntryType.EXPIRE, RareState.MEMORY_EXPIRED);
        AppliedEntry.Write write = entry.write();
        if (write == null) {
            return;
        }
        AppliedEntry fence = cluster.getFenceEntry();
        recordIf(write.result().index() < entry.index(), RareState.REPEAT_RETURNED_FIRST_RESULT);
        recordIf(fence != null && write.result().index() < fence.index(), RareState.REPEAT_ACROSS_FENCE);
        recordIf(
                write.attempt().getOutcome() instanceof WriteOutcome.Refused,
                RareState.WRITE_COMMITTED_AFTER_OUTCOME_UNKNOWN);
        recordIf(write.getStatus() == WriteStatus.REQUEST_ID_EXPIRED, RareState.REQUEST_ID_EXPIRED);
        recordIf(write.getStatus() == WriteStatus.OVERLOADED, RareState.REQUEST_ID_TABLE_FULL);
        recordIf(write.getStatus() == WriteStatus.MEMORY_FULL, RareState.MEMORY_FULL);
    }

    @Override
    public void onSubmitted(Attempt<?> attempt) {
        SimulatedNode latestMachine = cluster.getNode(attempt.getNode().getNodeId());
        recordIf(
                attempt.getNode().isReplaced()
                        && latestMachine.isRunning()
                        && latestMachine.getLowestStatus() == DiskStatus.CURRENT,
                RareState.REPLACED_MACHINE_RECEIVED_REQUEST_AFTER_REJOIN);
        ClusterView view = attempt.getNode().getView();
        recordIf(
                attempt instanceof WriteAttempt
                        && cluster.getFenceEntry() != null
                        && view.acceptsWrites()
                        && view.owner() == Owner.LEGACY,
                RareState.LEASE_HOLDER_ACCEPTS_WRITES_AFTER_FENCE);
    }

    @Override
    public void onAnswered(Attempt<?> attempt) {
        if (attempt instanceof WriteAttempt write && write.isAcknowledged()) {
            coverage.countAcknowledgedWrite();
        } else if (attempt instanceof RecallAttempt recall && recall.isServed()) {
            coverage.countServedRecall();
            recordIf(recall.getNode().getEngine().hasGarbage(), RareState.RECALL_SERVED_BEFORE_FREEING);
            recordIf(recall.getNode().getView().phase() == Phase.SEALING, RareState.RECALL_SERVED_WHILE_SEALING);
        } else if (attempt.getOutcome() instanceof RecallAttempt.Refused(Refusal refusal)) {
            recordIf(refusal == Refusal.INDEX_LOST, RareState.RECALL_REFUSED_AS_LOST);
            recordIf(refusal == Refusal.REPLICA_BEHIND, RareState.RECALL_REFUSED_AS_BEHIND);
        } else if (attempt instanceof MigrationAttempt command) {
            recordIf(command.getStep() == MigrationStep.ABORT && command.isDone(), RareState.MIGRATION_ABORTED);
            if (command.getStep() == MigrationStep.HANDOFF
                    && command.getOutcome() instanceof MigrationOutcome.Blocked) {
                onHandoffBlocked(command.getNode());
            }
        }
    }

    private void onHandoffBlocked(SimulatedNode node) {
        coverage.recordState(RareState.HANDOFF_BLOCKED);
        ReplicaProgress progress = node.getReplica().getProgress();
        if (node.getView().phase() == Phase.SHADOW && progress.digestDifferenceIndex() != 0) {
            coverage.recordState(RareState.HANDOFF_BLOCKED_BY_DIGEST_DIFFERENCE);
            recordIf(
                    progress.digestDifferenceIndex() <= progress.snapshotIndex(),
                    RareState.HANDOFF_BLOCKED_BY_CHECK_IN_SNAPSHOT);
        }
    }

    private void onFenceAppended(Fence fence) {
        if (lastAppendedFence != null) {
            coverage.recordState(RareState.SECOND_FENCE_APPENDED);
            recordIf(
                    !fence.lastLegacy().equals(lastAppendedFence.lastLegacy()),
                    RareState.SECOND_FENCE_WITH_OTHER_LAST_LEGACY_ENTRY);
        }
        lastAppendedFence = fence;
    }

    private void recordExpiry(SimulatedNode node, AppliedEntry entry) {
        long memoryCount = node.getEngine().getStatistics().memoryCount();
        long removedCount = memoryCountsByIndex.getOrDefault(entry.index() - 1, 0L) - memoryCount;
        memoryCountsByIndex.put(entry.index(), memoryCount);
        recordIf(entry.type() == EntryType.EXPIRE && removedCount >= 150, RareState.ENTRY_EXPIRED_MANY_MEMORIES);
        AppliedEntry.Write write = entry.write();
        recordIf(
                write != null && write.getStatus() != WriteStatus.OK && removedCount > 0,
                RareState.FAILED_WRITE_EXPIRED_ITS_NAMESPACE);
    }

    private void recordIf(boolean reached, RareState state) {
        if (reached) {
            coverage.recordState(state);
        }
    }
}
