package io.relaymem.server.security;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.relaymem.api.ErrorCode;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyFormat;

/** Precedes the TLS handler, and tells a client that does not use TLS, in its own protocol, why it is refused. */
@SuppressWarnings("FutureReturnValueIgnored") // The handshake timeout closes the connection in any case.
final class PlaintextRefuser extends ChannelInboundHandlerAdapter {
    private static final byte TLS_HANDSHAKE_RECORD = 22;

    private final ReplyFormat format;
    private boolean refused;

    PlaintextRefuser(ReplyFormat format) {
        this.format = format;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (!refused && input.getByte(input.readerIndex()) == TLS_HANDSHAKE_RECORD) {
            context.pipeline().remove(this);
            context.fireChannelRead(input);
            return;
        }
        input.release();
        if (!refused) {
            refused = true;
            sendRefusal(context);
        }
    }

    private void sendRefusal(ChannelHandlerContext context) {
        ReplyBuffer buffer = new ReplyBuffer();
        format.encodeError(buffer, ErrorCode.INVALID_ARGUMENT, "this port requires TLS");
        context.writeAndFlush(buffer.detachContent())
                .addListener(_ -> ((SocketChannel) context.channel()).shutdownOutput());
    }
}
