package io.relaymem.consensus.state;

import io.relaymem.api.cluster.Owner;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.log.Entry;
import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Fence;
import io.relaymem.consensus.log.HistoryEnd;
import io.relaymem.consensus.log.LeaderHistory;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.numbering.ClientNumbering;
import io.relaymem.consensus.numbering.IndexJump;
import io.relaymem.consensus.port.SnapshotMetadata;
import io.relaymem.consensus.view.Membership;
import io.relaymem.consensus.view.NodeVersions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the applied entries have established, apart from the state machine's content. */
public final class AppliedState {
    private Position position = Position.ORIGIN;
    private ClientNumbering numbering = ClientNumbering.INITIAL;
    private long historyIndex;
    private long historyEpoch;
    private long clientIndex;
    private long clientEpoch;
    private long lastWriteIndex;
    private long timestampMs;
    private int clusterVersion = NodeVersions.FIRST_VERSION;
    private boolean raftEnabled;
    private Phase phase = Phase.LEGACY;
    private LeaderHistory history = LeaderHistory.INITIAL;

    /** The Raft entries before the fence. No snapshot covers them without the fence, so each start applies them again. */
    private LeaderHistory controlHistory = LeaderHistory.INITIAL;

    private long controlIndex;
    private Membership membership;

    AppliedState(Membership initialMembership) {
        membership = initialMembership;
    }

    public Membership getMembership() {
        return membership;
    }

    public void setMembership(Membership value) {
        membership = value;
    }

    /** Returns the last applied entry of the history. Raft entries before the fence are not part of the history. */
    public Position getPosition() {
        return position;
    }

    public ClientNumbering getNumbering() {
        return numbering;
    }

    /** Returns the number of applied entries of the history: the client index without any jump. */
    public long getHistoryIndex() {
        return historyIndex;
    }

    /** Returns the client epoch without any jump. It changes only with the write authority. */
    public long getHistoryEpoch() {
        return historyEpoch;
    }

    /** Returns whether this is the state of a restored backup, whose jump has not been applied. */
    public boolean isAtEndOfBackup() {
        return numbering.isEndOfBackup(historyIndex);
    }

    public long getClientIndex() {
        return clientIndex;
    }

    public long getClientEpoch() {
        return clientEpoch;
    }

    /** Returns a client index at or above the last applied write. It is exact if a write followed the loaded snapshot. */
    public long getLastWriteIndex() {
        return lastWriteIndex;
    }

    /** Returns the highest timestamp of any applied entry. */
    public long getTimestampMs() {
        return timestampMs;
    }

    public int getClusterVersion() {
        return clusterVersion;
    }

    public void setClusterVersion(int value) {
        clusterVersion = value;
    }

    public boolean isRaftEnabled() {
        return raftEnabled;
    }

    public void enableRaft() {
        raftEnabled = true;
    }

    /** Returns the phase according to the applied entries alone, without regard to the seal. */
    public Phase getPhase() {
        return phase;
    }

    public boolean hasFence() {
        return phase.getOwner() == Owner.RAFT;
    }

    /** Advances the phase by a migration entry. Outside the phase in which it is valid, it has no effect. */
    public void applyMigrationEntry(EntryType type) {
        phase = switch (type) {
            case MIGRATION_START -> phase == Phase.LEGACY ? Phase.SHADOW : phase;
            case MIGRATION_ABORT -> phase == Phase.SHADOW ? Phase.LEGACY : phase;
            case HANDOFF_INTENT -> phase == Phase.SHADOW ? Phase.SEALING : phase;
            case FENCE -> Phase.RAFT;
            case MIGRATION_FINALIZE -> phase == Phase.RAFT ? Phase.FINALIZED : phase;
            default -> phase;
        };
    }

    /** Moves to the next entry of the history. {@code fence} is null for a legacy entry. */
    public void advance(Position entryPosition, @Nullable Fence fence, long entryTimestampMs) {
        position = entryPosition;
        historyIndex = fence == null ? position.index() : fence.toHistoryIndex(position.index());
        historyEpoch = fence == null ? position.epoch() : fence.toHistoryEpoch(position.epoch());
        deriveClientNumbers();
        timestampMs = Math.max(timestampMs, entryTimestampMs);
    }

    /** Applies the effect on the numbering of {@code entry}, to which {@link #advance} has just moved. */
    public void updateNumbering(Entry entry) {
        if (entry.getType() == EntryType.INDEX_JUMP) {
            numbering = numbering.withJump(
                    IndexJump.decode(entry.buffer(), entry.getPayloadOffset()), historyIndex, historyEpoch);
            deriveClientNumbers();
        } else if (entry.getType() == EntryType.FENCE) {
            numbering = numbering.withFence();
        }
    }

    public LeaderHistory getHistory() {
        return history;
    }

    public HistoryEnd getHistoryEnd() {
        return hasFence()
                ? new HistoryEnd(clientIndex, history.getLastHash(), 0, 0)
                : new HistoryEnd(clientIndex, history.getLastHash(), controlIndex, controlHistory.getLastHash());
    }

    /** Returns whether a peer has provably applied other entries. A peer that is ahead cannot be compared. */
    public boolean contradicts(HistoryEnd peer) {
        return (peer.clientIndex() <= clientIndex && history.contradicts(peer.clientIndex(), peer.hash()))
                || (peer.controlIndex() <= controlIndex
                        && controlHistory.contradicts(peer.controlIndex(), peer.controlHash()));
    }

    /** Records {@code entry}, to which {@link #advance} has just moved. */
    public void extendHistory(Entry entry) {
        history = history.withEntry(clientIndex, entry);
        if (entry.getType() == EntryType.WRITE) {
            lastWriteIndex = clientIndex;
        }
    }

    /** Records a Raft entry before the fence. */
    public void extendControlHistory(long raftIndex, Entry entry) {
        controlIndex = raftIndex;
        controlHistory = controlHistory.withEntry(raftIndex, entry);
    }

    void adoptSnapshot(SnapshotMetadata snapshot) {
        history = snapshot.history();
        numbering = snapshot.numbering();
        advance(snapshot.position(), snapshot.fence(), snapshot.timestampMs());
        lastWriteIndex = clientIndex;
        clusterVersion = snapshot.clusterVersion();
        raftEnabled = snapshot.raftEnabled();
        membership = Objects.requireNonNullElse(snapshot.membership(), membership);
        if (snapshot.fence() != null) {
            phase = snapshot.finalized() ? Phase.FINALIZED : Phase.RAFT;
        }
    }

    private void deriveClientNumbers() {
        clientIndex = historyIndex + numbering.offsets().index();
        clientEpoch = historyEpoch + numbering.offsets().epoch();
    }
}
