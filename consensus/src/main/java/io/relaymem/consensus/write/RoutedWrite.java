package io.relaymem.consensus.write;

import io.relaymem.consensus.log.Position;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.request.WriteSubmission;
import io.relaymem.consensus.time.TimeConfirmation;
import org.jspecify.annotations.Nullable;

/** A write that this node has not answered yet. */
final class RoutedWrite {
    /** The {@link #requiredEpoch} of a write that any epoch may append. */
    static final long ANY_EPOCH = 0;

    final WriteSubmission submission;
    final long namespaceHash;
    final long holdEndNanos;

    /** The history epoch to which a peer forwarded the write. */
    final long requiredEpoch;

    /** The round that must confirm the leader's time before the write is appended. */
    long timeRound = TimeConfirmation.NO_ROUND;

    /** An estimate of the stored bytes that the command's updates rewrite. */
    long rewrittenBytes;

    /** The index of the write's entry in its layer, while it is appended. */
    long index;

    /** The position of that entry if it is larger than a batch. */
    @Nullable
    Position largeEntryPosition;

    /** Whether an earlier forward went unanswered, so that a refusal could be false. */
    boolean possiblyCommitted;

    boolean isAnswered;

    private final WriteBarrier barrier;
    private final long deadlineNanos;

    RoutedWrite(WriteSubmission submission, long holdEndNanos, long requiredEpoch, WriteBarrier barrier) {
        this.barrier = barrier;
        this.submission = submission;
        this.namespaceHash = submission.getNamespaceHash();
        this.deadlineNanos = submission.getDeadlineNanos();
        this.holdEndNanos = holdEndNanos;
        this.requiredEpoch = requiredEpoch;
    }

    /** Ignores the result of a committed write that arrives after its deadline. */
    void answer(WriteOutcome outcome) {
        if (!isAnswered) {
            isAnswered = true;
            if (outcome instanceof WriteOutcome.Refused(Refusal refusal) && refusal == Refusal.OUTCOME_UNKNOWN) {
                submission.onUnknownOutcome(barrier::trackWrite);
            }
            submission.complete(outcome);
        }
    }

    void refuse(Refusal refusal) {
        answer(new WriteOutcome.Refused(possiblyCommitted ? Refusal.OUTCOME_UNKNOWN : refusal));
    }

    /** Refuses a write that is in no log, and returns true, if it has waited too long. */
    boolean refuseIfHeldTooLong(long nowNanos, Refusal refusal) {
        boolean expired = nowNanos - holdEndNanos >= 0 || nowNanos - deadlineNanos >= 0;
        if (expired) {
            refuse(refusal);
        }
        return expired;
    }

    /** Gives up on a write that may be in a log, and returns true, if its deadline has passed. */
    boolean abandonIfPastDeadline(long nowNanos) {
        boolean expired = nowNanos - deadlineNanos >= 0;
        if (expired) {
            refuse(Refusal.OUTCOME_UNKNOWN);
        }
        return expired;
    }
}
