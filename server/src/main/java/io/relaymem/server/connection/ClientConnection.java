package io.relaymem.server.connection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Request;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.server.loop.Sockets;
import io.relaymem.server.reply.PacedOutput;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyFormat;
import io.relaymem.server.reply.ReplyQueue;
import io.relaymem.server.request.BufferOwners;
import io.relaymem.server.request.ClientSession;
import io.relaymem.server.security.ClientIdentity;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What RESP and HTTP connections share: the input buffer, reply order, backpressure, timeouts and closing. A subclass parses the input.
 * All methods but those of {@link BufferOwners.Owner} run on the connection's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
public abstract class ClientConnection extends ChannelInboundHandlerAdapter
        implements ClientSession.Transport, BufferOwners.Owner {
    /** A larger request goes through {@link #parseInBackground}. */
    protected static final int MAX_LOOP_PARSE_BYTES = 128 << 10;

    static final int INITIAL_READ_BYTES = 8 << 10;
    static final long NO_REQUEST = Long.MIN_VALUE;

    private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
    private static final long LINGER_MS = 1_000;

    /** Clients without a token must not use up the buffers that all clients share. */
    private static final int MAX_ANONYMOUS_REPLY_BYTES = 4 << 10;

    private static final int READ_AHEAD_PROGRESS_BYTES = 1 << 20;
    private static final int REQUESTS_PER_CLOCK_CHECK = 32;
    private static final int MAX_IMMEDIATE_REPLIES_PER_FLUSH = 16;

    protected final ClientSession requests;
    final ConnectionMove move;
    protected final ClientIdentity identity;

    /** The source of the request that is now being admitted, unless the loop parsed it. */
    @Nullable
    BackgroundParse finishedParse;

    /** The time of the last data request or probe. */
    long lastRequestNanos = NO_REQUEST;

    private final SocketChannel channel;
    private final PacedOutput output;
    private final StallDetector stalls;
    private RequestProcessor processor;

    /** Whether the channel is between two loops. */
    private boolean isMoving;

    /** The channel's {@code writeSpinCount} before the move. */
    private int writeSpinCount;

    private ByteBuf input = Unpooled.EMPTY_BUFFER;

    /** The input after {@link #input}. It is null unless the input is paused. */
    private @Nullable ReadAheadQueue readAhead;

    private State state = State.OPEN;
    private boolean awaitsReplies;
    private boolean flushScheduled;
    private boolean inputPaused;
    private boolean inputEnded;
    private int parsedSinceFlush;
    private int immediateReplyCount;
    private @Nullable BackgroundParse backgroundParse;
    private volatile long bufferedBytes;
    private volatile boolean wakeupRequested;

    private enum State {
        OPEN,
        /** Input is discarded, and the connection closes after its open replies. */
        DRAINING,
        /** All replies were passed to the channel. */
        LINGERING,
        CLOSED
    }

    protected ClientConnection(SocketChannel channel, RequestProcessor processor, ClientIdentity identity) {
        this.channel = channel;
        this.identity = identity;
        this.processor = processor;
        output = new PacedOutput(channel);
        requests = new ClientSession(processor.scheduler, this, output);
        stalls = new StallDetector(processor.scheduler.getNowNanos());
        move = new ConnectionMove(this, processor.scheduler.getNowNanos());
        // Few reads per iteration, so that a flooding client cannot delay the replica.
        channel.config()
                .setAllowHalfClosure(true)
                .setKeepAlive(true)
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(4 << 10, INITIAL_READ_BYTES, 64 << 10).maxMessagesPerRead(2));
    }

    /**
     * Consumes requests from {@code bytes} while {@link #acceptsRequests} is true. The rest is passed again with the next
     * call. A {@link RequestException} is sent to the client, and closes the connection.
     */
    protected abstract void decodeRequests(ByteBuf bytes);

    /** Returns whether the subclass has consumed only a part of a request. */
    protected abstract boolean hasPartialRequest();

    /** Returns the memory in which the subclass keeps that part. */
    protected long getPartialRequestBytes() {
        return 0;
    }

    protected void discardPartialRequest() {}

    /** Returns the format of an error after which the connection closes. */
    protected abstract ReplyFormat createFinalFormat();

    /** Returns the processor of the connection's loop. It changes only while the connection has no open reply. */
    protected final RequestProcessor getProcessor() {
        return processor;
    }

    /** Returns whether the subclass may parse another request. If not, {@link #decodeRequests} is called later. */
    protected final boolean acceptsRequests() {
        boolean mustYield = ++parsedSinceFlush % REQUESTS_PER_CLOCK_CHECK == 0 && processor.isParsingTimeExceeded();
        if (!inputPaused && (mustYield || isSaturated())) {
            setInputPaused(true);
            scheduleFlush();
        }
        return state == State.OPEN && !inputPaused;
    }

    /** Accepts no further request until all open replies are complete. Returns false if there is none. */
    protected final boolean pauseUntilAnswered() {
        if (requests.hasOpenReplies()) {
            awaitsReplies = true;
            setInputPaused(true);
        }
        return requests.hasOpenReplies();
    }

    /** Counts a request that admission control does not see. A pipeline of them continues as a deferred task. */
    protected final void countImmediateReply() {
        if (++immediateReplyCount == MAX_IMMEDIATE_REPLIES_PER_FLUSH) {
            setInputPaused(true);
            scheduleFlush();
        }
    }

    /**
     * Runs {@code parser} on another thread, and then {@code submitter} on the loop. A {@link RequestException} from either
     * is the reply. No later request is read meanwhile, which keeps their order.
     */
    protected final void parseInBackground(
            ReplyFormat format, int wireBytes, Supplier<Request> parser, Consumer<Request> submitter) {
        BackgroundParse parse = new BackgroundParse(
                parser, wireBytes, processor.scheduler.getNowNanos(), processor.scheduler.getVectorType());
        backgroundParse = parse;
        setInputPaused(true);
        CompletableFuture.runAsync(() -> parse.runParser(processor.nanoClock.getAsLong()), processor.parseExecutor)
                .whenComplete((_, failure) -> {
                    if (failure == null) {
                        processor.getLoop().execute(() -> submitParsedRequest(format, submitter));
                    } else {
                        channel.pipeline().fireExceptionCaught(failure);
                    }
                });
    }

    /** Restarts the timeout of the incomplete request. */
    protected final void recordInputProgress() {
        stalls.recordInputProgress(processor.scheduler.getNowNanos());
    }

    /** Reserves the position of a reply that {@link #completeReply} provides later. */
    public final ReplyQueue.Slot reserveReply(ReplyFormat format) {
        return requests.reserveReply(format);
    }

    public final void completeReply(ReplyQueue.Slot slot, Consumer<ReplyBuffer> encoder) {
        requests.completeReply(slot, encoder);
    }

    /** Answers a request that was not admitted. */
    public final void sendError(ReplyFormat format, RequestException error) {
        completeWithError(reserveReply(format), format, error);
        if (!error.getCode().isRetryable()) {
            countImmediateReply();
        }
    }

    public final void completeWithError(ReplyQueue.Slot slot, ReplyFormat format, RequestException error) {
        requests.completeWithError(slot, format, error);
    }

    /** Sends {@code error} after the open replies, and then closes the connection. */
    protected final void failConnection(RequestException error) {
        sendError(createFinalFormat(), error);
        closeAfterReplies();
    }

    public final void closeAfterReplies() {
        if (state == State.OPEN) {
            state = State.DRAINING;
            scheduleFlush();
        }
    }

    protected final void closeNow() {
        state = State.CLOSED;
        channel.close();
        updateBufferedBytes();
    }

    @Override
    public final void channelActive(ChannelHandlerContext context) {
        if (!processor.connections.addConnection(this)) {
            failConnection(new RequestException(
                    ErrorCode.OVERLOADED, "this node has reached max_connections or its open file limit"));
            if (!processor.budget.allowsLingeringRefusal()) {
                output.flush();
                closeNow();
            }
        }
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        if (state != State.OPEN) {
            ReferenceCountUtil.release(message);
            return;
        }
        processor.scheduler.refreshTime();
        if (readAhead != null || (inputPaused && mayReadAhead())) {
            readAhead = Objects.requireNonNullElseGet(readAhead, ReadAheadQueue::new);
            readAhead.addBuffer((ByteBuf) message);
            updateBufferedBytes();
            setInputPaused(true);
        } else {
            appendAndDecode((ByteBuf) message);
            updateBufferedBytes();
        }
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        scheduleFlush();
    }

    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            scheduleFlush();
            if (channel.isOutputShutdown()) {
                closeNow();
            }
        }
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        releaseResources();
    }

    private void releaseResources() {
        state = State.CLOSED;
        processor.connections.removeConnection(this);
        discardInput();
        output.discardBacklog();
        requests.close();
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Netty wraps the I/O exceptions of TLS.
        if (!(cause instanceof IOException) && !(cause.getCause() instanceof SSLException)) {
            LOGGER.error("Closing the client connection from {}", channel.remoteAddress(), cause);
        }
        // Each unsent buffer reports its own failure, and a client that never reads leaves thousands.
        if (!isClosed()) {
            closeNow();
        }
    }

    @Override
    public final boolean isClosed() {
        return state == State.CLOSED;
    }

    @Override
    public final boolean isInputPaused() {
        return inputPaused;
    }

    @Override
    public final long getBufferedBytes() {
        return bufferedBytes;
    }

    @Override
    public final void requestEviction() {
        if (channel.eventLoop().inEventLoop() && !isMoving) {
            LOGGER.warn("Client buffers are full; closing a connection with {} buffered bytes", bufferedBytes);
            evictConnection();
        } else if (!wakeupRequested) {
            wakeupRequested = true;
            processor.getLoop().execute(() -> wakeupRequested = false);
        }
    }

    /** Frees the connection's buffers and closes it. The client learns why, unless it has not read earlier replies. */
    private void evictConnection() {
        if (state != State.OPEN || requests.getUnsentBytes() > 0) {
            closeNow();
            return;
        }
        discardInput();
        failConnection(
                new RequestException(ErrorCode.OVERLOADED, "this node's buffers for incomplete requests are full"));
        output.flush();
        updateBufferedBytes();
    }

    @Override
    public final void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            processor.connections.scheduleFlush(this);
        }
    }

    /** Hundreds of connections can end at once, and closing each takes several system calls. */
    final void flushOrDefer() {
        if ((inputEnded || immediateReplyCount >= MAX_IMMEDIATE_REPLIES_PER_FLUSH) && !isClosed()) {
            processor.getLoop().deferTask(() -> {
                processor.scheduler.refreshTime();
                flushAndResume();
            });
        } else {
            flushAndResume();
        }
    }

    /** Sends this iteration's replies, and continues whatever waited for them. */
    private void flushAndResume() {
        output.flush();
        flushScheduled = false;
        parsedSinceFlush = 0;
        immediateReplyCount = 0;
        if (output.hasBacklog() && channel.isWritable()) {
            scheduleFlush();
        }
        requests.resumeRecalls();
        if (move.isDraining() && canMove()) {
            moveTo(move.finishDrain(processor.scheduler.getNowNanos()));
            return;
        }
        if (inputPaused && state == State.OPEN && !isSaturated()) {
            inputPaused = false;
            awaitsReplies = false;
            decodeInput();
            decodeReadAhead();
            setInputPaused(inputPaused);
        } else if (inputPaused && state == State.OPEN) {
            setInputPaused(true);
        }
        if (inputEnded && !inputPaused && state == State.OPEN) {
            if (hasIncompleteRequest()) {
                sendError(createFinalFormat(), RequestErrors.createInvalid("the input ended inside a request"));
            }
            closeAfterReplies();
        }
        if (state == State.DRAINING && !requests.hasOpenReplies() && !output.hasBacklog() && backgroundParse == null) {
            state = State.LINGERING;
            // Resuming the input may have added replies since the flush above.
            output.flush();
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ignored -> shutDownOutput());
        }
        updateBufferedBytes();
    }

    final SocketChannel getChannel() {
        return channel;
    }

    final boolean isOpenOnItsLoop() {
        return state == State.OPEN && !isMoving;
    }

    private boolean canMove() {
        return state == State.OPEN
                && !inputEnded
                && !flushScheduled
                && !requests.hasOpenReplies()
                && backgroundParse == null;
    }

    /** Netty deregisters a channel in a later task, so events can still arrive on this loop. They only record their effect. */
    private void moveTo(RequestProcessor target) {
        updateBufferedBytes();
        isMoving = true;
        setInputPaused(true);
        flushScheduled = true;
        // At this limit, Netty continues a write in a task, which could run on this loop after the channel has left it.
        writeSpinCount = channel.config().getWriteSpinCount();
        channel.config().setWriteSpinCount(Integer.MAX_VALUE);
        channel.deregister().addListener(_ -> processor.getLoop().runGuarded(() -> registerWith(target)));
    }

    private void registerWith(RequestProcessor target) {
        // Netty reports no channelInactive for a channel that closes while it has no loop.
        if (!channel.isOpen()) {
            releaseResources();
            return;
        }
        processor.detachConnection(this);
        processor = target;
        requests.setScheduler(target.scheduler);
        // The listener runs on the new loop.
        ChannelPromise registration = channel.newPromise()
                .addListener(result -> target.getLoop().runGuarded(() -> finishMove(result.isSuccess())));
        target.getLoop().getEventLoop().register(registration);
    }

    private void finishMove(boolean isRegistered) {
        processor.connections.attachConnection(this);
        channel.config().setWriteSpinCount(writeSpinCount);
        isMoving = false;
        flushScheduled = false;
        if (isRegistered) {
            scheduleFlush();
        } else {
            releaseResources();
        }
    }

    final void checkTimeouts(long nowNanos) {
        stalls.beginCheck(nowNanos);
        if (inputPaused || !hasIncompleteRequest()) {
            stalls.recordInputProgress(nowNanos);
        }
        // A client that is still sending its pipeline makes progress too.
        stalls.recordOutput(
                output.getSentBytes() + getReadAheadBytes() / READ_AHEAD_PROGRESS_BYTES,
                output.getQueuedBytes() != 0 || state == State.LINGERING,
                nowNanos);
        if (stalls.isOutputStalled(nowNanos) && !Sockets.hasSentDataWithin(channel, StallDetector.TIMEOUT_SECONDS)) {
            closeNow();
        } else if (state == State.OPEN && stalls.isInputStalled(nowNanos)) {
            failConnection(RequestErrors.createInvalid(
                    "the request is incomplete after " + StallDetector.TIMEOUT_SECONDS + " s"));
        } else if (bufferedBytes > 0) {
            scheduleFlush();
        }
    }

    private void appendAndDecode(ByteBuf bytes) {
        input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(ByteBufAllocator.DEFAULT, input, bytes);
        decodeInput();
    }

    private void decodeReadAhead() {
        while (readAhead != null && !inputPaused && state == State.OPEN) {
            ByteBuf bytes = readAhead.removeBuffer();
            if (readAhead.isEmpty()) {
                readAhead = null;
            }
            appendAndDecode(bytes);
        }
    }

    private boolean mayReadAhead() {
        return requests.isWaitingForClient()
                && isOpenOnItsLoop()
                && !move.isDraining()
                && !identity.isAnonymous()
                && processor.budget.allowsReadAhead();
    }

    private long getReadAheadBytes() {
        return readAhead == null ? 0 : readAhead.getCapacityBytes();
    }

    private void decodeInput() {
        try {
            decodeRequests(input);
        } catch (RequestException e) {
            failConnection(e);
        }
        if (input.isReadable()) {
            input.discardSomeReadBytes();
        } else {
            releaseInput();
        }
    }

    private void submitParsedRequest(ReplyFormat format, Consumer<Request> submitter) {
        BackgroundParse parse = backgroundParse;
        backgroundParse = null;
        if (parse == null || isClosed()) {
            return;
        }
        processor.scheduler.refreshTime();
        finishedParse = parse;
        try {
            submitter.accept(parse.getRequest());
        } catch (RequestException e) {
            sendError(format, e);
        }
        finishedParse = null;
        scheduleFlush();
    }

    private void releaseInput() {
        input.release();
        input = Unpooled.EMPTY_BUFFER;
    }

    private void discardInput() {
        releaseInput();
        if (readAhead != null) {
            readAhead.releaseBuffers();
            readAhead = null;
        }
        discardPartialRequest();
        if (backgroundParse != null) {
            backgroundParse.cancel();
            backgroundParse = null;
        }
    }

    private boolean hasIncompleteRequest() {
        return input.isReadable() || hasPartialRequest();
    }

    /** Closing a socket with unread input resets it, and the client could lose the last reply. */
    private void shutDownOutput() {
        if (inputEnded || !channel.isActive()) {
            closeNow();
            return;
        }
        setInputPaused(false);
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls != null) {
            tls.closeOutbound();
        }
        channel.shutdownOutput();
        processor.getLoop().scheduleOnce(this::closeNow, LINGER_MS);
    }

    private boolean isSaturated() {
        return (requests.getUnsentBytes() > MAX_ANONYMOUS_REPLY_BYTES && identity.isAnonymous())
                || requests.checkBackpressure()
                || backgroundParse != null
                || move.isDraining()
                || (awaitsReplies && requests.hasOpenReplies());
    }

    private void setInputPaused(boolean paused) {
        inputPaused = paused;
        // After the end of the input, the epoll transport fails an attempt to read.
        if (!inputEnded) {
            channel.config().setAutoRead(!paused || mayReadAhead());
        }
    }

    private void updateBufferedBytes() {
        // The capacity counts, because one unparsed byte keeps the whole buffer of a large request.
        long byteCount = isClosed()
                ? 0
                : input.capacity()
                        + getReadAheadBytes()
                        + getPartialRequestBytes()
                        + (backgroundParse == null ? 0 : backgroundParse.wireBytes)
                        + requests.getUnsentBytes();
        if (byteCount != bufferedBytes) {
            processor.budget.addBufferedBytes(byteCount - bufferedBytes);
            bufferedBytes = byteCount;
        }
    }

    public final ClientIdentity getIdentity() {
        return identity;
    }
}
