package io.relaymem.consensus.snapshot;

import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.port.WriteAheadLog;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;

/** Frees the parts of the WAL and of the in-memory logs that a durable snapshot covers. */
final class LogCompactor {
    private final ReplicaState state;
    private final ReplicaContext context;
    private final PeerTable peers;

    LogCompactor(ReplicaState state, PeerTable peers) {
        this.state = state;
        this.context = state.getContext();
        this.peers = peers;
    }

    /** Writes again what {@code snapshot} does not cover and, once that is durable, releases the WAL before it. */
    void releaseWal(SnapshotMetadata snapshot) {
        boolean coversFence = snapshot.fence() != null;
        if (!coversFence && state.getFence() != null) {
            // The Raft log now holds writes and is too large to write again. The next snapshot covers it.
            return;
        }
        WriteAheadLog wal = context.ports().wal();
        long mark = wal.createMark();
        state.recordHardState(state.getHardState());
        if (!coversFence) {
            state.rewriteRaftLog();
        }
        long index = snapshot.position().index();
        state.getSyncQueue().runWhenDurable(() -> {
            wal.releasePrefix(mark, coversFence ? Long.MAX_VALUE : index, coversFence ? index : Long.MAX_VALUE);
            context.reportEvent(ReplicaListener.Event.WAL_RELEASED, "index=" + snapshot.getClientIndex());
        });
    }

    /** Drops covered entries from memory, but keeps a bounded amount for peers that have not applied them. */
    void compactLogs(SnapshotMetadata snapshot) {
        long retentionBytes = context.getLimits().snapshotMaxBytes();
        retentionBytes -= compactLog(snapshot.getLastPosition(Layer.RAFT), retentionBytes);
        compactLog(snapshot.getLastPosition(Layer.LEGACY), snapshot.finalized() ? 0 : retentionBytes);
    }

    /** Returns the size of the entries through {@code covered} that remain. */
    private long compactLog(Position covered, long retentionBytes) {
        EntryLog log = state.getLog(covered.layer());
        long index = covered.index();
        for (int nodeId = 1; nodeId <= context.getNodeCount(); nodeId++) {
            Position applied = peers.getReport(nodeId).applied();
            if (applied.layer().compareTo(covered.layer()) <= 0) {
                long neededIndex = applied.layer() == covered.layer() ? applied.index() : 0;
                if (log.getByteCount(neededIndex, covered.index()) <= retentionBytes) {
                    index = Math.min(index, neededIndex);
                }
            }
        }
        log.compactThrough(index);
        return log.getByteCount(index, covered.index());
    }
}
