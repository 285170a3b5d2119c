package io.relaymem.client.core;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DecoderException;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.WriteResult;
import io.relaymem.api.probe.ReportHeader;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One TCP connection: matches replies to attempts and reports each outcome to the core. It is never reopened. */
final class Connection extends ChannelInboundHandlerAdapter implements Protocol.ReplyListener {
    /** Nodes answer within 2 s, so a connection with an older unanswered request or handshake is broken, unless bytes flow. */
    private static final long REPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** One connection occupies at most one of the node's cores. With this many unanswered recalls, it needs another. */
    private static final int BUSY_RECALL_COUNT = 256;

    /** Under a backlog, every scan is old. Visiting them all each millisecond would take most of the client's thread. */
    private static final long CANCELLATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MIN_CANCELLED_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final ClientCore core;
    private final RemoteNode node;
    private final Channel channel;
    private final CommandWindow window = new CommandWindow();

    /** The sequence numbers of the old scans before {@link #nextOldScanSequence} that may need to be cancelled. */
    private final ArrayDeque<Long> oldScans = new ArrayDeque<>();

    private final TransferTracker transfers;
    private final DelayedAcks delayedAcks;
    private final @Nullable String token;
    private long lastTransferNanos;
    private long nextHedgeSequence;
    private long nextOldScanSequence;
    private long lastCancellationCheckNanos;

    /** When the newest of the recalls that have been served on this connection was sent. */
    private long newestServedNanos;

    private long highestAnsweredSequence;

    private int attemptCount;
    private int recallCount;
    private boolean ready;
    private boolean forwardsWrites;
    private String closeReason = "closed";

    Connection(ClientCore core, RemoteNode node, Channel channel, long nowNanos) {
        this.core = core;
        this.node = node;
        this.channel = channel;
        delayedAcks = new DelayedAcks(channel, nowNanos);
        transfers = new TransferTracker(nowNanos);
        lastTransferNanos = nowNanos;
        lastCancellationCheckNanos = nowNanos;
        newestServedNanos = nowNanos;
        token = core.getOptions().credentials().readCurrentToken();
    }

    boolean isReady() {
        return ready;
    }

    /** Probes do not count, because the results of attempts wait for them. A late node gets no further probes. */
    boolean isFull() {
        return attemptCount >= core.getOptions().pipelineDepth();
    }

    int getRecallCount() {
        return recallCount;
    }

    boolean isBusy() {
        return recallCount >= BUSY_RECALL_COUNT;
    }

    void addAttempt(Attempt attempt) {
        window.addCommand(attempt);
        attemptCount++;
        recallCount += attempt.call().write ? 0 : 1;
    }

    /** Adds a command that is not an attempt. */
    void addCommand(SentCommand command) {
        window.addCommand(command);
    }

    /** Returns whether this changes the mode, so that the node must be told. */
    boolean tryChangeForwarding(boolean forwards) {
        boolean changes = forwards != forwardsWrites;
        forwardsWrites = forwards;
        return changes;
    }

    void writeBytes(OutputBuffer output, boolean hasLargeCommand) {
        delayedAcks.prepareWrite(core.readClock());
        ByteBuf buffer = channel.alloc().ioBuffer(output.getLength());
        var _ = channel.writeAndFlush(
                buffer.writeBytes(output.getArray(), 0, output.getLength()),
                output.getLength() < TransferTracker.MIN_UPLOAD_BYTES
                        ? channel.voidPromise()
                        : createUploadPromise(hasLargeCommand));
    }

    private ChannelPromise createUploadPromise(boolean hasLargeCommand) {
        long endSequence = window.getNextSequence();
        return channel.newProgressivePromise().addListener(new ChannelProgressiveFutureListener() {
            @Override
            public void operationProgressed(ChannelProgressiveFuture future, long progress, long total) {
                transfers.recordUpload(endSequence, total, hasLargeCommand, core.readClock());
            }

            @Override
            public void operationComplete(ChannelProgressiveFuture future) {
                if (!future.isSuccess() && channel.isOpen()) {
                    close("failed: " + future.cause());
                }
            }
        });
    }

    boolean isTransferDelayingReplies(long nowNanos) {
        return transfers.isDelayingReplies(window.getOldestSequence(), nowNanos);
    }

    Optional<Call> findOldestCall() {
        for (long sequence = window.getOldestSequence(); sequence < window.getNextSequence(); sequence++) {
            if (window.findCommand(sequence) instanceof Attempt attempt) {
                return Optional.of(attempt.call());
            }
        }
        return Optional.empty();
    }

