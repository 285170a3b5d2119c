package io.relaymem.client.core;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.WriteResult;
import io.relaymem.client.core.AttemptWindow.Attempt;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One TCP connection: matches replies to attempts and reports each outcome to the core. It is never reopened. */
final class Connection extends ChannelInboundHandlerAdapter implements Protocol.ReplyListener {
    /** Nodes answer within 2 s, so a connection with an older unanswered request or handshake is broken. */
    private static final long REPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final ClientCore core;
    private final Node node;
    private final Channel channel;
    private final AttemptWindow window = new AttemptWindow();
    private final long openedNanos;
    private long nextHedgeSequence;
    private boolean ready;
    private String closeReason = "closed";

    /** A former leader redirects all its held writes at once, and parsing an address may need DNS. */
    private Map.@Nullable Entry<String, InetSocketAddress> lastRedirect;

    Connection(ClientCore core, Node node, Channel channel, long nowNanos) {
        this.core = core;
        this.node = node;
        this.channel = channel;
        openedNanos = nowNanos;
    }

    boolean isFull() {
        return window.getCount() >= core.getOptions().pipelineDepth();
    }

    void addAttempt(Call call, long nowNanos) {
        window.addAttempt(new Attempt(call, nowNanos));
    }

    void writeBytes(OutputBuffer output) {
        ByteBuf buffer = channel.alloc().ioBuffer(output.getLength());
        var _ = channel.writeAndFlush(
                buffer.writeBytes(output.getArray(), 0, output.getLength()), channel.voidPromise());
    }

    Optional<Call> findOldestCall() {
        return Optional.ofNullable(window.findAttempt(window.getOldestSequence()))
                .map(Attempt::call);
    }

    void checkTimeout(long nowNanos) {
        Attempt oldest = window.findAttempt(window.getOldestSequence());
        if (ready && oldest == null) {
            return;
        }
        if (nowNanos - (oldest == null ? openedNanos : oldest.sentNanos()) > REPLY_TIMEOUT_NANOS) {
            close("timed out");
        }
    }

    /** Passes the call of each attempt sent before {@code thresholdNanos} to {@code hedger}, once per attempt. */
    void visitOverdueCalls(long thresholdNanos, Consumer<Call> hedger) {
        nextHedgeSequence = Math.max(nextHedgeSequence, window.getOldestSequence());
        for (; nextHedgeSequence < window.getNextSequence(); nextHedgeSequence++) {
            Attempt attempt = window.findAttempt(nextHedgeSequence);
            if (attempt != null) {
                if (attempt.sentNanos() - thresholdNanos >= 0) {
                    return;
                }
                hedger.accept(attempt.call());
            }
        }
    }

    /** Makes {@link #visitOverdueCalls} visit the unanswered attempts again. */
    void resetHedging() {
        nextHedgeSequence = 0;
    }

    void close(String reason) {
        closeReason = reason;
        var _ = channel.close();
    }

    /** Called once, after the channel has closed or has failed to connect. */
    void onClosed() {
        node.onConnectionClosed(this, ready);
        Refusal refusal = new Refusal(ErrorCode.NO_QUORUM, "the connection to " + node + " " + closeReason, 0);
        while (window.getCount() > 0) {
            Call call = window.removeAttempt(window.getOldestSequence()).call();
            node.onAttemptEnded(call);
            core.onAttemptLost(call, node, refusal);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close("failed: " + cause);
    }

    @Override
    public void onReady() {
        ready = true;
        node.onConnectionReady(this);
    }

    @Override
    public void onWritten(long sequence, WriteResult result) {
        Call call = endAttempt(sequence).call();
        node.getRouter().onWriteAccepted(node);
        if (core.finishCall(call)) {
            call.callback.onWritten(result);
        }
    }

    @Override
    public void onRecalled(long sequence, RecallReply reply) {
        Attempt attempt = endAttempt(sequence);
        node.getThroughput().recordRecall();
        if (core.finishCall(attempt.call())) {
            node.getRouter().getHedgePolicy().recordLatency(core.getNowNanos() - attempt.sentNanos());
            attempt.call().callback.onRecalled(reply);
        }
    }

    @Override
    public void onRedirected(long sequence, String target) {
        if (lastRedirect == null || !lastRedirect.getKey().equals(target)) {
            lastRedirect = Map.entry(target, Addresses.parseAddress(target));
        }
        core.onRedirected(endAttempt(sequence).call(), node, lastRedirect.getValue());
    }

    @Override
    public void onRefused(long sequence, Refusal refusal) {
        Call call = endAttempt(sequence).call();
        node.getRouter().onRefused(node, call, refusal.code());
        core.onRefused(call, node, refusal);
    }

    private Attempt endAttempt(long sequence) {
        boolean wasFull = isFull();
        Attempt attempt = window.removeAttempt(sequence);
        node.onAttemptEnded(attempt.call());
        node.onReply();
        if (wasFull) {
            node.onConnectionAvailable(this);
        }
        return attempt;
    }
}
