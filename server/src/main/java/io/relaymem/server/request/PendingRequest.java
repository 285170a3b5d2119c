package io.relaymem.server.request;

import io.relaymem.api.Request;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.server.reply.ReplyFormat;
import io.relaymem.server.reply.ReplyQueue;
import org.jspecify.annotations.Nullable;

/**
 * An admitted data request that has no reply yet. It belongs to its connection's loop, except between its submission
 * and its completion, when the replica's thread sets the outcome.
 */
abstract sealed class PendingRequest permits PendingWrite, PendingRecall {
    final ClientConnection connection;
    final RequestKind kind;
    final ReplyFormat format;
    final ReplyQueue.Slot slot;
    final long namespaceHash;
    final long receivedNanos;
    long deadlineNanos;
    private final boolean isBacklog;
    private long replicaDeadlineNanos;

    /** An estimate of the heap that the request occupies. */
    final int heapBytes;

    /** When the request entered its current queue: that of the replica or, for a recall, that for execution. */
    long queuedNanos;

    // The state of NamespaceOrder.
    @Nullable
    PendingRequest predecessor;

    @Nullable
    PendingRequest successor;

    boolean started;
    boolean served;
    boolean followsUnknownOutcome;

    /** Shared with the predecessors and successors; null if the request never had any. */
    private @Nullable PipelineDelay pipelineDelay;

    /** The part of the pipeline's delay that preceded this request or is already in its deadline. */
    private long countedDelayNanos;

    PendingRequest(ClientConnection connection, RequestKind kind, Request request, ReplyFormat format, int wireBytes) {
        this.connection = connection;
        this.kind = kind;
        this.format = format;
        slot = connection.replies.reserveSlot(format.isOrdered());
        namespaceHash = BarrierKeys.computeNamespaceHash(request);
        receivedNanos = connection.processor.getNowNanos();
        deadlineNanos = receivedNanos + connection.processor.timeout.getTimeoutNanos() - connection.parseDelayNanos;
        isBacklog = connection.processor.timeout.hasBacklog();
        heapBytes = 384 + 2 * wireBytes;
    }

    /** Completes the request with {@code reason}, on the replica's thread. */
    public abstract void refuse(Refusal reason);

    public final long getNamespaceHash() {
        return namespaceHash;
    }

    /** Returns the time until which the replica may hold the request. Requires {@link #recordSubmission}. */
    public final long getDeadlineNanos() {
        return replicaDeadlineNanos;
    }

    /** Links this request behind {@code last}. */
    final void followRequest(PendingRequest last) {
        last.successor = this;
        predecessor = last;
        if (last.pipelineDelay == null) {
            last.pipelineDelay = new PipelineDelay(receivedNanos);
        }
        pipelineDelay = last.pipelineDelay;
        pipelineDelay.addRequest();
        countedDelayNanos = pipelineDelay.getTotalNanos();
    }

    final void leavePipeline() {
        predecessor = null;
        successor = null;
        if (pipelineDelay != null) {
            pipelineDelay.removeRequest();
        }
    }

    final void postponeDeadline(long minDeadlineNanos) {
        if (minDeadlineNanos - deadlineNanos > 0) {
            deadlineNanos = minDeadlineNanos;
        }
    }

    final void recordServed(long nowNanos) {
        served = true;
        if (pipelineDelay != null) {
            pipelineDelay.recordServedRequest(nowNanos, connection.processor.admission.isContended());
        }
    }

    /** Postpones the deadline by the time for which the client did not read its replies. */
    final void recordSuspension(long durationNanos, long nowNanos) {
        deadlineNanos += durationNanos;
        countedDelayNanos += durationNanos;
        if (pipelineDelay != null) {
            pipelineDelay.recordSuspension(durationNanos, nowNanos);
        }
    }

    /** Postpones the deadline by the {@link PipelineDelay}, once the predecessors have finished. */
    final void excludePipelineDelay() {
        if (pipelineDelay != null) {
            deadlineNanos += pipelineDelay.getTotalNanos() - countedDelayNanos;
            countedDelayNanos = pipelineDelay.getTotalNanos();
        }
    }

    /** Runs on the replica's thread. */
    final void recordSubmission(long nowNanos) {
        long maxWaitNanos = isBacklog ? RequestTimeout.BACKLOG_TIMEOUT_NANOS : Long.MAX_VALUE;
        replicaDeadlineNanos = nowNanos + Math.min(deadlineNanos - nowNanos, maxWaitNanos);
    }
}
