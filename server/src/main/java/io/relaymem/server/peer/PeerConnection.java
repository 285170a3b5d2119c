package io.relaymem.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.relaymem.consensus.message.Envelope;
import io.relaymem.consensus.message.MessageCodec;
import io.relaymem.server.loop.ChannelOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection between two nodes. A frame is a little-endian 32-bit length and that many bytes. Each side sends a
 * {@link PeerHello}, then its proof of the secret, then messages and token revocations. An empty frame is a keep-alive.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
final class PeerConnection extends ByteToMessageDecoder {
    private static final int MAX_HANDSHAKE_FRAME_BYTES = 256;
    private static final int MAX_FRAME_BYTES = 32 << 20;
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
    private boolean authenticated;
    private boolean flushNeeded;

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
        if (output.getQueuedBytes() > MAX_QUEUED_BYTES) {
            return;
        }
        int maxBytes = MessageCodec.getMaxEncodedSize(envelope);
        ByteBuf buffer = output.reserveBytes(Integer.BYTES + maxBytes);
        int bodyIndex = buffer.writerIndex() + Integer.BYTES;
        ByteBuffer body = buffer.nioBuffer(bodyIndex, maxBytes).order(ByteOrder.LITTLE_ENDIAN);
        MessageCodec.encode(envelope, body);
        int length = maxBytes - body.remaining();
        buffer.writeIntLE(length).writerIndex(bodyIndex + length);
        flushNeeded = true;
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
            while (input.readableBytes() >= Integer.BYTES) {
                int length = input.getIntLE(input.readerIndex());
                if (length < 0 || length > (authenticated ? MAX_FRAME_BYTES : MAX_HANDSHAKE_FRAME_BYTES)) {
                    throw new IllegalArgumentException("invalid frame length " + length);
                }
                if (input.readableBytes() < Integer.BYTES + length) {
                    return;
                }
                ByteBuffer frame = input.nioBuffer(input.readerIndex() + Integer.BYTES, length);
                input.skipBytes(Integer.BYTES + length);
                handleFrame(frame);
            }
        } catch (IllegalArgumentException e) {
            input.skipBytes(input.readableBytes());
            transport.logRejection(channel, String.valueOf(e.getMessage()));
            close();
        }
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
        remoteHello = frame;
        sendFrame(transport.getSecrets().computeProofs(localHello, frame));
    }

    private void sendHello(PeerLink helloLink) {
        localHello = helloLink.getHello().encodeWithNonce(transport.getRandom());
        sendFrame(localHello);
    }

    void sendFrame(byte[] frame) {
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
