package io.relaymem.server.request;

import io.relaymem.consensus.request.BarrierSubmission;
import io.relaymem.consensus.request.Refusal;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Completes {@code result} with the value of {@code reader} once this node has applied every write that was acknowledged before.
 * Both run on the replica's thread, which a dependent stage must leave.
 */
public record ClusterBarrier<T>(long deadlineNanos, Supplier<T> reader, CompletableFuture<T> result)
        implements BarrierSubmission {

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
        result.completeExceptionally(PreallocatedErrors.getError(refusal));
    }
}
