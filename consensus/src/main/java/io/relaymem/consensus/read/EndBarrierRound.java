package io.relaymem.consensus.read;

import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.message.Message;
import io.relaymem.consensus.state.ReplicaState;
import io.relaymem.consensus.view.DiskStatus;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable end positions that current nodes reported in one round. The highest of any majority is a barrier, so late
 * replies can lower it. They also reveal commits, so that a recall need not wait for the leader's message.
 */
final class EndBarrierRound {
    private static final long[] NO_NAMESPACES = {};

    private record Report(int nodeId, Position end, boolean acknowledged) {}

    private final ReplicaState state;
    private final int majority;
    private final long roundId;

    /** In ascending order of position. */
    private final List<Report> reports = new ArrayList<>();

    EndBarrierRound(ReplicaState state, long roundId) {
        this.state = state;
        this.majority = state.getContext().config().getMajority();
        this.roundId = roundId;
    }

    EndBarrierRound createSuccessor() {
        return new EndBarrierRound(state, roundId + 1);
    }

    Message.Barrier createRequest() {
        return new Message.Barrier(roundId, NO_NAMESPACES);
    }

    void onReply(int nodeId, Message.BarrierReply reply) {
        if (reply.roundId() == roundId && reply.status() == DiskStatus.CURRENT) {
            discardReply(nodeId);
            int index = reports.size();
            while (index > 0 && !reply.durableEnd().isAtLeast(reports.get(index - 1).end)) {
                index--;
            }
            reports.add(index, new Report(nodeId, reply.durableEnd(), reply.acknowledged()));
            advanceCommitIndex();
        }
    }

    void discardReply(int nodeId) {
        reports.removeIf(report -> report.nodeId == nodeId);
    }

    /** Returns the lowest barrier so far, or null while replies are missing. */
    @Nullable
    Position getBarrier() {
        return reports.size() >= majority ? reports.get(majority - 1).end : null;
    }

    /** Applies the leader's commit rule to the same acknowledgements that the leader receives. */
    private void advanceCommitIndex() {
        for (int index = reports.size() - majority; index >= 0; index--) {
            Position position = reports.get(index).end;
            if (position.index() > state.getLayer(position.layer()).getCommitIndex()
                    && !state.isLeader(position.layer())
                    && countAcknowledgements(position) >= majority
                    && state.getLog(position.layer()).contains(position)) {
                state.getLayer(position.layer()).advanceCommitIndex(position.index());
            }
        }
    }

    private int countAcknowledgements(Position position) {
        int count = 0;
        for (Report report : reports) {
            if (report.acknowledged
                    && report.end.layer() == position.layer()
                    && report.end.epoch() == position.epoch()
                    && report.end.index() >= position.index()) {
                count++;
            }
        }
        return count;
    }
}
