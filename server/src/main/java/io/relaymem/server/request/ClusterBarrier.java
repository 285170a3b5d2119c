package io.relaymem.server.request;

import io.relaymem.api.RecallRequest;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.Refusal;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Completes {@code result} with the value of {@code reader} once this node has applied every write that was acknowledged before.
 * Both run on the replica's thread, which a dependent stage must leave.
 */
public record ClusterBarrier<T>(long deadlineNanos, Supplier<T> reader, CompletableFuture<T> result)
        implements ReadSubmission {
    @Override
    public long getNamespaceHash() {
        return ALL_NAMESPACES;
    }

    @Override
    public long getMinIndex() {
        return RecallRequest.LINEARIZABLE;
    }

    @Override
    public boolean namesIndex(LongPredicate condition) {
        return false;
    }

    @Override
    public boolean mayHaveDueMemory(long timeMs) {
        return false;
    }

    @Override
    public long getDeadlineNanos() {
        return deadlineNanos;
    }

    @Override
    public void allow() {
        result.complete(reader.get());
    }

    @Override
    public void refuse(Refusal refusal) {
        result.completeExceptionally(Refusals.getError(refusal));
    }
}
