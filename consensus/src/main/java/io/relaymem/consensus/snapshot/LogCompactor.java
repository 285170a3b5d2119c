package io.relaymem.consensus.snapshot;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.port.WriteAheadLog;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;

/** Frees the part of the WAL that a durable snapshot covers. */
final class LogCompactor {
    private final ReplicaState state;
    private final ReplicaContext context;

    LogCompactor(ReplicaState state) {
        this.state = state;
        this.context = state.getContext();
    }

    /**
     * Writes again what {@code snapshot} does not cover and, once that is durable, releases the WAL before it. Returns
     * false if that has to wait for the next snapshot.
     */
    boolean releaseWal(SnapshotMetadata snapshot) {
        boolean coversFence = snapshot.fence() != null;
        if (!coversFence && state.getFence() != null) {
            // The Raft log now holds writes and is too large to write again. The next snapshot covers it.
            return false;
        }
        WriteAheadLog wal = context.ports().wal();
        long mark = wal.createMark();
        state.recordHardState(state.getHardState());
        recordLogEnd(Layer.LEGACY);
        if (coversFence) {
            recordLogEnd(Layer.RAFT);
        } else {
            state.rewriteRaftLog();
        }
        long index = snapshot.position().index();
        state.getSyncQueue().runWhenDurable(() -> {
            wal.releasePrefix(mark, coversFence ? Long.MAX_VALUE : index, coversFence ? index : Long.MAX_VALUE);
            context.reportEvent(ReplicaListener.Event.WAL_RELEASED, "index=" + snapshot.getClientIndex());
        });
        return true;
    }

    /** The release may leave no entry of {@code layer}. This record then shows recovery that the snapshot is missing or older. */
    private void recordLogEnd(Layer layer) {
        state.recordLogChange(layer, state.getLog(layer).getLastIndex());
    }
}
