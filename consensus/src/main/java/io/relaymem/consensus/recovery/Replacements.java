package io.relaymem.consensus.recovery;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.consensus.config.Generations;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.request.MaintenanceOutcome;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.ReplacementRequest;
import io.relaymem.consensus.state.PeerTable;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClusterView;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Keeps a replaced machine from counting beside its replacement.
 *
 * <p>Generations spread by gossip, so at first only some nodes know of a replacement. That is safe because it starts
 * stale: its rejoin entry commits only on a quorum that has durably adopted its generation. Every later quorum with the
 * old machine includes a member of that one, whose reply makes the counting node discard the old machine's.
 */
public final class Replacements {
    private final ReplicaState state;
    private final ReplicaContext context;
    private final PeerTable peers;
    private final IntConsumer replacementListener;

    /** {@code replacementListener} receives the id of a replaced node, and must discard its counted replies. */
    public Replacements(ReplicaState state, PeerTable peers, IntConsumer replacementListener) {
        this.state = state;
        this.context = state.getContext();
        this.peers = peers;
        this.replacementListener = replacementListener;
    }

    /**
     * Adopts the generations in {@code envelope}, and returns whether its sender is the latest machine of its node id.
     *
     * @throws SupersededException if this machine has been replaced
     */
    public boolean admitMessage(Envelope envelope) {
        Generations received = envelope.generations();
        Generations known = state.getHardState().generations();
        if (received.equals(known)) {
            return true;
        }
        mergeGenerations(received);
        return !known.getGeneration(envelope.sender()).supersedes(received.getGeneration(envelope.sender()));
    }

    /** Throws {@link SupersededException} if {@code received} names a later machine for this node id. */
    public void mergeGenerations(Generations received) {
        Generations known = state.getHardState().generations();
        SupersededException.throwIfSuperseded(context.getNodeId(), known, received);
        adoptGenerations(known.merge(received));
    }

    /** Creates the next generation of a node id. The outcome follows once this node has it on disk. */
    public void replaceMachine(ReplacementRequest request, ClusterView view, Consumer<MaintenanceOutcome> callback) {
        int nodeId = request.nodeId();
        String quorumProblem = view.quorumProblem();
        if (!state.getMembership().isMember(nodeId)) {
            callback.accept(new MaintenanceOutcome.Rejected("node " + nodeId + " is not a member; add it instead"));
        } else if (nodeId == context.getNodeId() || peers.isReachable(nodeId, context.getNowNanos())) {
            callback.accept(new MaintenanceOutcome.Rejected(
                    "node " + nodeId + " is running; stop it before you replace its machine"));
        } else if (quorumProblem != null && !request.acceptsDataLoss() && !needsOnlyPresence()) {
            callback.accept(new MaintenanceOutcome.Unavailable(
                    Refusal.NO_QUORUM,
                    "the disk of node " + nodeId + " may hold the last copy of an acknowledged write, because "
                            + quorumProblem));
        } else {
            Generations known = state.getHardState().generations();
            adoptGenerations(known.merge(nodeId, known.getGeneration(nodeId).createSuccessor(request.address())));
            state.getSyncQueue().runWhenDurable(() -> callback.accept(new MaintenanceOutcome.Done()));
        }
    }

    /** Returns whether the absent nodes would complete a quorum with empty disks. */
    private boolean needsOnlyPresence() {
        return Arrays.stream(Layer.values())
                .allMatch(layer ->
                        peers.countReachable(layer, context.getNowNanos()).hasRequiredDisks());
    }

    private void adoptGenerations(Generations merged) {
        Generations known = state.getHardState().generations();
        if (merged.equals(known)) {
            return;
        }
        state.recordHardState(state.getHardState().withGenerations(merged));
        for (int nodeId = 1; nodeId <= ClusterLimits.MAX_NODE_COUNT; nodeId++) {
            if (merged.getGeneration(nodeId).supersedes(known.getGeneration(nodeId))) {
                replacementListener.accept(nodeId);
            }
        }
    }
}
