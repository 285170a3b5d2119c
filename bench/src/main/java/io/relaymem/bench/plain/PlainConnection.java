package io.relaymem.bench.plain;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.WriteResult;
import io.relaymem.bench.plain.PlainCall.Attempt;
import io.relaymem.client.core.Protocol;
import io.relaymem.client.core.RecallReply;
import io.relaymem.client.core.Refusal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** An ordered, pipelined RESP connection. It stays open after a timeout, and discards the late reply. */
final class PlainConnection extends ChannelInboundHandlerAdapter implements Protocol.ReplyListener {
    /** A connection with more unanswered requests is closed. */
    private static final int MAX_PENDING_COUNT = 4_096;

    private final Channel channel;
    private final long openedNanos = System.nanoTime();
    private final Deque<Attempt> attempts = new ArrayDeque<>();
    private final CountDownLatch handshakeEnded = new CountDownLatch(1);
    private boolean handshakeComplete;
    private String closeReason = "the connection closed";

    PlainConnection(Channel channel) {
        this.channel = channel;
    }

    boolean isReady() {
        return handshakeComplete && !isClosed();
    }

    boolean isClosed() {
        return !channel.isOpen();
    }

    /** Blocks until the handshake has succeeded or failed, and returns false after {@code timeoutMs}. */
    boolean waitForHandshake(long timeoutMs) {
        return Uninterruptibles.awaitUninterruptibly(handshakeEnded, timeoutMs, TimeUnit.MILLISECONDS);
    }

    long getAgeNanos() {
        return System.nanoTime() - openedNanos;
    }

    void sendAttempt(Attempt attempt) {
        attempts.addLast(attempt);
        if (attempts.size() > MAX_PENDING_COUNT) {
            close();
        } else if (isReady()) {
            writeRequest(attempt);
        }
    }

    private void writeRequest(Attempt attempt) {
        var _ = channel.writeAndFlush(
                CommandEncoder.encodeRequest(
                        attempt.call().request, channel.alloc().ioBuffer()),
                channel.voidPromise());
    }

    @Override
    public void onReady() {
        handshakeComplete = true;
        handshakeEnded.countDown();
        attempts.removeIf(attempt -> attempt.timeout().isDone());
        // A failed write closes the channel, which empties the queue.
        List.copyOf(attempts).forEach(this::writeRequest);
    }

    @Override
    public void onWritten(long sequence, WriteResult result) {
        finishAttempt(call -> call.completion.onWritten(result.index(), result.count()));
    }

    @Override
    public void onRecalled(long sequence, RecallReply reply) {
        finishAttempt(call -> call.completion.onRecalled(reply));
    }

    @Override
    public void onRedirected(long sequence, String target) {
        finishAttempt(call -> call.followRedirect(target));
    }

    @Override
    public void onRefused(long sequence, Refusal refusal) {
        finishAttempt(call -> call.failTry(refusal));
    }

    private void finishAttempt(Consumer<PlainCall> outcome) {
        Attempt oldest = attempts.removeFirst();
        if (oldest.tryFinish()) {
            outcome.accept(oldest.call());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeReason = "the connection failed: " + cause;
        close();
    }

    /** Called once, after the channel has closed or has failed to connect. */
    void onClosed() {
        handshakeEnded.countDown();
        while (!attempts.isEmpty()) {
            if (handshakeComplete) {
                finishAttempt(call -> call.failUnanswered(closeReason));
            } else {
                finishAttempt(call -> call.failTry(new Refusal(ErrorCode.NO_QUORUM, closeReason, 0)));
            }
        }
    }

    void close() {
        var _ = channel.close();
    }
}
