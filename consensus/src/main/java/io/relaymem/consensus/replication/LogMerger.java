package io.relaymem.consensus.replication;

import io.relaymem.consensus.log.CommittedEntryConflictException;
import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.EntryFormat;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.state.ReplicaState;
import java.nio.ByteBuffer;

/** Log matching for appends, copies and fetches of both layers. It truncates only on a conflict. */
public final class LogMerger {
    /** The outcome of a merge, with the index that the sender needs in order to continue. */
    public record Result(Message.AppendResult kind, long index) {
        public boolean isMatched() {
            return kind == Message.AppendResult.MATCHED;
        }
    }

    private LogMerger() {}

    /** Merges {@code batch}, which follows {@code previous}, into the log of that position's layer. */
    public static Result merge(ReplicaState state, Position previous, EntryBatch batch) {
        Layer layer = previous.layer();
        EntryLog log = state.getLog(layer);
        if (!log.contains(previous)) {
            if (previous.index() >= log.getBase().index()) {
                requireUncommitted(state, layer, previous.index());
            }
            return new Result(Message.AppendResult.MISMATCHED, getRetryIndex(state, previous));
        }
        ByteBuffer bytes = batch.bytes();
        long index = previous.index();
        int offset = 0;
        while (offset < bytes.limit()
                && index < log.getLastIndex()
                && log.getEntry(index + 1).getEpoch() == EntryFormat.getEpoch(bytes, offset)
                && EntryFormat.isIntact(bytes, offset)) {
            offset += EntryFormat.getSize(bytes, offset);
            index++;
        }
        long unchangedIndex = index;
        Fence refusedFence = null;
        boolean isDamaged = false;
        for (; offset < bytes.limit(); offset += EntryFormat.getSize(bytes, offset), index++) {
            if (!EntryFormat.isIntact(bytes, offset)) {
                isDamaged = true;
                break;
            }
            if (EntryFormat.getType(bytes, offset) == EntryType.FENCE) {
                Fence fence = EntryFormat.decodeFence(bytes, offset, index + 1);
                if (!canAcceptFence(state, fence)) {
                    refusedFence = fence;
                    break;
                }
            }
            truncateConflict(state, layer, index);
            log.appendEncoded(bytes, offset);
        }
        if (index > unchangedIndex) {
            state.recordLogChange(layer, unchangedIndex);
        }
        if (isDamaged) {
            // The sender verifies its own copy before it sends the entry again.
            return new Result(Message.AppendResult.MISMATCHED, index);
        }
        return refusedFence == null
                ? new Result(Message.AppendResult.MATCHED, index)
                : new Result(Message.AppendResult.NEEDS_COPY, getRetryIndex(state, refusedFence.lastLegacy()));
    }

    /** Returns the index after which a sender should resume, given that the log does not contain {@code missing}. */
    public static long getRetryIndex(ReplicaState state, Position missing) {
        LayerState layer = state.getLayer(missing.layer());
        long lastIndex = layer.getLog().getLastIndex();
        return missing.index() > lastIndex ? lastIndex : layer.getCommitIndex();
    }

    /** Removes the entries after {@code index}, if any. The caller records the change. */
    static void truncateConflict(ReplicaState state, Layer layer, long index) {
        LayerState layerState = state.getLayer(layer);
        if (index >= layerState.getLog().getLastIndex()) {
            return;
        }
        requireUncommitted(state, layer, index + 1);
        layerState.getLog().truncateAfter(index);
        state.getContext().reportEvent(ReplicaListener.Event.LOG_TRUNCATED, "layer=" + layer + " lastIndex=" + index);
    }

    private static void requireUncommitted(ReplicaState state, Layer layer, long conflictIndex) {
        LayerState layerState = state.getLayer(layer);
        long committedIndex = Math.max(layerState.getCommitIndex(), layerState.getAppliedIndex());
        if (conflictIndex <= committedIndex) {
            throw new CommittedEntryConflictException(layer, conflictIndex, committedIndex);
        }
    }

    /** The WAL keeps its order, so the seal and the legacy entries are durable no later than the fence. */
    private static boolean canAcceptFence(ReplicaState state, Fence fence) {
        return state.getHardState().sealed() && state.getLog(Layer.LEGACY).contains(fence.lastLegacy());
    }
}
