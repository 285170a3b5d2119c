package io.relaymem.consensus.read;

import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.Membership;

/**
 * The nodes whose replies count together: the voters of one configuration, which each of them holds as its latest durable one. A
 * majority of them then includes a node that holds any write of that, an earlier or the next configuration. A later one would need the
 * next to be durable on one of them. An excluded voter does not count: it need not know of a rejoin through a recovery quorum.
 */
record BarrierVoters(Membership membership, int reportedMask) {
    static BarrierVoters readLatest(ReplicaState state) {
        return new BarrierVoters(state.getDurableMembership(), state.getReportedVoterMask());
    }

    boolean countsReply(int nodeId, Message.BarrierReply reply) {
        return membership.isVoter(nodeId) && !membership.isExcluded(nodeId) && reply.voterMask() == reportedMask;
    }
}
