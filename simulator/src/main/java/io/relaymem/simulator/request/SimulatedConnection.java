package io.relaymem.simulator.request;

import io.netty.buffer.ByteBuf;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.RecallRequest;
import io.relaymem.api.RequestException;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyOutput;
import io.relaymem.server.request.AccessCheck;
import io.relaymem.server.request.BarrierKeys;
import io.relaymem.server.request.ClientSession;
import io.relaymem.server.request.RequestContext;
import io.relaymem.server.request.RequestScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** A client connection without latency: the production {@link ClientSession}, with queues in place of its socket. */
public final class SimulatedConnection implements ClientSession.Transport, ReplyOutput {
    private static final int WIRE_BYTES = 100;

    private record EncodedReply(Call call, Call.Reply reply, boolean provisional) {}

    final SimulatedLoop loop;
    final Protocol protocol;
    final ReplyChecker checker;

    private final ClientSession session;
    private final ArrayDeque<Call> unreadCalls = new ArrayDeque<>();
    private final List<EncodedReply> encodedReplies = new ArrayList<>();
    private final ArrayDeque<EncodedReply> unreadReplies = new ArrayDeque<>();
    private boolean readsReplies = true;
    private boolean inputPaused;
    private boolean closed;

    SimulatedConnection(SimulatedLoop loop, Protocol protocol) {
        this.loop = loop;
        this.protocol = protocol;
        session = new ClientSession(loop.scheduler, this, this);
        checker = new ReplyChecker(protocol != Protocol.RESP_UNORDERED);
    }

    public Call sendCall(Call call) {
        call.sentNanos = loop.server.node.getClock().getMonotonicNanos();
        checker.recordCall(call);
        if (!readsReplies) {
            exemptOpenCalls();
        }
        unreadCalls.add(call);
        loop.scheduleIteration(0);
        return call;
    }

    public int getOpenCallCount() {
        return checker.getOpenCallCount();
    }

    /** Exempts the unanswered calls from the answer bound, as the manual does for a long pipeline. */
    public void exemptOpenCalls() {
        checker.exemptOpenCalls();
    }

    /** While {@code value} is false, the node sees a full output buffer. */
    public void setReadsReplies(boolean value) {
        readsReplies = value;
        exemptOpenCalls();
        scheduleFlush();
    }

    public void close() {
        closed = true;
        session.close();
    }

    @Override
    public boolean isClosed() {
        return closed || !loop.server.isRunning();
    }

    @Override
    public boolean isInputPaused() {
        return inputPaused;
    }

    @Override
    public void scheduleFlush() {
        loop.scheduleIteration(0);
    }

    @Override
    public void appendReply(ReplyBuffer buffer) {
        appendReply(buffer.detachContent());
    }

    @Override
    public void appendReply(ByteBuf reply) {
        unreadReplies.add(encodedReplies.get(reply.getInt(reply.writerIndex() - Integer.BYTES)));
        reply.release();
    }

    @Override
    public long getQueuedBytes() {
        return readsReplies || closed ? 0 : Integer.MAX_VALUE;
    }

    int registerReply(Call call, Call.Reply reply) {
        if (reply.equals(new Call.Failed(ErrorCode.OUTCOME_UNKNOWN))) {
            checker.recordUnknownOutcome(call, unreadCalls.size());
        }
        encodedReplies.add(new EncodedReply(call, reply, call.provisional && reply instanceof Call.Served));
        return encodedReplies.size() - 1;
    }

    void readRequests() {
        inputPaused = false;
        while (!closed && !inputPaused && !unreadCalls.isEmpty()) {
            inputPaused = session.checkBackpressure();
            if (!inputPaused) {
                admitCall(unreadCalls.remove());
            }
        }
    }

    void flushAndResume() {
        while (readsReplies && !unreadReplies.isEmpty()) {
            EncodedReply encoded = unreadReplies.remove();
            if (!encoded.provisional) {
                encoded.call.reply = encoded.reply;
                encoded.call.answeredNanos = loop.getNanos();
                checker.checkReply(encoded.call);
            }
            encoded.call.listener.accept(encoded.reply);
        }
        session.resumeRecalls();
        readRequests();
    }

    private void admitCall(Call call) {
        RequestScheduler scheduler = loop.scheduler;
        CallFormat format = new CallFormat(this, call);
        RequestException refusal = scheduler.findRefusal(session, call.getKind(), call.request.namespace());
        RequestContext context = new RequestContext(
                session,
                call.getKind(),
                BarrierKeys.computeNamespaceHash(call.request),
                format,
                WIRE_BYTES,
                scheduler.getNowNanos(),
                AccessCheck.UNRESTRICTED);
        if (refusal != null) {
            session.completeWithError(session.reserveReply(format), format, refusal);
        } else if (call.condition != null) {
            scheduler.acceptLocalRecall(
                    context, (RecallRequest) call.request, new ObservedCondition(call.condition, call));
        } else {
            scheduler.acceptRequest(context, call.request, /* command= */ null);
        }
    }
}
