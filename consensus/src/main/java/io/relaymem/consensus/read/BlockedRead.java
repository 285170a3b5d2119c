package io.relaymem.consensus.read;

import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.state.ReplicaState;
import org.jspecify.annotations.Nullable;

/** A linearizable recall that has its barrier, and waits for entries to arrive or to be applied. */
final class BlockedRead {
    final ReadSubmission submission;
    final long blockedNanos;

    private final EndBarrierRound round;

    /** The last of the round's barriers that this node's end position has reached. */
    private @Nullable Position reachedBarrier;

    /** The lowest position known to make the recall fresh once it is applied. */
    private @Nullable Position target;

    BlockedRead(ReadSubmission submission, EndBarrierRound round, long blockedNanos) {
        this.submission = submission;
        this.round = round;
        this.blockedNanos = blockedNanos;
    }

    void offerTarget(Position position) {
        if (target == null || target.isAtLeast(position)) {
            target = position;
        }
    }

    /** Returns whether applying {@code position} makes the recall fresh. */
    boolean isFreshAt(Position position) {
        return target != null && position.isAtLeast(target);
    }

    /** Lowers the target if this node's {@code end} position has reached a new barrier of the recall's round. */
    void updateTarget(ReplicaState state, Position end) {
        Position barrier = round.getBarrier();
        if (barrier != null
                && (reachedBarrier == null || barrier.compareTo(reachedBarrier) != 0)
                && end.isAtLeast(barrier)) {
            offerTarget(LastWrites.find(state, submission.getNamespaceHash(), barrier));
            reachedBarrier = barrier;
        }
    }
}
