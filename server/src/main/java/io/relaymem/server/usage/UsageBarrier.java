package io.relaymem.server.usage;

import io.relaymem.api.RecallRequest;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.request.Refusals;
import io.relaymem.server.request.RequestGateway;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Completes {@code result} once this node has applied every write that was acknowledged before. */
record UsageBarrier(long deadlineNanos, CompletableFuture<@Nullable Void> result) implements ReadSubmission {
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
        result.complete(null);
    }

    @Override
    public void refuse(Refusal refusal) {
        result.completeExceptionally(Refusals.getError(refusal));
    }

    /** Submits a barrier from any thread. Its result completes on the replica's thread, which a dependent stage must leave. */
    static CompletableFuture<@Nullable Void> submitBarrier(RequestGateway replica) {
        UsageBarrier barrier =
                new UsageBarrier(MonotonicClock.getNanos() + TimeUnit.SECONDS.toNanos(1), new CompletableFuture<>());
        if (replica.isLoaded()) {
            replica.getLoop().execute(() -> replica.submitRead(barrier));
        } else {
            barrier.result.completeExceptionally(Refusals.LOADING);
        }
        return barrier.result;
    }
}
