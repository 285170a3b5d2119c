package io.relaymem.consensus.read;

import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.state.AppliedState;
import java.util.function.LongPredicate;

/**
 * A recall whose {@code min_index} is far above a restored history. It passes the barrier of all namespaces, after which this
 * node has applied every index that a client can have got from this history. A far higher one is from a lost history.
 */
record UnassignedIndexRead(ReadSubmission read, AppliedState applied) implements ReadSubmission {
    @Override
    public long getNamespaceHash() {
        return ALL_NAMESPACES;
    }

    @Override
    public long getMinIndex() {
        return read.getMinIndex();
    }

    @Override
    public boolean namesIndex(LongPredicate condition) {
        return read.namesIndex(condition);
    }

    @Override
    public boolean mayHaveDueMemory(long timeMs) {
        return read.mayHaveDueMemory(timeMs);
    }

    @Override
    public long getDeadlineNanos() {
        return read.getDeadlineNanos();
    }

    @Override
    public void allow() {
        boolean isLost = getMinIndex() - applied.getClientIndex() > ReadBarrier.MAX_LAG;
        read.refuse(isLost ? Refusal.INDEX_LOST : Refusal.REPLICA_BEHIND);
    }

    @Override
    public void refuse(Refusal refusal) {
        read.refuse(refusal);
    }
}