    void checkTimeout(long nowNanos) {
        SentCommand oldest = window.findCommand(window.getOldestSequence());
        if (ready && oldest == null) {
            return;
        }
        if (ready && transfers.isActive(window.getOldestSequence(), nowNanos)) {
            lastTransferNanos = nowNanos;
        }
        long idleNanos = nowNanos - lastTransferNanos;
        long ageNanos = oldest == null ? idleNanos : nowNanos - oldest.sentNanos();
        if (Math.min(idleNanos, ageNanos) > REPLY_TIMEOUT_NANOS
                || ageNanos > REPLY_TIMEOUT_NANOS + core.getOptions().timeout().toNanos()) {
            close("timed out");
        }
    }

    /** Passes the call of each attempt sent before {@code thresholdNanos} to the router, once per attempt. */
    void hedgeOverdueCalls(long thresholdNanos) {
        nextHedgeSequence = Math.max(nextHedgeSequence, window.getOldestSequence());
        for (; nextHedgeSequence < window.getNextSequence(); nextHedgeSequence++) {
            if (window.findCommand(nextHedgeSequence) instanceof Attempt attempt) {
                if (attempt.sentNanos() - thresholdNanos >= 0) {
                    return;
                }
                node.getRouter().hedgeCall(attempt.call(), node, nextHedgeSequence < highestAnsweredSequence);
            }
        }
    }

    /** Cancels the old scans whose call has timed out or has been answered by another node. */
    void cancelAbandonedScans(long nowNanos) {
        if (nowNanos - lastCancellationCheckNanos < CANCELLATION_INTERVAL_NANOS) {
            return;
        }
        lastCancellationCheckNanos = nowNanos;
        nextOldScanSequence = Math.max(nextOldScanSequence, window.getOldestSequence());
        for (; nextOldScanSequence < window.getNextSequence(); nextOldScanSequence++) {
            if (window.findCommand(nextOldScanSequence) instanceof Attempt attempt) {
                if (nowNanos - attempt.sentNanos() < MIN_CANCELLED_AGE_NANOS) {
                    break;
                }
                if (attempt.call().scan) {
                    oldScans.add(nextOldScanSequence);
                }
            }
        }
        for (int remaining = oldScans.size(); remaining > 0; remaining--) {
            Long sequence = oldScans.remove();
            if (window.findCommand(sequence) instanceof Attempt attempt) {
                // A node that has answered nothing later has not started the scan, or is paused.
                if (attempt.call().finished && sequence < highestAnsweredSequence) {
                    node.getOutput()
                            .sendCommand(this, new ControlCommand(nowNanos), "CLIENT", "CANCEL", sequence.toString());
                } else {
                    oldScans.add(sequence);
                }
            }
        }
    }

