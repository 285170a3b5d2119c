package io.relaymem.server.security;

import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslHandler;
import io.relaymem.config.ConfigException;
import io.relaymem.config.NodeConfig;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.loop.Sockets;
import io.relaymem.server.reply.ReplyFormat;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a node's {@link SecurityConfig} to its client connections. */
public final class ClientSecurity implements AutoCloseable {
    /** No TLS and no tokens, for connections that are known to come from this process. */
    public static final ClientSecurity UNRESTRICTED = new ClientSecurity();

    private static final Logger LOGGER = LoggerFactory.getLogger(ClientSecurity.class);
    private static final int TLS_ACCEPT_BATCH_SIZE = 8;

    private final @Nullable NodeTls tls;
    private final @Nullable TokenStore tokens;
    private final Map<IoLoop, HandshakeQueue> handshakeQueues = new ConcurrentHashMap<>();

    /** Throws {@link ConfigException} if a file is invalid, or if other machines could connect without a token or TLS. */
    public ClientSecurity(NodeConfig config) {
        checkExposure(config);
        tls = NodeTls.loadIfConfigured(config, ClientAuth.NONE);
        Path tokensFile = config.security().tokensFile();
        tokens = tokensFile == null
                ? null
                : new TokenStore(tokensFile, new RevocationFile(config.dataDir()), config.countInitialNodes());
    }

    private ClientSecurity() {
        tls = null;
        tokens = null;
    }

    /**
     * Adds the TLS handlers, if any, to the empty pipeline of {@code channel}, and returns the client's identity.
     *
     * @param plaintextFormat encodes the refusal of a client that does not use TLS
     */
    public ClientIdentity acceptClient(SocketChannel channel, IoLoop loop, ReplyFormat plaintextFormat) {
        if (tls != null) {
            SslHandler handler = tls.createServerHandler();
            channel.pipeline()
                    .addLast(
                            new PlaintextRefuser(plaintextFormat),
                            new HandshakeThrottle(
                                    loop,
                                    handshakeQueues.computeIfAbsent(loop, _ -> new HandshakeQueue(loop::deferTask)),
                                    handler),
                            new CloseNotifyHandler(handler),
                            handler);
        }
        ClientIdentity identity = new ClientIdentity(tokens);
        if (identity.isAnonymous()) {
            AuthenticationTimeout.startChecks(channel, identity);
        }
        return identity;
    }

    public void reloadCertificates() {
        if (tls != null) {
            tls.reloadIfChanged();
        }
    }

    /** Returns null if the node requires no tokens. */
    public @Nullable TokenStore getTokens() {
        return tokens;
    }

    /** Returns how many connections a listener may accept in one iteration. Each needs its own TLS engine. */
    public int getAcceptBatchSize() {
        return tls == null ? Sockets.DEFAULT_ACCEPT_BATCH_SIZE : TLS_ACCEPT_BATCH_SIZE;
    }

    @Override
    public void close() {
        if (tokens != null) {
            tokens.close();
        }
    }

    private static void checkExposure(NodeConfig config) {
        String host = config.getNode(config.nodeId()).host();
        if (Sockets.resolveAddress(host, 0).getAddress().isLoopbackAddress()) {
            return;
        }
        if (config.security().tokensFile() == null) {
            throw new ConfigException(
                    "host " + host
                            + " is not a loopback address, so security.tokens_file is required; create one with `relaymem token add`");
        }
        if (config.security().tls() == null) {
            if (!config.security().allowPlaintext()) {
                throw new ConfigException("host " + host
                        + " is not a loopback address, so security.tls is required; create its files with `relaymem certificate`,"
                        + " or set security.allow_plaintext to true if the network encrypts by itself");
            }
            LOGGER.warn("security.tls is not set, so tokens and memories cross the network unencrypted");
        }
    }
}
