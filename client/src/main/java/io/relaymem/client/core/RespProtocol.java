package io.relaymem.client.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.relaymem.api.Credentials;
import io.relaymem.api.Request;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.ProbeUse;
import io.relaymem.client.core.RespReader.IncompleteInputException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Objects;

/** RESP2. Pipelined connections use CLIENT UNORDERED, so that a write's fsync does not delay the recalls behind it. */
public final class RespProtocol implements Protocol {
    private static final int SHARED_INPUT_BYTES = 256 << 10;
    private static final byte[] EMPTY = {};

    private final boolean unordered;
    private final Credentials credentials;
    private final boolean probes;
    private final RespReplies replies = new RespReplies();

    /** All connections decode from this array, so that it stays in the CPU cache. */
    private final byte[] sharedInput = new byte[SHARED_INPUT_BYTES];

    public RespProtocol(ClientOptions options) {
        unordered = options.pipelineDepth() > 1;
        probes = unordered && options.probeUse() != ProbeUse.NEVER;
        credentials = options.credentials();
    }

    @Override
    public void initializePipeline(ChannelPipeline pipeline, ReplyListener listener) {
        pipeline.addLast(createDecoder(listener));
    }

    /** Returns the decoder of one connection. It also works outside a pipeline. */
    public Decoder createDecoder(ReplyListener listener) {
        return new Decoder(listener);
    }

    @Override
    public void encodeRequest(Request request, InetSocketAddress node, OutputBuffer output) {
        RespEncoder.encodeRequest(request, output);
    }

    @Override
    public boolean isWriteForwarded() {
        return false;
    }

    @Override
    public boolean usesProbes() {
        return probes;
    }

    @Override
    public boolean cancelsRecalls() {
        return unordered;
    }

    /** Performs the handshake of one connection and splits its input into replies. */
    public final class Decoder extends SimpleChannelInboundHandler<ByteBuf> {
        private final ReplyListener listener;
        private int pendingHandshakeCount;
        private long nextOrderedSequence;
        private byte[] partialReply = EMPTY;
        private int partialLength;

        private Decoder(ReplyListener listener) {
            this.listener = listener;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            var _ = context.writeAndFlush(startHandshake(), context.voidPromise());
        }

        /** Returns the first bytes to send. The listener is told when they have been answered. */
        public ByteBuf startHandshake() {
            OutputBuffer handshake = new OutputBuffer();
            String token = credentials.readCurrentToken();
            if (token != null) {
                RespEncoder.encodeCommand(handshake, "AUTH", token);
                pendingHandshakeCount++;
            }
            if (listener.checksIdentity()) {
                RespEncoder.encodeCommand(handshake, "CLUSTER", "INFO");
                // Tells the node that this client follows slot moves, unlike that of 1da26b19.
                RespEncoder.encodeCommand(handshake, "CLIENT", "SETINFO", "LIB-NAME", "relaymem-java");
                pendingHandshakeCount += 2;
            }
            RespEncoder.encodeCommand(
                    handshake, unordered ? new String[] {"CLIENT", "UNORDERED", "ON"} : new String[] {"PING"});
            pendingHandshakeCount++;
            return Unpooled.wrappedBuffer(handshake.getArray(), 0, handshake.getLength());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf received) {
            decodeInput(received);
        }

        /** Consumes {@code received}, and passes each reply that it completes to the listener. */
        public void decodeInput(ByteBuf received) {
            int length = partialLength + received.readableBytes();
            byte[] input = prepareInput(length);
            received.readBytes(input, partialLength, received.readableBytes());
            int consumed = decodeReplies(new RespReader(input, length), length);
            partialLength = length - consumed;
            listener.onInput(partialLength);
            if (partialLength == 0) {
                partialReply = EMPTY;
            } else if (consumed > 0 || length <= SHARED_INPUT_BYTES) {
                partialReply = Arrays.copyOfRange(input, consumed, length);
            }
        }

        /** Returns an array of at least {@code length} bytes that starts with the partial reply. */
        private byte[] prepareInput(int length) {
            if (length <= SHARED_INPUT_BYTES) {
                System.arraycopy(partialReply, 0, sharedInput, 0, partialLength);
                return sharedInput;
            }
            if (length > MAX_REPLY_BYTES) {
                throw new DecoderException("a reply exceeds " + MAX_REPLY_BYTES + " bytes");
            }
            if (length > partialReply.length) {
                try {
                    partialReply = Arrays.copyOf(partialReply, 2 * length);
                } catch (OutOfMemoryError e) {
                    reportOutOfMemory(e);
                    throw e;
                }
            }
            return partialReply;
        }

        /** Without this, the request of the partial reply would be repeated until its timeout. */
        private void reportOutOfMemory(OutOfMemoryError error) {
            if (pendingHandshakeCount > 0) {
                return;
            }
            try {
                long sequence = nextOrderedSequence;
                if (unordered) {
                    RespReader reader = new RespReader(partialReply, partialLength);
                    reader.readArrayLength();
                    sequence = reader.readInteger();
                }
                listener.onOutOfMemory(sequence, error);
            } catch (IncompleteInputException _) {
                // The reply has hardly begun, so its size is not the cause.
            }
        }

        /** Returns the number of bytes in complete replies. */
        private int decodeReplies(RespReader reader, int length) {
            int consumed = 0;
            try {
                while (consumed < length) {
                    decodeReply(reader);
                    consumed = reader.getPosition();
                }
                return length;
            } catch (IncompleteInputException _) {
                return consumed;
            }
        }

        private void decodeReply(RespReader reader) throws IncompleteInputException {
            if (reader.peekType() == '-' && (unordered || pendingHandshakeCount > 0)) {
                throw new DecoderException("the node refused the connection: " + reader.readLine());
            } else if (pendingHandshakeCount > 0) {
                if (reader.peekType() == '$') {
                    listener.onClusterInfo(Objects.requireNonNull(reader.readBulkText()));
                } else {
                    reader.readLine();
                }
                if (--pendingHandshakeCount == 0) {
                    listener.onReady();
                }
            } else if (unordered) {
                reader.readArrayLength();
                replies.decodeReply(reader, reader.readInteger(), listener);
            } else {
                replies.decodeReply(reader, nextOrderedSequence, listener);
                nextOrderedSequence++;
            }
        }
    }
}
