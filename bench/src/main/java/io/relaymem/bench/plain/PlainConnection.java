package io.relaymem.bench.plain;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.buffer.ByteBuf;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.WriteResult;
import io.relaymem.client.core.AttemptError;
import io.relaymem.client.core.Protocol;
import io.relaymem.client.core.RecallReply;
import io.relaymem.client.core.RespProtocol;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An ordered, pipelined RESP connection. It stays open after a timeout, and discards the late reply. */
final class PlainConnection extends PlainSocket implements Protocol.ReplyListener {
    /** A connection with more unanswered requests is closed. */
    private static final int MAX_PENDING_COUNT = 4_096;

    private final PlainClient client;
    private final PlainDriver driver;
    private final InetSocketAddress node;
    private final boolean inClientZone;
    private final RespProtocol.Decoder decoder;
    private final long openedNanos = System.nanoTime();
    private final CountDownLatch handshakeEnded = new CountDownLatch(1);
    private @Nullable TlsCodec tls;
    private @Nullable Attempt oldestAttempt;
    private @Nullable Attempt newestAttempt;
    private int pendingCount;
    private boolean handshakeComplete;

    /** Without zones, {@code inClientZone} is true. */
    PlainConnection(PlainClient client, InetSocketAddress node, boolean inClientZone) {
        super(client.getDriver().receiveBuffer);
        this.client = client;
        this.node = node;
        this.inClientZone = inClientZone;
        driver = client.getDriver();
        decoder = driver.protocol.createDecoder(this);
    }

    boolean isInClientZone() {
        return inClientZone;
    }

    boolean isReady() {
        return handshakeComplete && !isClosed();
    }

    /** Blocks until the handshake has succeeded or failed, and returns false after {@code timeoutMs}. */
    boolean waitForHandshake(long timeoutMs) {
        return Uninterruptibles.awaitUninterruptibly(handshakeEnded, timeoutMs, TimeUnit.MILLISECONDS);
    }

    long getAgeNanos() {
        return System.nanoTime() - openedNanos;
    }

    void sendAttempt(Attempt attempt) {
        if (newestAttempt == null) {
            oldestAttempt = attempt;
        } else {
            newestAttempt.next = attempt;
        }
        newestAttempt = attempt;
        if (++pendingCount > MAX_PENDING_COUNT) {
            close();
        } else if (isReady()) {
            sendCommand(CommandEncoder.encodeRequest(attempt.call.request, driver.sendBuffer.clear()));
        }
    }

    private void sendCommand(ByteBuf command) {
        if (tls == null) {
            sendBytes(command);
        } else {
            tls.sendPlaintext(command);
        }
    }

    @Override
    void onConnected() {
        if (driver.tlsContext != null) {
            tls = new TlsCodec(driver.tlsContext, node, this);
        }
        sendCommand(driver.sendBuffer.clear().writeBytes(decoder.startHandshake()));
    }

    @Override
    void onReceived(ByteBuf bytes) {
        if (tls == null) {
            decoder.decodeInput(bytes);
        } else {
            tls.decryptBytes(bytes, decoder::decodeInput);
        }
    }

    @Override
    public void onReady() {
        handshakeComplete = true;
        client.addReadyCount(1);
        handshakeEnded.countDown();
        // A failed write closes the socket, which empties the queue.
        for (int remaining = pendingCount; remaining > 0 && !isClosed(); remaining--) {
            Attempt attempt = removeOldestAttempt();
            if (!attempt.isFinished()) {
                sendAttempt(attempt);
            }
        }
    }

    @Override
    public void onWritten(long sequence, WriteResult result) {
        finishAttempt(call -> call.completion.onWritten(result.index(), result.count()));
    }

    @Override
    public void onRecalled(long sequence, RecallReply reply) {
        finishAttempt(call -> {
            if (driver.zone != null) {
                call.completion.setInClientZone(inClientZone);
            }
            call.completion.onRecalled(reply);
        });
    }

    @Override
    public void onRedirected(long sequence, String target) {
        finishAttempt(call -> call.followRedirect(target));
    }

    @Override
    public void onRefused(long sequence, AttemptError refusal) {
        finishAttempt(call -> call.failTry(refusal));
    }

    private void finishAttempt(Consumer<PlainCall> outcome) {
        Attempt oldest = removeOldestAttempt();
        if (oldest.tryFinish()) {
            outcome.accept(oldest.call);
        }
    }

    private Attempt removeOldestAttempt() {
        Attempt attempt = Objects.requireNonNull(oldestAttempt, "a reply arrived without a request");
        oldestAttempt = attempt.next;
        attempt.next = null;
        if (--pendingCount == 0) {
            newestAttempt = null;
        }
        return attempt;
    }

    @Override
    void onClosed(String reason) {
        handshakeEnded.countDown();
        if (handshakeComplete) {
            client.addReadyCount(-1);
        }
        while (pendingCount > 0) {
            if (handshakeComplete) {
                finishAttempt(call -> call.failUnanswered(reason));
            } else {
                finishAttempt(call -> call.failTry(new AttemptError(ErrorCode.NO_QUORUM, reason, 0)));
            }
        }
        if (tls != null) {
            tls.close();
        }
    }
}
