package io.relaymem.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.MessageCodec;
import io.relaymem.server.clock.MonotonicClock;
import io.relaymem.server.loop.ChannelOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection between two nodes. A frame is a little-endian 32-bit length and that many bytes. Each side sends a
 * {@link PeerHello}, then its proof of the secret, then messages and token revocations. An empty frame is a keep-alive.
 *
 * <p>After the proof, the length is followed by its complement and the CRC-32C of the payload, because TCP's checksum
 * misses errors. The handshake has neither, so that any two builds can compare their versions; the proof covers the hellos.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
final class PeerConnection extends ByteToMessageDecoder {
    private static final int MAX_HANDSHAKE_FRAME_BYTES = 256;
    private static final int MAX_FRAME_BYTES = 32 << 20;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final int MAX_QUEUED_BYTES = 16 << 20;
    private static final long DIALER_HANDSHAKE_TIMEOUT_MS = 1_000;
    private static final long ACCEPTOR_HANDSHAKE_TIMEOUT_MS = 5_000;

    private final PeerTransport transport;
    private final Channel channel;
    private final ChannelOutput output;
    private final boolean dialed;
    private @Nullable PeerLink link;
    private byte[] localHello = new byte[0];
    private byte @Nullable [] remoteHello;
    private int remoteMaxVersion;
    private boolean authenticated;
    private boolean flushNeeded;
    private boolean hasPartialFrame;

    /** The last report of a partial frame, or the first of the consecutive reads that ended within a frame. */
    private long partialFrameNanos;

