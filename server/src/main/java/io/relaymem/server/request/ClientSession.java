package io.relaymem.server.request;

import com.google.common.base.Preconditions;
import io.relaymem.api.RequestException;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyFormat;
import io.relaymem.server.reply.ReplyOutput;
import io.relaymem.server.reply.ReplyQueue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One connection without its socket: its unanswered requests, their order and their limits. */
public final class ClientSession {
    public static final int MAX_OPEN_REPLIES = 2_048;

    private static final long MAX_REQUEST_HEAP_BYTES = 16 << 20;

    /** High, because many Redis clients send a whole pipeline before they read its first reply. */
    private static final long MAX_REPLY_BYTES = 32 << 20;

    /** What a session needs of its connection. */
    public interface Transport {
        /** Requests that the replies are sent, and {@link #resumeRecalls} is called, at the end of the iteration. */
        void scheduleFlush();

        /** Returns whether requests may be waiting in the socket, because the node does not read it. */
        boolean isInputPaused();

        boolean isClosed();

        /** Fills {@code slot}, now or later, with a redirect to the cluster that owns {@code namespace}. Returns false outside a fleet. */
        default boolean redirectToOwner(ReplyQueue.Slot slot, ReplyFormat format, byte[] namespace) {
            return false;
        }
    }

    /** Changes only while the session has no open request. */
    RequestScheduler scheduler;

    final Transport transport;
    final ReplyQueue replies;
    final NamespaceOrder order = new NamespaceOrder();
    final PipelineCredit credit;
    final RecallQueue.Share share = new RecallQueue.Share(RecallQueue.CONNECTION_BASE_NANOS);

    // The state of RequestAdmission.
    int inFlightCount;
    long inFlightBytes;
    long refuseUntilNanos;

    private final ReplyOutput output;
    private final ArrayList<PendingRecall> suspendedRecalls = new ArrayList<>();
    private long suspensionStartNanos;

    /** The recalls that wait for a worker or run on one. Null while there is none, so that an idle session stays small. */
    private @Nullable Set<PendingRecall> workerRecalls;

    public ClientSession(RequestScheduler scheduler, Transport transport, ReplyOutput output) {
        this.scheduler = scheduler;
        this.transport = transport;
        this.output = output;
        replies = new ReplyQueue(output);
        refuseUntilNanos = scheduler.refreshTime();
        credit = new PipelineCredit(scheduler.getNowNanos());
    }

    /** Returns whether the connection must stop reading requests, and if so records that backpressure. */
    public boolean checkBackpressure() {
        boolean isFull = replies.getOpenSlotCount() >= MAX_OPEN_REPLIES
                || (order.hasBlockedRequests() && scheduler.admission.exceedsMemoryShare(this))
                || inFlightBytes >= MAX_REQUEST_HEAP_BYTES
                || getUnsentBytes() >= MAX_REPLY_BYTES
                // A request that is read before a suspension ends would get the credit for all of it.
                || !suspendedRecalls.isEmpty();
        if (isFull) {
            credit.recordBackpressure(scheduler.getNowNanos());
        }
        return isFull;
    }

    /** Returns whether no further request is executed until the client reads replies. */
    public boolean isWaitingForClient() {
        return !suspendedRecalls.isEmpty() || getUnsentBytes() >= MAX_REPLY_BYTES;
    }

    /** Moves the session to the loop of {@code target}. It must have no open request. */
    public void setScheduler(RequestScheduler target) {
        Preconditions.checkState(inFlightCount == 0, "inFlightCount is %s, expected 0", inFlightCount);
        scheduler = target;
    }

    public int getOpenReplyCount() {
        return replies.getOpenSlotCount();
    }

    /** Returns whether a reply was reserved and has not been passed to the output. */
    public boolean hasOpenReplies() {
        return replies.getOpenSlotCount() > 0;
    }

    public long getUnsentBytes() {
        return output.getQueuedBytes() + replies.getHeldBytes();
    }

    /** Reserves the position of a reply that {@link #completeReply} provides later. */
    public ReplyQueue.Slot reserveReply(ReplyFormat format) {
        return replies.reserveSlot(format.isOrdered());
    }

    public void completeReply(ReplyQueue.Slot slot, Consumer<ReplyBuffer> encoder) {
        ReplyBuffer buffer = scheduler.beginReply();
        encoder.accept(buffer);
        replies.fillSlot(slot, buffer);
        transport.scheduleFlush();
    }

    public void completeWithError(ReplyQueue.Slot slot, ReplyFormat format, RequestException error) {
        scheduler.getCounters().countError(error.getCode());
        completeReply(slot, buffer -> format.encodeError(buffer, error.getCode(), error.getMessage()));
    }

    /** Queues the suspended recalls whose replies now have space. */
    public void resumeRecalls() {
        if (!suspendedRecalls.isEmpty() && suspendedRecalls.removeIf(this::tryResumeRecall)) {
            suspendedRecalls.trimToSize();
            long nowNanos = scheduler.getNowNanos();
            credit.recordSuspension(nowNanos - suspensionStartNanos, nowNanos);
            suspensionStartNanos = nowNanos;
        }
    }

    /** Discards the held replies and all later ones. The unanswered requests still release what they occupy. */
    public void close() {
        replies.close();
        cancelWorkerRecalls(_ -> true);
        transport.scheduleFlush();
    }

    /** Ends the recalls whose formats meet {@code condition} with an error, if they wait for a worker or scan on one. */
    public void cancelWorkerRecalls(Predicate<ReplyFormat> condition) {
        if (workerRecalls != null) {
            workerRecalls.stream()
                    .filter(recall -> condition.test(recall.format))
                    .forEach(recall -> recall.cancelled = true);
        }
    }

    void addWorkerRecall(PendingRecall recall) {
        if (workerRecalls == null) {
            workerRecalls = new HashSet<>();
        }
        workerRecalls.add(recall);
    }

    void removeWorkerRecall(PendingRecall recall) {
        if (workerRecalls != null && workerRecalls.remove(recall) && workerRecalls.isEmpty()) {
            workerRecalls = null;
        }
    }

    /** Held replies do not count against the recall that they wait for; that would be a deadlock. */
    boolean hasSpaceForReply(PendingRecall recall) {
        long heldBytes = replies.isNext(recall.slot) ? 0 : replies.getHeldBytes();
        return output.getQueuedBytes() + heldBytes < MAX_REPLY_BYTES;
    }

    /** Keeps {@code recall} until the client has read enough of the earlier replies. */
    void suspendRecall(PendingRecall recall) {
        if (suspendedRecalls.isEmpty()) {
            suspensionStartNanos = scheduler.getNowNanos();
        }
        suspendedRecalls.add(recall);
    }

    private boolean tryResumeRecall(PendingRecall recall) {
        boolean hasSpace = hasSpaceForReply(recall);
        if (hasSpace) {
            scheduler.recalls.enqueueRecall(recall);
        }
        return hasSpace;
    }
}
