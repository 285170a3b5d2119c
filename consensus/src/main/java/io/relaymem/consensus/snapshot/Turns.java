package io.relaymem.consensus.snapshot;

import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.view.Membership;

/**
 * Gives each node one turn per interval, evenly spaced by the wall clock, so that restarts do not bring the nodes' turns
 * together. A wrong clock only moves a turn.
 */
record Turns(long intervalMs, ReplicaContext context) {
    /** Returns whether a turn of this node lies between the two times. With an interval of 0, one always does. */
    boolean hasTurnBetween(long firstMs, long secondMs) {
        return intervalMs == 0 || getTurnNumber(firstMs) != getTurnNumber(secondMs);
    }

    private long getTurnNumber(long wallClockMs) {
        Membership membership = context.getMembership();
        int memberMask = membership.voterMask() | membership.learnerMask();
        int rank = Membership.getRank(memberMask, context.getNodeId());
        return Math.floorDiv(wallClockMs - intervalMs * rank / Integer.bitCount(memberMask), intervalMs);
    }
}
