package io.relaymem.consensus.apply;

import io.relaymem.consensus.handoff.DigestTable;
import io.relaymem.consensus.handoff.MigrationRequests;
import io.relaymem.consensus.log.Entry;
import io.relaymem.consensus.log.ExpirySlots;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.MembershipChange;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.recovery.Rejoin;
import io.relaymem.consensus.recovery.Replacements;
import io.relaymem.consensus.replication.SettingsRequests;
import io.relaymem.consensus.state.AppliedState;
import io.relaymem.consensus.state.IdleActions;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.write.WriteRouter;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the one committed history to the state machine: the legacy entries through F, then Raft's from the fence on. For
 * the protocol, an entry is applied once it is submitted, because its effect is then decided.
 */
public final class Applier {
    private static final long TIME_SLICE_NANOS = 1_000_000;
    private static final int ENTRIES_PER_CLOCK_READ = 8;

    private final ReplicaState state;
    private final StateMachine stateMachine;
    private final AppliedState applied;
    private final LayerState legacy;
    private final LayerState raft;
    private final WriteRouter writes;
    private final Rejoin rejoin;
    private final DigestTable digests;
    private final MigrationRequests migrationRequests;
    private final SettingsRequests settingsRequests;

    private final Replacements replacements;
    private final IdleActions idleActions;
    private final Runnable compactionListener;

    public Applier(
            ReplicaState state,
            WriteRouter writes,
            Rejoin rejoin,
            DigestTable digests,
            MigrationRequests migrationRequests,
            SettingsRequests settingsRequests,
            Replacements replacements,
            IdleActions idleActions,
            Runnable compactionListener) {
        this.state = state;
        this.stateMachine = state.getContext().ports().stateMachine();
        this.applied = state.getApplied();
        this.legacy = state.getLayer(Layer.LEGACY);
        this.raft = state.getLayer(Layer.RAFT);
        this.writes = writes;
        this.rejoin = rejoin;
        this.digests = digests;
        this.migrationRequests = migrationRequests;
        this.settingsRequests = settingsRequests;
        this.replacements = replacements;
        this.idleActions = idleActions;
        this.compactionListener = compactionListener;
    }

    /** Applies committed entries for a bounded time, also in a JVM that is still cold. Returns whether more may remain. */
    public boolean applyBatch() {
        boolean hasBacklog = submitEntries();
        boolean isBlocked = !hasBacklog && state.hasApplyBacklog();
        long pendingBytes = stateMachine.getPendingBytes();
        hasBacklog |= stateMachine.pollEntries();
        idleActions.runActionsIfIdle();
        return hasBacklog || (isBlocked && (pendingBytes == 0 || stateMachine.getPendingBytes() < pendingBytes));
    }

    private boolean submitEntries() {
        ReplicaContext context = state.getContext();
        long startNanos = context.getNowNanos();
        for (int count = 1; count <= context.getLimits().applyBatchCount(); count++) {
            if (!applyNextEntry()) {
                return false;
            }
            if (count % ENTRIES_PER_CLOCK_READ == 0 && context.getNowNanos() - startNanos > TIME_SLICE_NANOS) {
                break;
            }
        }
        return true;
    }

    private boolean applyNextEntry() {
        if (raft.getAppliedIndex() < raft.getCommitIndex()) {
            return applyNextRaftEntry();
        }
        if (!applied.hasFence() && legacy.getAppliedIndex() < legacy.getCommitIndex()) {
            return applyHistoryEntry(Layer.LEGACY, null);
        }
        return false;
    }

    private boolean applyNextRaftEntry() {
        Fence fence = state.getFence();
        if (fence == null || raft.getAppliedIndex() + 1 < fence.position().index()) {
            Entry entry = raft.getLog().getEntry(raft.incrementAppliedIndex());
            applied.extendControlHistory(raft.getAppliedIndex(), entry);
            applyControlEntry(Layer.RAFT, entry);
            return true;
        } else if (legacy.getAppliedIndex() < fence.lastLegacy().index()) {
            // The committed fence commits the legacy entries through F, which precede it in the history.
            return applyHistoryEntry(Layer.LEGACY, null);
        } else {
            return applyHistoryEntry(Layer.RAFT, fence);
        }
    }

