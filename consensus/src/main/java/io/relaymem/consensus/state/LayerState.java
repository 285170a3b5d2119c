package io.relaymem.consensus.state;

import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.view.ClusterView;

/** One layer's log, and this node's role in that layer. */
public final class LayerState {
    private final EntryLog log;
    private long commitIndex;
    private long appliedIndex;
    private int leaderId = ClusterView.NO_NODE;
    private long leaderIncarnation;
    private long roleVersion;

    /** The commit index in the layer's last WAL record. */
    long recordedCommitIndex;

    public LayerState(EntryLog log) {
        this.log = log;
    }

    public EntryLog getLog() {
        return log;
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    public void advanceCommitIndex(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    /** Marks the next entry as applied and returns its index. */
    public long incrementAppliedIndex() {
        return ++appliedIndex;
    }

    /** Returns the leader of the layer's current epoch, which may be this node, or {@link ClusterView#NO_NODE}. */
    public int getLeaderId() {
        return leaderId;
    }

    public long getLeaderIncarnation() {
        return leaderIncarnation;
    }

    /** Returns a counter that changes whenever this node's candidacy or leadership ends. A round ends with it. */
    public long getRoleVersion() {
        return roleVersion;
    }

    /** Continues from a snapshot whose last entry in this layer is {@code position}. A matching log suffix stays. */
    public void adoptSnapshotPosition(Position position) {
        log.restartUnlessContains(position);
        advanceCommitIndex(position.index());
        appliedIndex = Math.max(appliedIndex, position.index());
    }

    void setLeader(int nodeId, long incarnation) {
        leaderId = nodeId;
        leaderIncarnation = incarnation;
        roleVersion++;
    }
}