    /** Makes {@link #hedgeOverdueCalls} visit the unanswered attempts again. */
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
        core.onDisconnected();
        AttemptError refusal =
                new AttemptError(ErrorCode.NO_QUORUM, "the connection to " + node + " " + closeReason, 0);
        while (window.getCount() > 0) {
            SentCommand command = window.getCommand(window.getOldestSequence());
            window.removeCommand(window.getOldestSequence());
            switch (command) {
                case ProbeRound round -> node.getRouter().getConfirmer().onProbeFailed(round, node, refusal);
                case ControlCommand _ -> {}
                case TextCommand text -> text.listener().accept(null);
                case Attempt attempt -> {
                    node.onAttemptEnded(attempt.call());
                    core.onAttemptLost(attempt.call(), node, refusal);
                }
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close("failed: " + cause);
    }

    @Override
    public boolean checksIdentity() {
        return core.checksIdentity();
    }

    @Override
    public void onClusterInfo(String clusterInfo) {
        ClusterIdentity identity = ClusterIdentity.parseIdentity(clusterInfo).orElse(null);
        if (identity != null && !core.admitNode(node, identity)) {
            throw new DecoderException("the node belongs to another cluster");
        }
    }

    /** Sends {@code CLUSTER subcommand}. The result is null if that fails. */
    CompletableFuture<@Nullable String> fetchClusterText(String subcommand) {
        CompletableFuture<@Nullable String> text = new CompletableFuture<>();
        node.getOutput().sendCommand(this, new TextCommand(core.readClock(), text::complete), "CLUSTER", subcommand);
        return text;
    }

    @Override
    public boolean expectsText(long sequence) {
        return window.findCommand(sequence) instanceof TextCommand;
    }

    @Override
    public void onText(long sequence, @Nullable String text) {
        TextCommand command = (TextCommand) window.getCommand(sequence);
        window.removeCommand(sequence);
        command.listener().accept(text);
    }

    @Override
    public void onInput(int partialBytes) {
        transfers.recordDownload(partialBytes, core.getNowNanos());
    }

    @Override
    public void onOutOfMemory(long sequence, OutOfMemoryError error) {
        if (window.getCommand(sequence) instanceof Attempt attempt
                && !attempt.call().write
                && core.finishCall(attempt.call())) {
            attempt.call().callback.onOutOfMemory(error);
        }
    }

    @Override
    public void onReady() {
        ready = true;
        node.onConnectionReady(this);
    }

    @Override
    public void onWritten(long sequence, WriteResult result) {
        Attempt attempt = endAttempt(sequence);
        Call call = attempt.call();
        node.getRouter().onWriteAccepted(node, attempt);
        if (core.finishCall(call)) {
            call.callback.onWritten(result);
        }
    }

    @Override
    public void onRecalled(long sequence, RecallReply reply) {
        Attempt attempt = getAttempt(sequence);
        if (reply.hasReport() != (attempt.round() != null)) {
            throw createMismatch(sequence);
        }
        if (!reply.hasReport() || !reply.getReportHeader().provisional()) {
            endAttempt(sequence);
            long overtakingNanos = newestServedNanos - attempt.sentNanos();
            if (overtakingNanos < 0) {
                newestServedNanos = attempt.sentNanos();
            }
            node.getRouter().onRecallServed(node, attempt, overtakingNanos);
        }
        node.getRouter().getConfirmer().onResult(attempt, node, reply);
    }

    @Override
    public void onReported(long sequence, ReportHeader header, byte[] input, int offset, int length) {
        if (!(window.getCommand(sequence) instanceof ProbeRound round)) {
            throw createMismatch(sequence);
        }
        round.requireReportLength(length);
        window.removeCommand(sequence);
        node.getRouter().getConfirmer().onReport(round, node, header, input, offset);
    }

    @Override
    public void onAcknowledged(long sequence) {
        if (!(window.getCommand(sequence) instanceof ControlCommand)) {
            throw createMismatch(sequence);
        }
        window.removeCommand(sequence);
    }

    @Override
    public void onRedirected(long sequence, String target) {
        InetSocketAddress address = core.getRoutes().resolveRedirect(target);
        core.onRedirected(endAttempt(sequence).call(), node, address);
    }

    @Override
    public void onRefused(long sequence, AttemptError refusal) {
        if (refusal.code() == ErrorCode.UNAUTHENTICATED
                && !Objects.equals(token, core.getOptions().credentials().readCurrentToken())) {
            // Its attempts are repeated on a connection that presents the new token.
            close("had a replaced token");
            return;
        }
        if (expectsText(sequence)) {
            onText(sequence, null);
            return;
        }
        if (window.getCommand(sequence) instanceof ControlCommand) {
            window.removeCommand(sequence);
            return;
        }
        if (window.getCommand(sequence) instanceof ProbeRound round) {
            window.removeCommand(sequence);
            node.getRouter().getConfirmer().onProbeFailed(round, node, refusal);
            return;
        }
        Attempt attempt = endAttempt(sequence);
        boolean isSlowScan =
                node.getRouter().onRefused(node, attempt, newestServedNanos - attempt.sentNanos(), refusal.code());
        core.onRefused(attempt.call(), node, refusal, isSlowScan);
    }

    private Attempt getAttempt(long sequence) {
        if (window.getCommand(sequence) instanceof Attempt attempt) {
            return attempt;
        }
        throw createMismatch(sequence);
    }

    private static DecoderException createMismatch(long sequence) {
        return new DecoderException("the form of reply " + sequence + " does not match its command");
    }

    private Attempt endAttempt(long sequence) {
        boolean wasFull = isFull();
        Attempt attempt = getAttempt(sequence);
        window.removeCommand(sequence);
        highestAnsweredSequence = Math.max(highestAnsweredSequence, sequence);
        attemptCount--;
        recallCount -= attempt.call().write ? 0 : 1;
        node.onAttemptEnded(attempt.call());
        node.onReply();
        if (wasFull) {
            node.getOutput().addConnection(this);
        }
        return attempt;
    }
}
