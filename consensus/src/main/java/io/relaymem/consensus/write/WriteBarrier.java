package io.relaymem.consensus.write;

import io.relaymem.consensus.request.WriteDecision;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.consensus.request.WriteSubmission;
import java.util.OptionalLong;

/**
 * Finds out when this node's writes with an unknown outcome are decided. It is routed as a write with an empty command,
 * which the leader does not append, but answers once it has applied all that it had appended.
 *
 * <p>An earlier attempt cannot commit after that: a leader takes a node's forwards only in ascending order, and has then
 * applied an entry of its own epoch, which supersedes the logs of earlier leaders.
 */
final class WriteBarrier implements WriteSubmission {
    private static final byte[] EMPTY_COMMAND = {};

    private long trackedCount;

    /** The number of tracked writes that the latest round follows. */
    private long coveredCount;

    private boolean isRoundOpen;
    private long deadlineNanos;
    private volatile long decidedIndex;
    private volatile long decidedCount;

    static boolean isBarrier(WriteSubmission submission) {
        return submission.getCommand().length == 0;
    }

    /** Tracks a write that this node will not route again. */
    WriteDecision trackWrite() {
        long writeNumber = ++trackedCount;
        return () -> decidedCount >= writeNumber ? OptionalLong.of(decidedIndex) : OptionalLong.empty();
    }

    /** Returns whether a round is needed. If so, the caller must route this barrier. */
    boolean tryStartRound(long roundDeadlineNanos) {
        if (isRoundOpen || decidedCount == trackedCount) {
            return false;
        }
        isRoundOpen = true;
        coveredCount = trackedCount;
        deadlineNanos = roundDeadlineNanos;
        return true;
    }

    @Override
    public void complete(WriteOutcome outcome) {
        isRoundOpen = false;
        if (outcome instanceof WriteOutcome.Applied applied) {
            decidedIndex = applied.index();
            decidedCount = coveredCount;
        }
    }

    @Override
    public long getNamespaceHash() {
        return 0;
    }

    @Override
    public byte[] getCommand() {
        return EMPTY_COMMAND;
    }

    @Override
    public boolean isForwardable() {
        return true;
    }

    @Override
    public long getDeadlineNanos() {
        return deadlineNanos;
    }
}