    /** {@code link} is null on the accepting side, which learns it from the hello. */
    PeerConnection(PeerTransport transport, Channel channel, @Nullable PeerLink link) {
        this.transport = transport;
        this.channel = channel;
        this.link = link;
        dialed = link != null;
        output = new ChannelOutput(channel);
        // In a bulk transfer every read ends within a frame, and the input buffer would outgrow the pooled sizes.
        setDiscardAfterReads(1);
        channel.config()
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(16 << 10, 32 << 10, 512 << 10).maxMessagesPerRead(16));
    }

    /** Queues {@code envelope}, or drops it if the queue is full. The replica retransmits what it needs. */
    void sendMessage(Envelope envelope) {
        if (envelope.versions().diskVersion() > remoteMaxVersion) {
            // The mark is newer than this connection. The next handshake tells both nodes why they are separated.
            close();
            return;
        }
        if (output.getQueuedBytes() > MAX_QUEUED_BYTES) {
            return;
        }
        queueFrame(MessageCodec.getMaxEncodedSize(envelope), body -> MessageCodec.encode(envelope, body));
    }

    private void queueFrame(int maxBytes, Consumer<ByteBuffer> encoder) {
        ByteBuf buffer = output.reserveBytes(HEADER_BYTES + maxBytes);
        int bodyIndex = buffer.writerIndex() + HEADER_BYTES;
        ByteBuffer body = buffer.nioBuffer(bodyIndex, maxBytes).order(ByteOrder.LITTLE_ENDIAN);
        encoder.accept(body);
        int length = maxBytes - body.remaining();
        int checksum = computeChecksum(buffer.nioBuffer(bodyIndex, length));
        buffer.writeIntLE(length).writeIntLE(~length).writeIntLE(checksum).writerIndex(bodyIndex + length);
        flushNeeded = true;
    }

    private static int computeChecksum(ByteBuffer payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(payload);
        return (int) checksum.getValue();
    }

    void sendKeepAlive() {
        if (channel.isWritable()) {
            sendFrame(new byte[0]);
        }
    }

    void flush() {
        if (flushNeeded) {
            flushNeeded = false;
            output.flush();
        }
    }

    Channel getChannel() {
        return channel;
    }

    void close() {
        channel.close();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        long timeoutMs = link == null ? ACCEPTOR_HANDSHAKE_TIMEOUT_MS : DIALER_HANDSHAKE_TIMEOUT_MS;
        transport.getLoop().scheduleOnce(this::closeUnlessAuthenticated, timeoutMs);
        if (link != null) {
            sendHello(link);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        flush(); // Releases the unsent buffer.
        if (link != null) {
            link.onConnectionClosed(this);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            transport.logRejection(channel, cause.toString());
        }
        close();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
        if (authenticated) {
            Objects.requireNonNull(link).onBytesReceived();
        }
        try {
            for (ByteBuffer frame = readFrame(input); frame != null; frame = readFrame(input)) {
                handleFrame(frame);
            }
            reportPartialFrame(authenticated && input.isReadable());
        } catch (IllegalArgumentException e) {
            input.skipBytes(input.readableBytes());
            transport.logRejection(channel, String.valueOf(e.getMessage()));
            close();
        }
    }

    /** Consumes the next frame and returns its verified payload, or returns null if the frame is incomplete. */
    private @Nullable ByteBuffer readFrame(ByteBuf input) {
        int headerBytes = authenticated ? HEADER_BYTES : Integer.BYTES;
        if (input.readableBytes() < headerBytes) {
            return null;
        }
        int headerIndex = input.readerIndex();
        int length = input.getIntLE(headerIndex);
        if (authenticated && input.getIntLE(headerIndex + Integer.BYTES) != ~length) {
            throw new IllegalArgumentException("a frame's length was corrupted in transit");
        }
        if (length < 0 || length > (authenticated ? MAX_FRAME_BYTES : MAX_HANDSHAKE_FRAME_BYTES)) {
            throw new IllegalArgumentException("invalid frame length " + length);
        }
        if (input.readableBytes() < headerBytes + length) {
            return null;
        }
        ByteBuffer frame = input.nioBuffer(headerIndex + headerBytes, length);
        if (authenticated && input.getIntLE(headerIndex + 2 * Integer.BYTES) != computeChecksum(frame.duplicate())) {
            throw new IllegalArgumentException("a frame of " + length + " bytes was corrupted in transit");
        }
        input.skipBytes(headerBytes + length);
        return frame;
    }

    private void reportPartialFrame(boolean isPartial) {
        if (isPartial) {
            long nowNanos = MonotonicClock.getNanos();
            if (!hasPartialFrame) {
                partialFrameNanos = nowNanos;
            } else if (nowNanos - partialFrameNanos >= PeerListener.PARTIAL_MESSAGE_INTERVAL_NANOS) {
                partialFrameNanos = nowNanos;
                Objects.requireNonNull(link).onPartialFrame();
            }
        }
        hasPartialFrame = isPartial;
    }

    private void handleFrame(ByteBuffer frame) {
        if (authenticated) {
            Objects.requireNonNull(link).receiveFrame(frame.order(ByteOrder.LITTLE_ENDIAN));
            return;
        }
        byte[] bytes = new byte[frame.remaining()];
        frame.get(bytes);
        if (remoteHello == null) {
            handleHello(bytes);
        } else if (transport.getSecrets().acceptsAnyProof(bytes, remoteHello, localHello)) {
            authenticated =
                    Objects.requireNonNull(link).offerConnection(this, PeerHello.decodeFrame(remoteHello), dialed);
            if (!authenticated) {
                close();
            }
        } else {
            throw new IllegalArgumentException("the peer has another cluster secret");
        }
    }

    private void handleHello(byte[] frame) {
        PeerHello hello = PeerHello.decodeFrame(frame);
        PeerLink helloLink = link;
        if (helloLink == null) {
            helloLink = transport.getLink(hello.sender(), hello.trafficClass());
            link = helloLink;
            // Sent before the checks, so that both nodes can log a mismatch.
            sendHello(helloLink);
        }
        helloLink.getHello().checkCounterpart(hello);
        remoteMaxVersion = PeerHello.readMaxClusterVersion(frame);
        if (remoteMaxVersion < transport.getDiskVersion()) {
            throw new IllegalArgumentException(
                    "node %d runs a release without cluster version %d; restart it with this one"
                            .formatted(hello.sender(), transport.getDiskVersion()));
        }
        remoteHello = frame;
        sendHandshakeFrame(transport.getSecrets().computeProofs(localHello, frame));
    }

    private void sendHello(PeerLink helloLink) {
        localHello = helloLink.getHello().encodeWithNonce(transport.getRandom(), transport.getDiskVersion());
        sendHandshakeFrame(localHello);
    }

    void sendFrame(byte[] frame) {
        queueFrame(frame.length, body -> body.put(frame));
        flush();
    }

    private void sendHandshakeFrame(byte[] frame) {
        output.reserveBytes(Integer.BYTES + frame.length)
                .writeIntLE(frame.length)
                .writeBytes(frame);
        output.flush();
    }

    private void closeUnlessAuthenticated() {
        if (!authenticated) {
            close();
        }
    }
}
