package io.relaymem.verification.transport;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.history.Reply;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * One pipelined RESP socket. One thread writes to it, and its own reader thread takes the time of each reply. A third
 * records and completes the attempts, so that a slow history file or callback is not measured as a late reply.
 */
final class RespConnection implements AutoCloseable {
    /** Starts at the clock, so that ids stay unique in a history that several processes append to in turn. */
    private static final AtomicLong NEXT_ID = new AtomicLong(HistoryClock.getMicros());

    /** A call that waits to be sent. */
    record Submission(Call call, Consumer<Reply> callback) {}

    private record SentCall(Submission submission, long start) {}

    private final long id = NEXT_ID.incrementAndGet();
    private final int nodeId;
    private final Protocol protocol;
    private final RespDecoder decoder;
    private final HistoryWriter history;
    private final Socket socket;
    private final Map<Long, SentCall> sentCalls = new ConcurrentHashMap<>();
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final ExecutorService readerThread = Executors.newSingleThreadExecutor();

    /** Its queue is bounded by the channel's window, which a call leaves in its callback. */
    private final ExecutorService completionThread = Executors.newSingleThreadExecutor();

    private long nextSequence;
    private volatile boolean open = true;

    RespConnection(ClusterNode node, Protocol protocol, RespDecoder decoder, HistoryWriter history) throws IOException {
        this.nodeId = node.id();
        this.protocol = protocol;
        this.decoder = decoder;
        this.history = history;
        socket = new Socket(node.getRespAddress().getAddress(), node.respPort());
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) NodeChannel.REPLY_TIMEOUT.toMillis());
        if (protocol == Protocol.RESP_UNORDERED) {
            RespEncoder command = new RespEncoder();
            command.addArguments("CLIENT", "UNORDERED", "ON");
            command.writeTo(output);
        } else if (protocol == Protocol.RESP_FORWARDED) {
            RespEncoder command = new RespEncoder();
            command.addArguments("CLIENT", "FORWARD", "ON");
            command.writeTo(output);
        }
        readerThread.execute(this::readReplies);
    }

    boolean isOpen() {
        return open;
    }

    void sendBatch(List<Submission> batch) {
        batch.forEach(submission -> history.beginAttempt(nodeId, protocol, submission.call()));
        for (Submission submission : batch) {
            sentCalls.put(nextSequence++, new SentCall(submission, HistoryClock.getMicros()));
        }
        try {
            for (Submission submission : batch) {
                RespEncoder.encodeCall(submission.call()).writeTo(output);
            }
            output.writeTo(socket.getOutputStream());
        } catch (IOException e) {
            // A reader that still runs records the replies that preceded the failure, and then fails the other calls.
            if (!open) {
                failSentCalls(new Reply.Missing(e.toString()));
            }
        } finally {
            output.reset();
        }
    }

    private void readReplies() {
        try {
            RespReader reader = new RespReader(socket.getInputStream());
            if (protocol == Protocol.RESP_UNORDERED && !reader.readValue().equals("OK")) {
                throw new ProtocolException("CLIENT UNORDERED ON was not answered with OK");
            }
            if (protocol == Protocol.RESP_FORWARDED) {
                // A node of release 1da26b19 refuses the command, and goes on redirecting.
                var _ = reader.readValue();
            }
            for (long replyCount = 0; open; replyCount++) {
                Object value = reader.readValue();
                if (protocol.isOrdered()) {
                    handleReply(replyCount, value);
                } else if (value instanceof List<?> pair && pair.size() == 2 && pair.get(0) instanceof Long sequence) {
                    handleReply(sequence, pair.get(1));
                } else {
                    throw new ProtocolException("expected [n, reply], but received " + value);
                }
            }
        } catch (ProtocolException e) {
            failSentCalls(new Reply.Malformed(e.toString()));
        } catch (IOException e) {
            failSentCalls(new Reply.Missing(e.toString()));
        }
    }

    private void handleReply(long sequence, Object value) throws ProtocolException {
        long end = HistoryClock.getMicros();
        SentCall sent = sentCalls.remove(sequence);
        if (sent != null) {
            Reply reply = decoder.decodeReply(sent.submission().call(), value);
            completionThread.execute(() -> completeCall(sequence, sent, end, reply));
        } else if (open) {
            // After a close, another thread may have failed the call.
            throw new ProtocolException("reply " + sequence + " matches no pending command");
        }
    }

    private void completeCall(long sequence, SentCall sent, long end, Reply reply) {
        history.append(new Attempt(
                nodeId,
                protocol,
                id,
                sequence,
                sent.start(),
                end,
                sent.submission().call(),
                reply));
        sent.submission().callback().accept(reply);
    }

    /** Closes the socket first, so that the writer fails any call that it registers concurrently. */
    private void failSentCalls(Reply reply) {
        open = false;
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close the connection to node " + nodeId, e);
        }
        for (long sequence : List.copyOf(sentCalls.keySet())) {
            SentCall sent = sentCalls.remove(sequence);
            if (sent != null) {
                completeCall(sequence, sent, HistoryClock.getMicros(), reply);
            }
        }
    }

    @Override
    public void close() {
        failSentCalls(new Reply.Missing("connection closed by the recorder"));
        readerThread.close();
        completionThread.close();
    }
}
