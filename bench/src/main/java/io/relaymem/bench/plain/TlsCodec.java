package io.relaymem.bench.plain;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.relaymem.api.Credentials;
import java.net.InetSocketAddress;
import java.util.Queue;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/** The client side of TLS for a {@link PlainSocket}. */
final class TlsCodec {
    private final EmbeddedChannel channel;
    private final PlainSocket socket;

    TlsCodec(SSLContext context, InetSocketAddress node, PlainSocket socket) {
        SSLEngine engine = context.createSSLEngine(node.getHostString(), node.getPort());
        engine.setUseClientMode(true);
        engine.setSSLParameters(Credentials.createTlsParameters());
        channel = new EmbeddedChannel(new SslHandler(engine));
        this.socket = socket;
    }

    /** Sends a copy of {@code plaintext}, now or after the handshake. */
    void sendPlaintext(ByteBuf plaintext) {
        var _ = channel.writeAndFlush(channel.alloc().heapBuffer().writeBytes(plaintext));
        sendRecords();
    }

    void decryptBytes(ByteBuf ciphertext, Consumer<ByteBuf> plaintextConsumer) {
        channel.writeInbound(channel.alloc().heapBuffer().writeBytes(ciphertext));
        sendRecords();
        drainBuffers(channel.inboundMessages(), plaintextConsumer);
    }

    private void sendRecords() {
        drainBuffers(channel.outboundMessages(), records -> {
            ByteBuf directCopy = channel.alloc().directBuffer().writeBytes(records);
            socket.sendBytes(directCopy);
            directCopy.release();
        });
    }

    private static void drainBuffers(Queue<Object> buffers, Consumer<ByteBuf> consumer) {
        while (buffers.poll() instanceof ByteBuf buffer) {
            try {
                consumer.accept(buffer);
            } finally {
                buffer.release();
            }
        }
    }

    void close() {
        var _ = channel.close();
        channel.releaseInbound();
        channel.releaseOutbound();
    }
}
