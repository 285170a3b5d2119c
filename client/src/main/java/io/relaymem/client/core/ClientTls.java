package io.relaymem.client.core;

import io.netty.channel.ChannelPipeline;
import io.netty.handler.ssl.SslHandler;
import io.relaymem.api.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;

/** Adds TLS to a connection if the credentials ask for it. The node's certificate must name the dialed host. */
final class ClientTls {
    private ClientTls() {}

    static void addHandler(ChannelPipeline pipeline, InetSocketAddress node, Credentials credentials) {
        SSLContext context = credentials.tlsContext();
        if (context != null) {
            SSLEngine engine = context.createSSLEngine(node.getHostString(), node.getPort());
            engine.setUseClientMode(true);
            engine.setSSLParameters(Credentials.createTlsParameters());
            pipeline.addLast(new SslHandler(engine));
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
