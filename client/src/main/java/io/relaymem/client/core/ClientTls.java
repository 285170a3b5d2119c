package io.relaymem.client.core;

import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslHandler;
import io.relaymem.api.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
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
            SSLEngine engine = context.createSSLEngine(node.getHostString(), node.getPort());
            engine.setUseClientMode(true);
            engine.setSSLParameters(Credentials.createTlsParameters());
            pipeline.addLast(new SslHandler(engine, HANDSHAKE_EXECUTOR));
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