    /** Returns false if the entry has to wait for the state machine. */
    private boolean applyHistoryEntry(Layer layer, @Nullable Fence fence) {
        LayerState layerState = state.getLayer(layer);
        Entry entry = layerState.getLog().getEntry(layerState.getAppliedIndex() + 1);
        if (!canSubmit(entry)) {
            return false;
        }
        long layerIndex = layerState.incrementAppliedIndex();
        applied.advance(new Position(layer, entry.getEpoch(), layerIndex), fence, entry.getTimestampMs());
        applied.updateNumbering(entry);
        applied.extendHistory(entry);
        long index = applied.getClientIndex();
        switch (entry.getType()) {
            case WRITE ->
                stateMachine.submitWrite(
                        applied.getClientEpoch(),
                        index,
                        applied.getTimestampMs(),
                        entry.buffer(),
                        entry.getPayloadOffset(),
                        entry.getPayloadLength(),
                        writes.onWriteCommitted(applied.getPosition()));
            case EXPIRE -> stateMachine.submitExpiry(index, applied.getTimestampMs(), ExpirySlots.decodeSlots(entry));
            case WALL_OFFSET -> stateMachine.applyWallOffset(index, applied.getTimestampMs(), entry.getKey());
            case LEADER_START -> applySettings(index, entry);
            case SETTINGS_CHANGE -> {
                applySettings(index, entry);
                settingsRequests.onEntryApplied(entry.getKey());
            }
            default -> {
                stateMachine.applyControl(index);
                applyControlEntry(layer, entry);
            }
        }
        return true;
    }

    private void applySettings(long index, Entry entry) {
        stateMachine.applySettings(index, entry.buffer(), entry.getPayloadOffset(), entry.getPayloadLength());
        applied.setClusterVersion(stateMachine.getClusterVersion());
    }

    private boolean canSubmit(Entry entry) {
        boolean needsIdleStateMachine = switch (entry.getType()) {
            case WALL_OFFSET, LEADER_START, SETTINGS_CHANGE, DIGEST_CHECK -> true;
            // Pending entries are counted as a difference of client indexes.
            case INDEX_JUMP -> true;
            case EXPIRE -> entry.getPayloadLength() == 0;
            default -> false;
        };
        long maxPendingBytes =
                needsIdleStateMachine ? 0 : state.getContext().getLimits().unappliedBytes();
        return stateMachine.getPendingBytes() <= maxPendingBytes
                && !stateMachine.isCongested()
                && !idleActions.isDraining();
    }

    private void applyControlEntry(Layer layer, Entry entry) {
        switch (entry.getType()) {
            case REJOIN -> rejoin.onRejoinApplied(layer, entry.getKey());
            case MEMBERSHIP -> {
                MembershipChange change = MembershipChange.decode(entry);
                applied.setMembership(change.next());
                state.getContext()
                        .reportEvent(
                                ReplicaListener.Event.MEMBERSHIP_CHANGED,
                                "voters=" + change.next().listVoters() + " learners="
                                        + change.next().listLearners() + " excluded="
                                        + change.next().listExcluded() + " allowsRecovery="
                                        + change.next().exclusion().allowsRecovery());
                replacements.mergeGenerations(change.generations());
            }
            case RAFT_ENABLED -> applied.enableRaft();
            case DIGEST_CHECK -> {
                digests.onCheckApplied(applied.getClientIndex(), entry.getKey());
                if (entry.getPayloadLength() > 0) {
                    compactionListener.run();
                }
            }
            case DIGEST_VERDICTS -> digests.onVerdictsApplied(entry);
            case HANDOFF_INTENT -> {
                if (!digests.hasRecordedDifference()) {
                    applied.applyMigrationEntry(entry.getType());
                }
            }
            default -> applied.applyMigrationEntry(entry.getType());
        }
        migrationRequests.onEntryApplied(entry.getType(), entry.getKey());
    }
}
