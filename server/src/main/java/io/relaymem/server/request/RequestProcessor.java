package io.relaymem.server.request;

import com.google.common.base.Preconditions;
import com.google.common.util.concurrent.MoreExecutors;
import io.netty.buffer.ByteBuf;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteRequest;
import io.relaymem.api.parse.RequestKind;
import io.relaymem.consensus.request.Refusal;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.engine.WriteStatus;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.loop.BatchQueue;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyFormat;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes the data requests of one loop from admission to reply. Requests go to the replica and come back in batches,
 * which cross no thread on the replica's own loop. Methods run on this loop unless they say otherwise.
 */
public final class RequestProcessor {
    /** How long a loop executes recalls before it returns to its sockets. */
    public static final long RECALL_TIME_SLICE_NANOS = 400_000;

    /** With less time left, the replica would report a timeout in a local queue as a lost leader or quorum. */
    private static final long MIN_REPLICA_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

    /** Limits each of an iteration's two parsing phases, so that a flood of requests cannot delay heartbeats. */
    private static final long MAX_PARSING_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** The longest wait with open requests, so that {@link RequestTimeout} observes when the loop wakes up late. */
    private static final long OPEN_REQUEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    final RequestTimeout timeout = new RequestTimeout(MonotonicClock.getNanos());
    final ClientBudget budget;
    final ConnectionSet connections;
    final RequestAdmission admission;
    final RecallScheduler recalls;

    /** Runs one {@link BackgroundParse} at a time, because a parser needs several times its input's memory. */
    final Executor parseExecutor = MoreExecutors.newSequentialExecutor(ForkJoinPool.commonPool());

    private final ReplyBuffer replyBuffer = new ReplyBuffer();
    private final IoLoop loop;

    private final RequestGateway replica;
    private final RequestCounters counters = new RequestCounters();
    private final ArrayDeque<PendingRequest> unblockedRequests = new ArrayDeque<>();
    private final BatchQueue<PendingRequest> submissions;
    private final BatchQueue<PendingRequest> completions;
    private long nowNanos = MonotonicClock.getNanos();
    private boolean parsingTimed;
    private long parsingStartNanos;

    public RequestProcessor(IoLoop loop, RequestGateway replica, ClientBudget budget, RecallWorkers workers) {
        this.loop = loop;
        this.replica = replica;
        this.budget = budget;
        connections = new ConnectionSet(budget);
        admission = new RequestAdmission(budget.getRequestBytesPerLoop(), nowNanos);
        submissions = new BatchQueue<>(replica.getLoop(), this::submitToReplica);
        completions = new BatchQueue<>(loop, this::handleCompletions);
        recalls = new RecallScheduler(this, replica, workers);
        loop.scheduleRepeatedly(connections::checkTimeouts, 1_000);
    }

    public IoLoop getLoop() {
        return loop;
    }

    public RequestCounters getCounters() {
        return counters;
    }

    /** Returns why a request must be refused, or null. It needs only the namespace, so the rest need not be parsed. */
    public @Nullable RequestException findRefusal(ClientConnection connection, RequestKind kind, byte[] namespace) {
        return replica.isLoaded() ? admission.findRefusal(connection, kind, namespace, nowNanos) : Refusals.LOADING;
    }

    /** Accepts a request of {@code wireBytes} for which {@link #findRefusal} returned null. */
    public void acceptRequest(
            ClientConnection connection, RequestKind kind, Request request, ReplyFormat format, int wireBytes) {
        PendingRequest pending = switch (request) {
            case WriteRequest write -> new PendingWrite(connection, kind, write, format, wireBytes);
            case RecallRequest recall -> new PendingRecall(connection, kind, recall, format, wireBytes);
        };
        admission.addRequest(pending);
        if (!format.isOrdered() || connection.order.addRequest(pending)) {
            startRequest(pending);
        }
    }

    /**
     * Like {@link #acceptRequest}, but executes {@code recall} on this node's applied state, without a read barrier and
     * without visiting the replica. The caller is responsible for its freshness and for {@code min_index}.
     */
    public void acceptLocalRecall(
            ClientConnection connection, RequestKind kind, RecallRequest recall, ReplyFormat format, int wireBytes) {
        Preconditions.checkArgument(!format.isOrdered(), "a local recall needs an unordered format");
        PendingRecall pending = new PendingRecall(connection, kind, recall, format, wireBytes);
        admission.addRequest(pending);
        recalls.enqueueRecall(pending);
    }

