package io.relaymem.server.security;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.relaymem.server.config.ConfigException;
import io.relaymem.server.config.NodeConfig;
import io.relaymem.server.config.PrivateFiles;
import io.relaymem.server.config.TlsConfig;
import java.io.File;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Creates TLS handlers from a node's certificate, key and certificate authorities. BoringSSL does the work. */
public final class NodeTls {
    private static final int SELF_TEST_ROUND_TRIPS = 4;

    private final SslContext serverContext;
    private final SslContext clientContext;

    private NodeTls(TlsConfig files, ClientAuth clientAuth) throws SSLException {
        File certificate = files.certificateFile().toFile();
        File key = files.keyFile().toFile();
        serverContext =
                buildContext(SslContextBuilder.forServer(certificate, key).clientAuth(clientAuth), files);
        clientContext = buildContext(
                SslContextBuilder.forClient().keyManager(certificate, key).endpointIdentificationAlgorithm("HTTPS"),
                files);
    }

    /**
     * Returns null if the node does not use TLS. Throws {@link ConfigException} if its files are unusable.
     *
     * @param clientAuth whether the connecting side must present a certificate too
     */
    public static @Nullable NodeTls loadIfConfigured(NodeConfig config, ClientAuth clientAuth) {
        TlsConfig files = config.security().tls();
        if (files == null) {
            return null;
        }
        PrivateFiles.requirePrivate("key_file", files.keyFile());
        String host = config.getNode(config.nodeId()).host();
        try {
            NodeTls tls = new NodeTls(files, clientAuth);
            tls.runSelfTest(host);
            return tls;
        } catch (SSLException | IllegalArgumentException | DecoderException e) {
            throw new ConfigException(
                    ("security.tls: certificate_file must match key_file, name host %s, be signed by ca_file, be valid now"
                                    + " and allow both server and client authentication (%s)")
                            .formatted(host, describeCauses(e)),
                    e);
        }
    }

    public SslHandler createServerHandler() {
        return serverContext.newHandler(ByteBufAllocator.DEFAULT);
    }

    /** Returns a handler that presents this node's certificate, and requires one that names {@code host}. */
    public SslHandler createClientHandler(String host) {
        return clientContext.newHandler(ByteBufAllocator.DEFAULT, host, /* peerPort= */ -1);
    }

    private static SslContext buildContext(SslContextBuilder builder, TlsConfig files) throws SSLException {
        return builder.sslProvider(SslProvider.OPENSSL)
                .protocols("TLSv1.3", "TLSv1.2")
                .trustManager(files.caFile().toFile())
                .build();
    }

    /** A handshake with itself, in memory, finds at the start what every client and peer would reject later. */
    private void runSelfTest(String host) throws SSLException {
        SslHandler serverHandler = createServerHandler();
        EmbeddedChannel server = new EmbeddedChannel(serverHandler);
        EmbeddedChannel client = new EmbeddedChannel(createClientHandler(host));
        try {
            for (int round = 0; round < SELF_TEST_ROUND_TRIPS; round++) {
                transferOutput(client, server);
                transferOutput(server, client);
            }
            if (!serverHandler.handshakeFuture().isSuccess()) {
                throw new SSLException(
                        "the handshake did not finish",
                        serverHandler.handshakeFuture().cause());
            }
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void transferOutput(EmbeddedChannel source, EmbeddedChannel target) {
        for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
            target.writeInbound(bytes);
        }
    }

    private static String describeCauses(Throwable error) {
        return Throwables.getCausalChain(error).stream()
                .filter(cause -> !(cause instanceof DecoderException))
                .map(Throwable::getMessage)
                .distinct()
                .collect(Collectors.joining(": "));
    }
}
