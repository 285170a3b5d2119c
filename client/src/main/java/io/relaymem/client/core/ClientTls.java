package io.relaymem.client.core;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.relaymem.api.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;

/** Adds TLS to a connection if the credentials ask for it. The node's certificate must name the dialed host. */
final class ClientTls {
    /** Connections open while requests are in flight, and a handshake's milliseconds of CPU must not delay those. */
    private static final Executor HANDSHAKE_EXECUTOR = createHandshakeExecutor();

    private ClientTls() {}

    /** Its queue holds at most one task for each connection, and its threads end when they are idle. */
    private static Executor createHandshakeExecutor() {
        int threadCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("relaymem-handshake-", 1).factory());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }

    static void addHandler(ChannelPipeline pipeline, InetSocketAddress node, Credentials credentials) {
        SSLContext context = credentials.tlsContext();
        if (context != null) {
            pipeline.addLast(new HandshakeStarter(context, node));
        }
    }

    /**
     * Replaces itself with the TLS handler once the channel is connected. That handler would generate the first message's keys
     * on the I/O thread.
     */
    private static final class HandshakeStarter extends ChannelDuplexHandler {
        private final SSLContext tlsContext;
        private final InetSocketAddress node;

        HandshakeStarter(SSLContext tlsContext, InetSocketAddress node) {
            this.tlsContext = tlsContext;
            this.node = node;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            var _ = CompletableFuture.supplyAsync(this::beginHandshake, HANDSHAKE_EXECUTOR)
                    .whenCompleteAsync(
                            (engine, failure) -> {
                                if (failure != null) {
                                    context.fireExceptionCaught(failure.getCause());
                                } else if (context.channel().isActive()) {
                                    context.pipeline()
                                            .replace(
                                                    this,
                                                    /* newName= */ null,
                                                    new SslHandler(engine, HANDSHAKE_EXECUTOR));
                                    context.fireChannelActive();
                                }
                            },
                            context.executor());
        }

        private SSLEngine beginHandshake() {
            SSLEngine engine = tlsContext.createSSLEngine(node.getHostString(), node.getPort());
            engine.setUseClientMode(true);
            engine.setSSLParameters(Credentials.createTlsParameters());
            try {
                engine.beginHandshake();
            } catch (SSLException e) {
                throw new CompletionException(e);
            }
            return engine;
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            ReferenceCountUtil.release(message);
            promise.tryFailure(new SSLException("cannot send before the TLS handshake has begun"));
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ReferenceCountUtil.release(message);
            context.fireExceptionCaught(new SSLException("the node sent data before the TLS handshake"));
        }
    }

    static Socket wrapSocket(Socket connected, InetSocketAddress node, Credentials credentials) throws IOException {
        SSLContext context = credentials.tlsContext();
        if (context == null) {
            return connected;
        }
        SSLSocket socket = (SSLSocket)
                context.getSocketFactory().createSocket(connected, node.getHostString(), node.getPort(), true);
        socket.setSSLParameters(Credentials.createTlsParameters());
        return socket;
    }
}
