package io.relaymem.server.request;

import com.google.common.base.Preconditions;
import io.netty.buffer.ByteBuf;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.api.vector.VectorType;
import io.relaymem.consensus.request.NamespaceHashes;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.WriteCodec;
import io.relaymem.engine.WriteStatus;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyQueue;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes the data requests of one loop from admission to reply, without sockets, threads or a clock of its own. Requests
 * go to the replica and come back in batches. An iteration accepts requests, and then calls {@link #flushSubmissions},
 * {@link #executeRequests} and {@link #endIteration}. Methods run on the loop unless they say otherwise.
 */
public final class RequestScheduler {
    /** The longest wait with open requests, so that {@link RequestTimeout} observes when the loop wakes up late. */
    private static final long OPEN_REQUEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    final ReplicaPort replica;
    final ClientBudget budget;
    final RequestPorts ports;
    final RequestTimeout timeout;
    final RequestAdmission admission;
    final RecallScheduler recalls;

    /** Only the replica's thread uses it. */
    final BatchQueue<PendingRequest> completions;

    private final ConditionalRecalls conditionalRecalls;
    private final LargeWriteThrottle largeWrites;
    private final ReplyBuffer replyBuffer = new ReplyBuffer();
    private final RequestCounters counters = new RequestCounters();
    private final ArrayDeque<PendingRequest> unblockedRequests = new ArrayDeque<>();
    private final BatchQueue<PendingRequest> submissions;
    private long nowNanos;

    public RequestScheduler(ReplicaPort replica, ClientBudget budget, RequestPorts ports) {
        this.replica = replica;
        this.budget = budget;
        this.ports = ports;
        nowNanos = ports.clock().getAsLong();
        timeout = new RequestTimeout(nowNanos);
        admission = new RequestAdmission(budget, nowNanos);
        submissions = new BatchQueue<>(ports.replicaLoop(), this::submitToReplica);
        completions = new BatchQueue<>(ports.loop(), this::handleCompletions);
        recalls = new RecallScheduler(this);
        conditionalRecalls = new ConditionalRecalls(this);
        largeWrites = new LargeWriteThrottle(nowNanos);
    }

    public RequestCounters getCounters() {
        return counters;
    }

    /** Returns whether any request still counts against the limits of admission. */
    public boolean hasAdmittedRequests() {
        return !admission.isEmpty();
    }

    /** Returns how long the last recall waited for the loop's time, or 0 if none waits now. */
    public long getQueueDelayNanos() {
        return recalls.hasQueuedRecalls() ? recalls.getLastDelayNanos() : 0;
    }

    /** Returns why a request must be refused, or null. It needs only the namespace, so the rest need not be parsed. */
    public @Nullable RequestException findRefusal(ClientSession session, RequestKind kind, byte[] namespace) {
        return replica.isLoaded()
                ? admission.findRefusal(session, kind, namespace, nowNanos)
                : PreallocatedErrors.LOADING;
    }

    /** Returns the type in which writes store their vectors. */
    public VectorType getVectorType() {
        return replica.getEngine().getSettings().getWriteVectorType();
    }

    /** Throws if the log entry of {@code request} needs a higher cluster version than this node has applied. */
    public void requireClusterVersion(Request request) {
        String feature = request instanceof WriteRequest write ? write.findVersion2Feature() : null;
        if (feature != null) {
            replica.requireClusterVersion(2, feature);
        }
    }

    /**
     * Accepts a request for which {@link #findRefusal} returned null.
     *
     * @param command the encoding of a write, if another thread has computed it
     */
    public void acceptRequest(RequestContext context, Request request, byte @Nullable [] command) {
        PendingRequest pending = switch (request) {
            case WriteRequest write ->
                new PendingWrite(context, write, command == null ? WriteCodec.encode(write, getVectorType()) : command);
            case RecallRequest recall -> new PendingRecall(context, recall, /* condition= */ null);
        };
        admitRequest(pending);
        if (!pending.ordered || pending.session.order.addRequest(pending)) {
            // A task of this iteration may have unblocked an earlier request, which must reach the replica first.
            unblockedRequests.add(pending);
            startUnblockedRequests();
        }
    }

    /**
     * Like {@link #acceptRequest}, but executes {@code recall} on this node's applied state when {@code condition} allows it,
     * without visiting the replica. The condition is responsible for freshness and for {@code min_index}.
     */
    public void acceptLocalRecall(RequestContext context, RecallRequest recall, RecallCondition condition) {
        Preconditions.checkArgument(!context.format().isOrdered(), "a local recall needs an unordered format");
        PendingRecall pending = new PendingRecall(context, recall, condition);
        admitRequest(pending);
        counters.countProbedRecall();
        conditionalRecalls.pollCondition(pending);
    }

    /** Reports that partitions have advanced, to at most {@code index}, for a waiting {@link RecallCondition}. Any thread may call it. */
    public void onApplied(long index) {
        if (conditionalRecalls.recordAppliedIndex(index)) {
            ports.loop().execute(() -> {});
        }
    }

    /**
     * Applies entries for which a {@link RecallCondition} waits, instead of blocking until another thread has. Returns whether it
     * found any. See journal/applying-beside-recalls.md.
     */
    public boolean tryApplyAwaitedEntries() {
        PendingRecall recall = conditionalRecalls.findOldestRecall();
        return recall != null && replica.tryApplyEntries(NamespaceHashes.getSlot(recall.namespaceHash));
    }

    /** Makes every admitted request end within the longest timeout from now, whatever its {@link PipelineCredit}. */
    public void beginStop() {
        timeout.beginStop(refreshTime());
    }

    /** Passes this iteration's new requests to the replica. */
    public void flushSubmissions() {
        refreshTime();
        submissions.flush();
    }

    /** Returns the requests that the replica has decided to this loop. Runs on the replica's loop. */
    public void flushCompletions() {
        completions.flush();
    }

    /** Executes recalls for about {@code timeSliceNanos}, and starts the requests that waited for finished ones. */
    public void executeRequests(long timeSliceNanos) {
        refreshTime();
        conditionalRecalls.pollConditions();
        largeWrites.sendDueReplies(nowNanos);
        recalls.executeRecalls(timeSliceNanos);
        startUnblockedRequests();
    }

    /** Returns the nanoseconds for which the loop may block, at most {@code maxWaitNanos}. */
    public long endIteration(long maxWaitNanos) {
        refreshTime();
        long waitNanos = Math.min(maxWaitNanos, computeWaitNanos());
        timeout.endIteration(nowNanos, waitNanos);
        return waitNanos;
    }

    /** Returns the time of the last {@link #refreshTime}. */
    public long getNowNanos() {
        return nowNanos;
    }

    /** Returns the duration of this iteration at the last {@link #refreshTime}, including a late wake-up. */
    public long getIterationNanos() {
        return nowNanos - timeout.getIterationStartNanos();
    }

    public long refreshTime() {
        nowNanos = ports.clock().getAsLong();
        timeout.recordActivity(nowNanos);
        return nowNanos;
    }

    void failRequest(PendingRequest request, RequestException error) {
        // The slot was sealed after the request's arrival.
        boolean isRedirected = error.getCode() == ErrorCode.WRONG_CLUSTER
                && request.session.transport.redirectToOwner(
                        request.slot, request.format, request.getRequest().namespace());
        if (!isRedirected) {
            request.session.completeWithError(request.slot, request.format, error);
        }
        finishRequest(request, /* served= */ !error.getCode().isRetryable());
    }

    /** Returns whether the token of {@code request} still permits it, and otherwise fails it. */
    boolean authorizeRequest(PendingRequest request) {
        try {
            request.accessCheck.checkAccess(request.getRequest().namespace(), request.kind.isWrite());
            return true;
        } catch (RequestException e) {
            failRequest(request, e);
            return false;
        }
    }

    /** Returns the buffer for one reply. All connections of the loop share it, so it discards what a failed reply has left. */
    ReplyBuffer beginReply() {
        replyBuffer.clear();
        return replyBuffer;
    }

    /** Answers {@code request} with what was encoded since {@link #beginReply}. */
    void sendEncodedReply(PendingRequest request) {
        request.session.replies.fillSlot(selectSlot(request), replyBuffer);
        handleSentReply(request);
    }

    /** Answers {@code request} with {@code reply}, and takes ownership of it. */
    void sendReply(PendingRequest request, ByteBuf reply) {
        request.session.replies.fillSlot(selectSlot(request), reply);
        handleSentReply(request);
    }

    private static ReplyQueue.Slot selectSlot(PendingRequest request) {
        return request instanceof PendingRecall recall && recall.provisional
                ? request.session.reserveReply(request.format)
                : request.slot;
    }

    private void handleSentReply(PendingRequest request) {
        request.session.transport.scheduleFlush();
        if (request instanceof PendingRecall recall && recall.provisional) {
            conditionalRecalls.pollCondition(recall);
        } else {
            if (!(request instanceof PendingWrite write && write.outcome instanceof WriteOutcome.Redirected)) {
                counters.countSuccess(request.kind);
            }
            finishRequest(request, /* served= */ true);
        }
    }

    /** Releases what an answered request occupied, and unblocks its successors. */
    private void finishRequest(PendingRequest request, boolean served) {
        admission.removeRequest(request);
        counters.countRequest(request.kind, nowNanos - request.receivedNanos);
        if (request.ordered) {
            if (!request.slot.isHeld()) {
                request.session.credit.recordStep(served, nowNanos);
            }
            request.session.credit.removeOrderedRequest();
            if (request.predecessor == null && request.successor instanceof PendingRecall next && next.deferred) {
                recalls.resumeDeferredRecall(next);
            }
            request.session.order.removeRequest(request, unblockedRequests);
        }
    }

    private long computeWaitNanos() {
        if (recalls.hasQueuedRecalls() || !submissions.isEmpty()) {
            return 0;
        }
        long conditionWaitNanos = conditionalRecalls.prepareWait(nowNanos);
        return admission.hasOpenRequests() ? Math.min(conditionWaitNanos, OPEN_REQUEST_WAIT_NANOS) : Long.MAX_VALUE;
    }

    private void startUnblockedRequests() {
        for (PendingRequest request = unblockedRequests.poll(); request != null; request = unblockedRequests.poll()) {
            request.updateDeadline();
            if (request.followsUnknownOutcome) {
                failRequest(request, PreallocatedErrors.PREDECESSOR_UNDECIDED);
            } else if (request.isTooLateForReplica(nowNanos)) {
                // Through the replica, each request of a dependent chain would take another iteration.
                failRequest(request, PreallocatedErrors.OVERLOADED);
            } else if (authorizeRequest(request)) {
                startRequest(request);
            }
        }
    }

    private void startRequest(PendingRequest request) {
        request.queuedNanos = nowNanos;
        if (request instanceof PendingRecall recall && request.ordered) {
            recall.requireIndex(request.session.order.getLastWriteIndex());
        }
        submissions.add(request);
    }

    private void submitToReplica(List<PendingRequest> requests) {
        long submissionNanos = ports.clock().getAsLong();
        // The loop writes this object's cache line all the time.
        ReplicaPort target = replica;
        for (PendingRequest request : requests) {
            if (request.isTooLateForReplica(submissionNanos)) {
                request.refuse(Refusal.OVERLOADED);
                continue;
            }
            switch (request) {
                case PendingRecall recall -> target.submitRead(recall);
                case PendingWrite write -> target.submitWrite(write);
            }
        }
    }

    private void handleCompletions(List<PendingRequest> requests) {
        refreshTime();
        for (PendingRequest request : requests) {
            switch (request) {
                case PendingRecall recall -> handleRecallDecision(recall);
                case PendingWrite write -> handleWriteOutcome(write);
            }
        }
    }

    private void handleRecallDecision(PendingRecall recall) {
        if (recall.refusal == null) {
            recalls.enqueueRecall(recall);
        } else {
            handleRefusal(recall, recall.refusal);
        }
    }

    private void handleWriteOutcome(PendingWrite write) {
        switch (Objects.requireNonNull(write.outcome)) {
            case WriteOutcome.Applied applied -> handleAppliedWrite(write, applied);
            case WriteOutcome.Redirected(int leader) -> {
                counters.countRedirect();
                write.format.encodeRedirect(beginReply(), write.request.namespace(), replica.getNodeAddress(leader));
                sendEncodedReply(write);
            }
            case WriteOutcome.Refused(Refusal refusal) -> {
                if (refusal == Refusal.OUTCOME_UNKNOWN) {
                    write.session.order.markUnknownOutcome(write);
                    admission.recordUnknownOutcome(write, nowNanos);
                }
                handleRefusal(write, refusal);
            }
        }
    }

    private void handleAppliedWrite(PendingWrite write, WriteOutcome.Applied applied) {
        admission.recordDelay(write.kind, nowNanos - write.queuedNanos, nowNanos);
        if (write.isForwardable()) {
            write.session.order.recordWriteIndex(applied.index());
        }
        WriteStatus status = WriteStatus.fromCode(applied.status());
        if (status != WriteStatus.OK) {
            failRequest(write, status.toException(write.request, applied.count()));
        } else if (LargeWriteThrottle.isLargeWrite(write)) {
            largeWrites.addReply(write, () -> sendWriteResult(write, applied), nowNanos);
        } else {
            sendWriteResult(write, applied);
        }
    }

    private void sendWriteResult(PendingWrite write, WriteOutcome.Applied applied) {
        write.format.encodeWriteResult(beginReply(), applied.epoch(), applied.index(), applied.count());
        sendEncodedReply(write);
    }

    private void handleRefusal(PendingRequest request, Refusal refusal) {
        admission.recordReplicaRefusal(request, nowNanos);
        failRequest(request, PreallocatedErrors.getError(refusal));
    }

    private void admitRequest(PendingRequest pending) {
        admission.addRequest(pending);
        largeWrites.recordRequest(pending);
        if (!(pending.getRequest() instanceof RecallRequest.ListNamespaces)) {
            counters.getNamespaceSampler().recordRequest(pending.getRequest().namespace(), nowNanos);
        }
    }
}
