package io.relaymem.consensus.recovery;

import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.config.DiskGenerations;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.port.HardState;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.state.ReplicaState;
import java.util.function.IntConsumer;

/**
 * Keeps a disk from counting as current after its node has rejoined on another disk or host. The witness cannot show
 * that: a copy made when the node left a host still matches that host's witness.
 *
 * <p>A rejoin entry commits on a majority of other nodes, which stored its disk generation first. Every later quorum
 * with the old copy includes one of them, whose message makes the counting node discard the old copy's reply.
 */
public final class DiskGenerationTracker {
    private final ReplicaState state;
    private final ReplicaContext context;
    private final IntConsumer changeListener;
    private final Runnable demotionListener;

    /**
     * The own generation in outgoing messages. It follows the recorded one after the fsync, so a reply that was created
     * under the earlier status is sent under the earlier generation.
     */
    private long announcedGeneration;

    /** The generation that this process took, or -1. */
    private long takenGeneration = -1;

    /**
     * Starts from the recorded generations.
     *
     * @param changeListener receives a node id whose generation rose, and must discard its counted replies
     * @param demotionListener runs when this node's status is lowered
     */
    public DiskGenerationTracker(ReplicaState state, IntConsumer changeListener, Runnable demotionListener) {
        this.state = state;
        this.context = state.getContext();
        this.changeListener = changeListener;
        this.demotionListener = demotionListener;
        this.announcedGeneration = getRecordedGeneration(context.getNodeId());
    }

    public DiskGenerations getAnnouncedGenerations() {
        return state.getHardState().diskGenerations().withGeneration(context.getNodeId(), announcedGeneration);
    }

    /** Adopts the generations in {@code envelope}, and returns whether its sender and this node use their latest. */
    public boolean admitMessage(Envelope envelope) {
        DiskGenerations received = envelope.diskGenerations()
                .resetReplacedMachines(
                        envelope.generations(), state.getHardState().generations());
        for (int nodeId = 1; nodeId <= ClusterLimits.MAX_NODE_COUNT; nodeId++) {
            if (received.getGeneration(nodeId) > getRecordedGeneration(nodeId)) {
                adoptGeneration(nodeId, received.getGeneration(nodeId), envelope.sender());
            }
        }
        return received.getGeneration(envelope.sender()) == getRecordedGeneration(envelope.sender())
                && received.getGeneration(context.getNodeId()) <= announcedGeneration;
    }

    /** Takes a generation above all known ones, unless this process holds one. */
    void takeGeneration() {
        long recordedGeneration = getRecordedGeneration(context.getNodeId());
        if (takenGeneration != recordedGeneration) {
            takenGeneration = DiskGenerations.createSuccessor(recordedGeneration, context.incarnation());
            recordOwnGeneration(takenGeneration);
        }
    }

    /** Takes a generation that tells all peers of an operator's override. */
    void takeOverrideGeneration() {
        takenGeneration = DiskGenerations.createSuccessor(
                getRecordedGeneration(context.getNodeId()) + DiskGenerations.OVERRIDE_INCREMENT, context.incarnation());
        recordOwnGeneration(takenGeneration);
    }

    /** Returns whether this process took the latest known generation of its node id, and has it on disk. */
    boolean holdsGeneration() {
        return takenGeneration == announcedGeneration && takenGeneration == getRecordedGeneration(context.getNodeId());
    }

    long getRejoinToken() {
        return getAnnouncedGenerations().getRejoinToken(context.getNodeId(), context.incarnation());
    }

    private void adoptGeneration(int nodeId, long generation, int senderId) {
        HardState hardState = state.getHardState();
        if (nodeId != context.getNodeId()) {
            state.recordHardState(hardState.withDiskGeneration(nodeId, generation));
            changeListener.accept(nodeId);
            return;
        }
        recordOwnGeneration(generation);
        if (hardState.getHighestStatus() == DiskStatus.CURRENT) {
            state.restartUnverifiedDelay();
            context.reportEvent(
                    ReplicaListener.Event.DISK_SUPERSEDED,
                    "node " + senderId + " knows of a start on another disk or host; this disk is unverified");
        }
    }

    /** A node is current only under a generation with which it rejoined. */
    private void recordOwnGeneration(long generation) {
        state.recordHardState(state.getHardState()
                .withDiskGeneration(context.getNodeId(), generation)
                .withStatusAtMost(DiskStatus.UNVERIFIED));
        demotionListener.run();
        state.getSyncQueue().runWhenDurable(() -> {
            announcedGeneration = generation;
            changeListener.accept(context.getNodeId());
        });
    }

    private long getRecordedGeneration(int nodeId) {
        return state.getHardState().diskGenerations().getGeneration(nodeId);
    }
}
