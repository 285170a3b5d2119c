package io.relaymem.consensus.snapshot;

import io.relaymem.consensus.state.ReplicaContext;
import io.relaymem.consensus.view.Membership;

/**
 * Schedules each node once per interval, at evenly spaced offsets of the wall clock, so that restarts do not align the
 * nodes. A wrong clock only shifts its node's offset.
 */
record StaggeredSchedule(long intervalMs, ReplicaContext context) {
    /** Returns whether a scheduled time of this node lies between the two times. With an interval of 0, one always does. */
    boolean isDueBetween(long firstMs, long secondMs) {
        return intervalMs == 0 || getIntervalNumber(firstMs) != getIntervalNumber(secondMs);
    }

    private long getIntervalNumber(long wallClockMs) {
        Membership membership = context.getMembership();
        int memberMask = membership.voterMask() | membership.learnerMask();
        int rank = Membership.getRank(memberMask, context.getNodeId());
        return Math.floorDiv(wallClockMs - intervalMs * rank / Integer.bitCount(memberMask), intervalMs);
    }
}
