package io.relaymem.server.request;

import io.relaymem.api.parse.RequestKind;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.server.reply.ReplyFormat;
import io.relaymem.server.reply.ReplyQueue;
import org.jspecify.annotations.Nullable;

/**
 * An admitted data request that has no reply yet. It belongs to its connection's loop, except between its submission
 * and its completion, when the replica's thread sets the outcome.
 */
abstract sealed class PendingRequest implements ClientSubmission permits PendingWrite, PendingRecall {
    final ClientSession session;
    final RequestKind kind;
    final ReplyFormat format;
    final AccessCheck accessCheck;
    final boolean ordered;
    final ReplyQueue.Slot slot;
    final long namespaceHash;
    final long receivedNanos;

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
    boolean followsUnknownOutcome;

    /** The replica's thread must not find it through the session and the scheduler, whose fields the loop writes all the time. */
    final BatchQueue<PendingRequest> completions;

    private final long timeoutNanos;
    private final long initialCreditNanos;
    private long deadlineNanos;

    /** {@code contentBytes} estimates the heap of the parsed request and of its encoding. */
    PendingRequest(RequestContext context, int contentBytes) {
        session = context.session();
        completions = session.scheduler.completions;
        kind = context.kind();
        format = context.format();
        accessCheck = context.accessCheck();
        ordered = format.isOrdered();
        slot = session.replies.reserveSlot(ordered);
        namespaceHash = context.namespaceHash();
        receivedNanos = context.receivedNanos();
        heapBytes = 384 + contentBytes;
        if (ordered) {
            session.credit.addOrderedRequest(receivedNanos, session.scheduler.timeout.followsStall());
        }
        initialCreditNanos = session.credit.getTotalNanos();
        timeoutNanos = session.scheduler.timeout.getTimeoutNanos();
        deadlineNanos = receivedNanos + timeoutNanos;
    }

    /** Completes the request with {@code reason}, on the replica's thread. */
    public abstract void refuse(Refusal reason);

    public final long getNamespaceHash() {
        return namespaceHash;
    }

    /** Returns the request's only deadline, which does not change while the replica or a worker has the request. */
    public final long getDeadlineNanos() {
        return deadlineNanos;
    }

    /** Applies the connection's {@link PipelineCredit} to the deadline. */
    final void updateDeadline() {
        long creditNanos = Math.max(0, session.credit.getTotalNanos() - initialCreditNanos);
        deadlineNanos = session.scheduler.timeout.limitDeadline(receivedNanos + timeoutNanos + creditNanos);
    }

    /** Updates the deadline, and returns whether it has passed. */
    final boolean isExpired(long nowNanos) {
        updateDeadline();
        return nowNanos - deadlineNanos > 0;
    }

    /** With under a quarter of the timeout left, the replica would report a wait in a local queue as a lost quorum. */
    final boolean isTooLateForReplica(long nowNanos) {
        return deadlineNanos - nowNanos < timeoutNanos / 4;
    }
}
