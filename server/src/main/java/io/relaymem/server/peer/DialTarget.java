package io.relaymem.server.peer;

import io.relaymem.server.loop.IoLoop;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The address at which a peer is dialed. Its host is resolved on another thread, so that neither a slow name server nor
 * the deleted name of a dead machine stops this node.
 */
final class DialTarget {
    private static final Logger LOGGER = LoggerFactory.getLogger(DialTarget.class);

    private final IoLoop loop;
    private final String host;
    private final int port;
    private @Nullable InetSocketAddress address;
    private boolean resolving;
    private boolean failureLogged;

    DialTarget(IoLoop loop, String host, int port) {
        this.loop = loop;
        this.host = host;
        this.port = port;
    }

    /** Returns the address. If it is not resolved yet, returns null, and runs {@code onResolved} if it becomes so. */
    @Nullable
    InetSocketAddress findAddress(Runnable onResolved) {
        if (address == null && !resolving) {
            resolving = true;
            Thread.ofPlatform().name("resolver").daemon().start(() -> {
                InetSocketAddress result = new InetSocketAddress(host, port);
                loop.execute(() -> finishResolution(result, onResolved));
            });
        }
        return address;
    }

    private void finishResolution(InetSocketAddress result, Runnable onResolved) {
        resolving = false;
        if (!result.isUnresolved()) {
            address = result;
            onResolved.run();
        } else if (!failureLogged) {
            failureLogged = true;
            LOGGER.warn("Cannot resolve the peer host \"{}\"; retrying", host);
        }
    }
}
