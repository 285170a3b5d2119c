package io.relaymem.consensus.write;

import io.relaymem.consensus.log.EntryType;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.port.ReplicaListener;
import io.relaymem.consensus.replication.Leader;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.time.ClusterClock;
import io.relaymem.consensus.view.ClusterView;
import java.util.function.Function;

/** Records a step of the median wall clock in the log. */
public final class WallOffsetProposer {
    private final ReplicaState state;
    private final ClusterClock clock;
    private final Function<Layer, Leader> leaders;
    private Position lastProposal = Position.ORIGIN;

    public WallOffsetProposer(ReplicaState state, ClusterClock clock, Function<Layer, Leader> leaders) {
        this.state = state;
        this.clock = clock;
        this.leaders = leaders;
    }

    /** Appends an entry if the applied offset is outdated and the previous such entry has been applied. */
    public void proposeOffset(ClusterView view) {
        if (!view.acceptsWrites() || !state.getApplied().getPosition().isAtLeast(lastProposal)) {
            return;
        }
        long appliedMs = state.getContext().ports().stateMachine().getWallOffsetMs();
        long targetMs = clock.getTargetWallOffsetMs();
        if (targetMs != appliedMs) {
            Layer layer = Layer.ofOwner(view.owner());
            leaders.apply(layer).appendControlEntry(EntryType.WALL_OFFSET, targetMs);
            lastProposal = state.getLog(layer).getEnd();
            state.getContext()
                    .reportEvent(
                            ReplicaListener.Event.WALL_CLOCK_STEPPED,
                            "stepMs=" + (targetMs - appliedMs) + " offsetMs=" + targetMs);
        }
    }
}
