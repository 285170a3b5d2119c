package io.relaymem.consensus.state;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.EntryLog;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.numbering.HistoryOrigin;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.ReplicaListener;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Separates nodes that were initialized from different backups, or with and without one. Their logs have equal positions
 * for different states, so they must not exchange any message. At most one origin has a quorum.
 */
public final class PeerOrigins {
    private final ReplicaContext context;
    private final AppliedState applied;
    private final EntryLog legacyLog;
    private final Map<Integer, HistoryOrigin> conflictsByNodeId = new TreeMap<>();

    /** Stays true if the operator declares the empty disk current, which does not make it the start of a history. */
    private final boolean startedStale;

    private boolean hasRestoredPeer;

    PeerOrigins(ReplicaContext context, AppliedState applied, EntryLog legacyLog, HardState hardState) {
        this.context = context;
        this.applied = applied;
        this.legacyLog = legacyLog;
        // A declaration stores a disk generation, which a newly formatted disk lacks, so this outlasts a restart.
        this.startedStale = hardState.legacyStatus() == DiskStatus.STALE
                || hardState.diskGenerations().getGeneration(context.getNodeId()) != 0;
    }

    /** Returns the origin that this node's messages carry. A lost disk gets it with its first entry or snapshot. */
    public HistoryOrigin getOwnOrigin() {
        HistoryOrigin origin = applied.getNumbering().origin();
        return startedStale && !origin.isBackup() && legacyLog.getLastIndex() == 0 ? HistoryOrigin.UNKNOWN : origin;
    }

    /** Returns whether the sender of {@code envelope} can share this node's history. */
    public boolean admitMessage(Envelope envelope) {
        HistoryOrigin origin = envelope.origin();
        hasRestoredPeer |= origin.isBackup();
        if (!origin.conflictsWith(getOwnOrigin())) {
            conflictsByNodeId.remove(envelope.sender());
            return true;
        }
        if (!origin.equals(conflictsByNodeId.put(envelope.sender(), origin))) {
            context.reportEvent(ReplicaListener.Event.ORIGIN_CONFLICT, describeConflicts());
        }
        return false;
    }

    /** Returns whether a node was restored and this one has applied no entry since: its state may not be the cluster's. */
    public boolean isUnconfirmed() {

        return applied.isAtEndOfBackup() || (applied.getClientIndex() == 0 && hasRestoredPeer);
    }

    /** Returns whether the last message of {@code nodeId} was refused. */
    public boolean isRefused(int nodeId) {
        return conflictsByNodeId.containsKey(nodeId);
    }

    /** Names each refused node with its origin, or returns null if there is none. */
    public @Nullable String findConflict() {
        return conflictsByNodeId.isEmpty() ? null : describeConflicts();
    }

    private String describeConflicts() {
        return conflictsByNodeId.entrySet().stream()
                        .map(peer ->
                                "node " + peer.getKey() + " " + peer.getValue().describeInitialization())
                        .collect(Collectors.joining(" and "))
                + ", but node " + context.getNodeId() + " " + getOwnOrigin().describeInitialization()
                + ", so they refuse each other";
    }
}
