package io.relaymem.server.request;

import io.relaymem.api.RecallRequest;
import io.relaymem.consensus.request.ReadSubmission;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.engine.query.ListCursor;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A recall that waits for its read barrier or its condition, and then for its execution. */
final class PendingRecall extends PendingRequest implements ReadSubmission, RecallQueue.Entry {
    final RecallRequest request;

    @Nullable
    Refusal refusal;

    /** Whether the recall has passed its barrier and waits only for the execution of its predecessor. */
    boolean deferred;

    /** Null if the replica decides when the recall runs. */
    final @Nullable RecallCondition condition;

    /** Whether the request stays open after the reply of the next execution. */
    boolean provisional;

    /** Set when a worker is assigned, from the earlier recalls of this kind and namespace. 0 if none is known. */
    long expectedWorkerNanos;

    /** Whether the client no longer waits for the result. A worker reads it between the steps of a scan. */
    volatile boolean cancelled;

    private long minIndex;

    PendingRecall(RequestContext context, RecallRequest request, @Nullable RecallCondition condition) {
        super(context, 2 * context.wireBytes());
        this.condition = condition;
        this.request = request;
        this.minIndex = ListCursor.computeMinIndex(request);
    }

    @Override
    public RecallRequest getRequest() {
        return request;
    }

    /** Raises {@code min_index} to {@code index}. A linearizable recall includes every answered write without that. */
    void requireIndex(long index) {
        if (minIndex >= 0) {
            minIndex = Math.max(minIndex, index);
        }
    }

    /**
     * Returns whether the wait for a worker has left too little time to finish. Under overload, the oldest recall always has
     * little time left, so the workers would otherwise finish none. One that has hardly waited starts whatever its size.
     */
    boolean isTooLateForWorker(long nowNanos) {
        return getDeadlineNanos() - nowNanos < expectedWorkerNanos * 3 / 2
                && nowNanos - queuedNanos > expectedWorkerNanos / 4;
    }

    @Override
    public long getMinIndex() {
        return minIndex;
    }

    @Override
    public boolean namesIndex(LongPredicate condition) {
        return session.scheduler.replica.getEngine().getSlotTable().namesOwnIndex(request, condition);
    }

    @Override
    public boolean mayHaveDueMemory(long timeMs) {
        return session.scheduler.replica.getEngine().mayHaveDueMemory(request.namespace(), timeMs);
    }

    @Override
    public void allow() {
        completions.add(this);
    }

    @Override
    public void refuse(Refusal reason) {
        refusal = reason;
        completions.add(this);
    }
}