    /** Accepts a request of {@code wireBytes}, or answers it with the result of {@link #findRefusal}. */
    public void admitRequest(
            ClientConnection connection, RequestKind kind, Request request, ReplyFormat format, int wireBytes) {
        RequestException refusal = findRefusal(connection, kind, request.namespace());
        if (refusal == null) {
            acceptRequest(connection, kind, request, format, wireBytes);
        } else {
            connection.sendError(format, refusal);
        }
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

    /**
     * Executes recalls for about {@code timeSliceNanos} and sends the replies. Returns the nanoseconds for which the loop
     * may then block, at most {@code maxWaitNanos}.
     */
    public long processRequests(long timeSliceNanos, long maxWaitNanos) {
        recalls.executeRecalls(timeSliceNanos);
        startUnblockedRequests();
        // Flushing resumes paused connections, which must not lose their time to those that were just read.
        parsingTimed = false;
        connections.flushConnections();
        parsingTimed = false;
        long waitNanos = Math.min(maxWaitNanos, computeWaitNanos());
        timeout.endIteration(refreshTime(), waitNanos);
        return waitNanos;
    }

    /** The step of a loop that has no replica. Returns the nanoseconds for which the loop may then block. */
    public long runClientIteration() {
        flushSubmissions();
        return processRequests(RECALL_TIME_SLICE_NANOS, Long.MAX_VALUE);
    }

    /** Stops reading requests, and closes each connection once its admitted requests are answered. */
    public void closeConnectionsAfterReplies() {
        connections.closeAfterReplies();
    }

    /** Returns the time of the last {@link #refreshTime}. */
    long getNowNanos() {
        return nowNanos;
    }

    long refreshTime() {
        nowNanos = MonotonicClock.getNanos();
        timeout.recordActivity(nowNanos);
        return nowNanos;
    }

    /** Returns whether this parsing phase has used its time, counted from the first call in it. */
    boolean isParsingTimeExceeded() {
        refreshTime();
        if (!parsingTimed) {
            parsingTimed = true;
            parsingStartNanos = nowNanos;
        }
        return nowNanos - parsingStartNanos > MAX_PARSING_NANOS;
    }

    /** Runs on the replica's loop. */
    void addCompletion(PendingRequest request) {
        completions.add(request);
    }

    void failRequest(PendingRequest request, RequestException error) {
        request.connection.completeWithError(request.slot, request.format, error);
        finishRequest(request);
    }

    /** Returns the buffer for one reply. All connections of the loop share it, so it discards what a failed reply has left. */
    ReplyBuffer beginReply() {
        replyBuffer.clear();
        return replyBuffer;
    }

    /** Answers {@code request} with what was encoded since {@link #beginReply}. */
    void sendEncodedReply(PendingRequest request) {
        request.connection.replies.fillSlot(request.slot, replyBuffer);
        request.recordServed(nowNanos);
        finishRequest(request);
    }

    /** Answers {@code request} with {@code reply}, and takes ownership of it. */
    void sendReply(PendingRequest request, ByteBuf reply) {
        request.connection.replies.fillSlot(request.slot, reply);
        request.recordServed(nowNanos);
        finishRequest(request);
    }

    /** Releases what an answered request occupied, and unblocks its successors. */
    void finishRequest(PendingRequest request) {
        request.connection.scheduleFlush();
        admission.removeRequest(request);
        counters.countRequest(request.kind, nowNanos - request.receivedNanos);
        if (request.format.isOrdered()) {
            if (request.predecessor == null && request.successor instanceof PendingRecall next && next.deferred) {
                recalls.resumeDeferredRecall(next);
            }
            request.connection.order.removeRequest(request, nowNanos, unblockedRequests);
        }
    }

    private long computeWaitNanos() {
        if (recalls.hasQueuedRecalls() || !submissions.isEmpty() || connections.hasScheduledFlush()) {
            return 0;
        }
        return admission.hasOpenRequests() ? OPEN_REQUEST_WAIT_NANOS : Long.MAX_VALUE;
    }

    private void startUnblockedRequests() {
        for (PendingRequest request = unblockedRequests.poll(); request != null; request = unblockedRequests.poll()) {
            if (request.followsUnknownOutcome) {
                failRequest(request, Refusals.PREDECESSOR_UNDECIDED);
            } else if (isTooLateForReplica(request, nowNanos)) {
                // Through the replica, each request of a dependent chain would take another iteration.
                failRequest(request, Refusals.OVERLOADED);
            } else {
                startRequest(request);
            }
        }
    }

    private void startRequest(PendingRequest request) {
        request.queuedNanos = nowNanos;
        if (request instanceof PendingRecall recall && request.format.isOrdered()) {
            recall.requireIndex(request.connection.order.getLastWriteIndex());
        }
        submissions.add(request);
    }

    private void submitToReplica(List<PendingRequest> requests) {
        long submissionNanos = MonotonicClock.getNanos();
        for (PendingRequest request : requests) {
            if (isTooLateForReplica(request, submissionNanos)) {
                request.refuse(Refusal.OVERLOADED);
                continue;
            }
            request.recordSubmission(submissionNanos);
            switch (request) {
                case PendingRecall recall -> replica.submitRead(recall);
                case PendingWrite write -> replica.submitWrite(write);
            }
        }
    }

    private static boolean isTooLateForReplica(PendingRequest request, long submissionNanos) {
        return request.deadlineNanos - submissionNanos < MIN_REPLICA_NANOS;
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
                write.format.encodeRedirect(
                        beginReply(),
                        write.request.namespace(),
                        replica.getConfig().getNode(leader));
                sendEncodedReply(write);
            }
            case WriteOutcome.Refused(Refusal refusal) -> {
                if (refusal == Refusal.OUTCOME_UNKNOWN) {
                    write.connection.order.markUnknownOutcome(write);
                }
                handleRefusal(write, refusal);
            }
        }
    }

    private void handleAppliedWrite(PendingWrite write, WriteOutcome.Applied applied) {
        admission.recordDelay(write.kind, nowNanos - write.queuedNanos, nowNanos);
        if (write.isForwardable()) {
            write.connection.order.recordWriteIndex(applied.index());
        }
        WriteStatus status = WriteStatus.fromCode(applied.status());
        if (status == WriteStatus.OK) {
            write.format.encodeWriteResult(beginReply(), applied.epoch(), applied.index(), applied.count());
            sendEncodedReply(write);
        } else {
            write.recordServed(nowNanos);
            failRequest(write, status.toException(write.request, applied.count()));
        }
    }

    private void handleRefusal(PendingRequest request, Refusal refusal) {
        admission.recordReplicaRefusal(request, nowNanos);
        failRequest(request, Refusals.getError(refusal));
    }
}
