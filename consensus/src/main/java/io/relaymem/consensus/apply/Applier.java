package io.relaymem.consensus.apply;

import io.relaymem.consensus.handoff.DigestTable;
import io.relaymem.consensus.handoff.MigrationRequests;
import io.relaymem.consensus.log.Entry;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.ExpirySlots;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.StateMachine;
import io.relaymem.consensus.recovery.Rejoin;
import io.relaymem.consensus.replication.SettingsRequests;
import io.relaymem.consensus.state.AppliedState;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.write.WriteRouter;
import org.jspecify.annotations.Nullable;

/** Feeds the one committed history to the state machine: the legacy entries through F, then Raft's from the fence on. */
public final class Applier {
    private static final long TIME_SLICE_NANOS = 1_000_000;
    private static final int ENTRIES_PER_CLOCK_READ = 8;
    private static final int PREFETCHED_ENTRY_COUNT = 16;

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

    /** For each layer, the last index that was announced to the state machine. */
    private final long[] prefetchedIndexes = new long[Layer.values().length];

    public Applier(
            ReplicaState state,
            WriteRouter writes,
            Rejoin rejoin,
            DigestTable digests,
            MigrationRequests migrationRequests,
            SettingsRequests settingsRequests) {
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
    }

    /** Applies committed entries for a bounded time, also in a JVM that is still cold. Returns whether more may remain. */
    public boolean applyBatch() {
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
            applyNextRaftEntry();
            return true;
        }
        if (!applied.hasFence() && legacy.getAppliedIndex() < legacy.getCommitIndex()) {
            applyHistoryEntry(Layer.LEGACY, null);
            return true;
        }
        return false;
    }

    private void applyNextRaftEntry() {
        Fence fence = state.getFence();
        if (fence == null || raft.getAppliedIndex() + 1 < fence.position().index()) {
            Entry entry = raft.getLog().getEntry(raft.incrementAppliedIndex());
            applied.extendControlHistory(raft.getAppliedIndex(), entry);
            applyControlEntry(Layer.RAFT, entry);
        } else if (legacy.getAppliedIndex() < fence.lastLegacy().index()) {
            // The committed fence commits the legacy entries through F, which precede it in the history.
            applyHistoryEntry(Layer.LEGACY, null);
        } else {
            applyHistoryEntry(Layer.RAFT, fence);
        }
    }

    private void applyHistoryEntry(Layer layer, @Nullable Fence fence) {
        LayerState layerState = state.getLayer(layer);
        long layerIndex = layerState.incrementAppliedIndex();
        prefetchWrites(layer, layerIndex);
        Entry entry = layerState.getLog().getEntry(layerIndex);
        applied.advance(new Position(layer, entry.getEpoch(), layerIndex), fence, entry.getTimestampMs());
        applied.updateNumbering(entry);
        applied.extendHistory(entry);
        long index = applied.getClientIndex();
        switch (entry.getType()) {
            case WRITE ->
                writes.onWriteApplied(
                        applied.getPosition(),
                        stateMachine.applyWrite(
                                applied.getClientEpoch(),
                                index,
                                applied.getTimestampMs(),
                                entry.buffer(),
                                entry.getPayloadOffset(),
                                entry.getPayloadLength()));
            case EXPIRE -> stateMachine.applyExpiry(index, applied.getTimestampMs(), ExpirySlots.decodeSlots(entry));
            case WALL_OFFSET -> stateMachine.applyWallOffset(index, applied.getTimestampMs(), entry.getKey());
            case LEADER_START ->
                stateMachine.applySettings(index, entry.buffer(), entry.getPayloadOffset(), entry.getPayloadLength());
            case SETTINGS_CHANGE -> {
                stateMachine.applySettings(index, entry.buffer(), entry.getPayloadOffset(), entry.getPayloadLength());
                settingsRequests.onEntryApplied(entry.getKey());
            }
            default -> {
                stateMachine.applyControl(index);
                applyControlEntry(layer, entry);
            }
        }
    }

    private void prefetchWrites(Layer layer, long firstIndex) {
        if (firstIndex <= prefetchedIndexes[layer.ordinal()]) {
            return;
        }
        LayerState layerState = state.getLayer(layer);
        long lastIndex = Math.min(layerState.getCommitIndex(), firstIndex + PREFETCHED_ENTRY_COUNT - 1);
        for (long index = firstIndex; index <= lastIndex; index++) {
            Entry entry = layerState.getLog().getEntry(index);
            if (entry.getType() == EntryType.WRITE) {
                stateMachine.prefetchWrite(entry.buffer(), entry.getPayloadOffset(), entry.getPayloadLength());
            }
        }
        prefetchedIndexes[layer.ordinal()] = lastIndex;
    }

    private void applyControlEntry(Layer layer, Entry entry) {
        switch (entry.getType()) {
            case REJOIN -> rejoin.onRejoinApplied(layer, entry.getKey());
            case RAFT_ENABLED -> applied.enableRaft();
            case DIGEST_CHECK -> digests.onCheckApplied(applied.getClientIndex(), entry.getKey());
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
