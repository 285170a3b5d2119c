package io.relaymem.consensus.election;

import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.view.ClusterView;
import java.util.function.Predicate;

/**
 * Moves Raft's leadership to the lease holder before a handoff, so that the handoff redirects no client. A handoff is
 * correct under any leader, so it proceeds if the move times out.
 */
public record HandoffPreparation(ReplicaContext context, LeadershipTransfers transfers, StepDuration stepDuration) {
    /** Requests the move if it is needed. Returns the condition on later views under which the handoff proceeds. */
    public Predicate<ClusterView> startMove(ClusterView view) {
        if (!isMoveNeeded(view)) {
            return _ -> true;
        }
        transfers.requestRaftTransfer(view.leader());
        long deadlineNanos = context.getNowNanos()
                + context.getTimeouts().electionNanos() / 3
                + stepDuration.getRoundAllowanceNanos();
        return laterView -> !isMoveNeeded(laterView) || context.getNowNanos() - deadlineNanos >= 0;
    }

    private static boolean isMoveNeeded(ClusterView view) {
        return view.phase() == Phase.SHADOW
                && view.leader() != ClusterView.NO_NODE
                && view.leader() != view.layers().raftLeader();
    }
}
