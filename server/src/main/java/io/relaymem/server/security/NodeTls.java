package io.relaymem.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslHandler;
import io.relaymem.config.ConfigException;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.TlsConfig;
import io.relaymem.server.config.ReloadedValue;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates TLS handlers from the latest valid content of a node's files. Open connections keep their certificates. */
public final class NodeTls {
    private final ReloadedValue<TlsContexts> contexts;

    private NodeTls(TlsConfig files, String host, ClientAuth clientAuth) {
        contexts = new ReloadedValue<>(
                List.of(files.certificateFile(), files.keyFile(), files.caFile()),
                () -> TlsContexts.loadFiles(files, host, clientAuth));
    }

    /**
     * Returns null if the node does not use TLS. Throws {@link ConfigException} if its files are unusable.
     *
     * @param clientAuth whether the connecting side must present a certificate too
     */
    public static @Nullable NodeTls loadIfConfigured(NodeConfig config, ClientAuth clientAuth) {
        TlsConfig files = config.security().tls();
        return files == null
                ? null
                : new NodeTls(files, config.getNode(config.nodeId()).host(), clientAuth);
    }

    public SslHandler createServerHandler() {
        return contexts.getValue().createServerHandler();
    }

    /** Returns a handler that presents this node's certificate, and requires one that names {@code host}. */
    public SslHandler createClientHandler(String host) {
        return contexts.getValue().createClientHandler(host);
    }

    public void reloadIfChanged() {
        contexts.reloadIfChanged();
    }

    public boolean hasReloadFailed() {
        return contexts.hasReloadFailed();
    }

    public Instant getExpiry() {
        return contexts.getValue().getExpiry();
    }
}
