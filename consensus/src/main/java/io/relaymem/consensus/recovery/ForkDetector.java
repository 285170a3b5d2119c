package io.relaymem.consensus.recovery;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.state.AppliedState;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.util.Arrays;
import java.util.List;

/**
 * Separates nodes that have applied different entries, which happens only beyond the tolerated disk faults or after an
 * operator accepted data loss. Two such processes ignore each other, so neither overwrites or counts the other. A node
 * that a majority contradicts stops.
 *
 * <p>Only the node that has applied more can compare the histories, so it tells the other.
 */
public final class ForkDetector {
    private static final long UNKNOWN_INDEX = Long.MAX_VALUE;

    private final ReplicaState state;
    private final ReplicaContext context;
    private final AppliedState applied;

    /** By node id, the incarnation whose history conflicts with this node's, or 0. */
    private final long[] conflictingIncarnations;

    /** A bit for this node, and for each that has confirmed the replayed history since the last conflict. */
    private int comparedNodes;

    /** The index that a peer must have compared: the applied one at the first message after the replay or the last conflict. */
    private long requiredIndex = UNKNOWN_INDEX;

    /** Whether {@link #comparedNodes} is irrelevant, because this disk serves only after a rejoin or a declaration. */
    private boolean isHistoryAccepted;

    public ForkDetector(ReplicaState state) {
        this.state = state;
        this.comparedNodes = 1 << state.getContext().getNodeId();
        this.isHistoryAccepted = state.getHardState().legacyStatus() != DiskStatus.CURRENT;
        this.context = state.getContext();
        this.applied = state.getApplied();
        this.conflictingIncarnations = new long[ClusterLimits.MAX_NODE_COUNT + 1];
    }

    /** Returns false if the sender of {@code envelope} is known to have another history. */
    public boolean admitMessage(Envelope envelope) {
        if (conflictingIncarnations[envelope.sender()] == envelope.incarnation()) {
            // The first notification may have been lost.
            if (envelope.message() instanceof Message.PeerReport) {
                notifySender(envelope);
            }
            return false;
        }
        if (applied.contradicts(envelope.historyEnd())) {
            onConflict(envelope, "it has applied other entries");
            return false;
        }
        conflictingIncarnations[envelope.sender()] = 0;
        if (!state.hasApplyBacklog()) {
            requiredIndex = Math.min(requiredIndex, applied.getClientIndex());
            if (confirmsHistory(envelope.message())) {
                comparedNodes |= 1 << envelope.sender();
            }
        }
        return true;
    }

    /** A disk that is not current may have lost the other history, and a peer compares only the messages it receives. */
    private boolean confirmsHistory(Message message) {
        return message instanceof Message.PeerReport report
                && report.legacyStatus() == DiskStatus.CURRENT
                && report.hasReceiverReport()
                && report.echo().receiverIncarnation() == context.incarnation()
                && report.comparedIndex() >= requiredIndex;
    }

    /** Replaces the comparison with a majority by the operator's declaration. */
    public void acceptHistory() {
        isHistoryAccepted = true;
    }

    /**
     * Returns whether the last known process of any node has another history, or this process has not yet compared its
     * history with a majority, which may have continued without its entries while the node was stopped.
     */
    public boolean mayHaveDiverged() {
        return (!isHistoryAccepted
                        && Integer.bitCount(
                                        comparedNodes & context.getMembership().voterMask())
                                < context.getMembership().getMajority())
                || Arrays.stream(conflictingIncarnations).anyMatch(incarnation -> incarnation != 0);
    }

    /**
     * Ignores the process that sent {@code envelope} from now on.
     *
     * @throws DivergedException if a majority now contradicts this node
     */
    public void onConflict(Envelope envelope, String reason) {
        conflictingIncarnations[envelope.sender()] = envelope.incarnation();
        // The sender's next process ends the conflict, even if it has lost its disk.
        comparedNodes = 1 << context.getNodeId();
        requiredIndex = UNKNOWN_INDEX;
        isHistoryAccepted = false;
        notifySender(envelope);
        context.reportEvent(
                ReplicaListener.Event.HISTORY_CONFLICT,
                "node %d at index %d is ignored by this node at index %d, because %s"
                        .formatted(
                                envelope.sender(),
                                envelope.historyEnd().clientIndex(),
                                applied.getClientIndex(),
                                reason));
        List<Integer> nodeIds = context.getMembership().listVoters().stream()
                .filter(nodeId -> conflictingIncarnations[nodeId] != 0)
                .toList();
        if (nodeIds.size() >= context.getMembership().getMajority()) {
            String detail = ("node %d has diverged: nodes %s contradict entries that it applied through index %d."
                            + " Its files are kept, and may hold acknowledged writes that the cluster has lost."
                            + " To rejoin, move its data directory elsewhere and start it again")
                    .formatted(context.getNodeId(), nodeIds, applied.getClientIndex());
            context.reportEvent(ReplicaListener.Event.DIVERGED, detail);
            throw new DivergedException(detail);
        }
    }

    private void notifySender(Envelope envelope) {
        context.send(envelope.sender(), new Message.HistoryConflict(envelope.incarnation()));
    }
}
