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
    private final long deadlineNanos;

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

    PendingRequest(ClientConnection connection, RequestKind kind, Request request, ReplyFormat format, int wireBytes) {
        this.connection = connection;
        this.kind = kind;
        this.format = format;
        slot = connection.replies.reserveSlot(format.isOrdered());
        namespaceHash = BarrierKeys.computeNamespaceHash(request);
        receivedNanos = connection.processor.getNowNanos();
        deadlineNanos = receivedNanos + connection.processor.timeout.getTimeoutNanos() - connection.parseDelayNanos;
        heapBytes = 384 + 2 * wireBytes;
    }

    /** Completes the request with {@code reason}, on the replica's thread. */
    public abstract void refuse(Refusal reason);

    public final long getNamespaceHash() {
        return namespaceHash;
    }

    public final long getDeadlineNanos() {
        return deadlineNanos;
    }
}
