package io.relaymem.consensus.replication;

import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.MembershipChange;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.state.LayerState;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.ClusterView;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Lets any node have a control entry appended once, however often it repeats the request. */
public final class ControlRequests {
    private final ReplicaState state;
    private final Function<Layer, Leader> leaders;
    private final BooleanSupplier isHandoffReady;
    private final Consumer<MembershipChange> membershipProposer;

    public ControlRequests(
            ReplicaState state,
            Function<Layer, Leader> leaders,
            BooleanSupplier isHandoffReady,
            Consumer<MembershipChange> membershipProposer) {
        this.state = state;
        this.leaders = leaders;
        this.isHandoffReady = isHandoffReady;
        this.membershipProposer = membershipProposer;
    }

    /** Returns the layer whose next entry is part of the history. */
    public Layer getHistoryLayer() {
        return state.getApplied().hasFence() ? Layer.RAFT : Layer.LEGACY;
    }

    public void requestEntry(Layer layer, EntryType type, long token) {
        requestEntry(layer, type, token, new byte[0]);
    }

    /** Asks the leader of {@code layer}, if one is known. The caller repeats this until it has applied the entry. */
    public void requestEntry(Layer layer, EntryType type, long token, byte[] payload) {
        LayerState layerState = state.getLayer(layer);
        Message.ControlRequest request =
                new Message.ControlRequest(layer, type, token, layerState.getAppliedIndex(), payload);
        if (state.isLeader(layer)) {
            onRequest(request);
        } else if (layerState.getLeaderId() != ClusterView.NO_NODE) {
            state.getContext().send(layerState.getLeaderId(), request);
        }
    }

    public void onRequest(Message.ControlRequest request) {
        if (request.type() == EntryType.MEMBERSHIP) {
            membershipProposer.accept(MembershipChange.decode(ByteBuffer.wrap(request.payload())));
            return;
        }
        // An entry at or below the requester's applied index reached it inside a snapshot, so it needs another.
        if (state.isLeader(request.layer())
                && state.getLog(request.layer())
                                .findControlEntry(request.type(), request.token(), request.appliedIndex())
                        == 0
                && (request.type() != EntryType.HANDOFF_INTENT || isHandoffReady.getAsBoolean())) {
            leaders.apply(request.layer()).appendControlEntry(request.type(), request.token(), request.payload());
        }
    }
}
