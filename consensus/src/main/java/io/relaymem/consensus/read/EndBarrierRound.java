package io.relaymem.consensus.read;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.state.ReplicaState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The positions that current nodes reported in one round. The highest durable end of any majority is a barrier. So is
 * the leader's commit position, if that majority shows that no later epoch has committed. Late replies can lower it.
 */
final class EndBarrierRound {

    private record Report(
            int nodeId, Position end, @Nullable Position leaderCommit) {}

    private final ReplicaState state;

    private final long roundId;

    /** In the order of arrival. */
    private final List<Report> reports = new ArrayList<>();

    private BarrierVoters voters;
    private @Nullable Position barrier;

    EndBarrierRound(ReplicaState state, long roundId) {
        this.state = state;
        this.voters = BarrierVoters.readLatest(state);
        this.roundId = roundId;
    }

    /** A request of a later round was also sent after this round's recalls arrived, so its reply counts. */
    void onReply(int nodeId, Message.BarrierReply reply) {
        if (voters.reportedMask() != state.getReportedVoterMask()) {
            voters = BarrierVoters.readLatest(state);
            reports.clear();
        }
        if (reply.roundId() - roundId >= 0
                && voters.countsReply(nodeId, reply)
                && reply.status() == DiskStatus.CURRENT
                && (getReporterMask() & (1 << nodeId)) == 0) {
            reports.add(new Report(nodeId, reply.durableEnd(), reply.leaderCommit()));
            barrier = computeBarrier();
            adoptCommit(reply.leaderCommit());
        }
    }

    void discardReply(int nodeId) {
        reports.removeIf(report -> report.nodeId == nodeId);
        barrier = computeBarrier();
    }

    /** Returns the lowest barrier so far, or null while replies are missing. */
    @Nullable
    Position getBarrier() {
        return barrier;
    }

    int getReporterMask() {
        return getNodeMask(reports.size());
    }

    int getFirstMajorityMask() {
        return getNodeMask(Math.min(voters.membership().getMajority(), reports.size()));
    }

    private int getNodeMask(int reportCount) {
        int nodeMask = 0;
        for (int index = 0; index < reportCount; index++) {
            nodeMask |= 1 << reports.get(index).nodeId;
        }
        return nodeMask;
    }

    private @Nullable Position computeBarrier() {
        Position[] ends = new Position[reports.size()];
        Arrays.setAll(ends, index -> reports.get(index).end);
        Arrays.sort(ends);
        int majority = voters.membership().getMajority();
        return ends.length >= majority ? lowerToLeaderCommit(ends[majority - 1]) : null;
    }

    private Position lowerToLeaderCommit(Position majorityEnd) {
        for (Report report : reports) {
            Position commit = report.leaderCommit;
            if (commit != null
                    && commit.layer() == majorityEnd.layer()
                    && commit.epoch() == majorityEnd.epoch()
                    && majorityEnd.isAtLeast(commit)) {
                return commit;
            }
        }
        return majorityEnd;
    }

    private void adoptCommit(@Nullable Position commit) {
        if (commit != null
                && commit.index() > state.getLayer(commit.layer()).getCommitIndex()
                && !state.isLeader(commit.layer())
                && state.getLog(commit.layer()).contains(commit)) {
            state.getLayer(commit.layer()).advanceCommitIndex(commit.index());
        }
    }
}
