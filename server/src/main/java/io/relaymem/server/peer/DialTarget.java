package io.relaymem.server.peer;

import io.relaymem.server.loop.IoLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The address at which a peer is dialed. Its host is resolved on another thread, so that neither a slow name server nor
 * the deleted name of a dead machine stops this node.
 */
final class DialTarget {
    private static final Logger LOGGER = LoggerFactory.getLogger(DialTarget.class);

    /** It has at most one thread for each target. */
    private static final Executor RESOLVER = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("resolver").daemon().factory());

    private final IoLoop loop;
    private final String host;
    private final int port;

    private final InetAddress sourceAddress;
    private List<InetAddress> addresses = List.of();
    private int dialCount;
    private boolean resolving;
    private boolean failureLogged;

    DialTarget(IoLoop loop, String host, int port, InetAddress sourceAddress) {
        this.loop = loop;
        this.host = host;
        this.port = port;
        this.sourceAddress = sourceAddress;
    }

    /**
     * Returns the last known addresses in turn, or null if there is none, and resolves the host again for later calls.
     * Runs {@code onResolved} when the first address becomes known.
     */
    @Nullable
    InetSocketAddress findAddress(Runnable onResolved) {
        if (!resolving) {
            resolving = true;
            RESOLVER.execute(() -> {
                List<InetAddress> result = resolveHost();
                loop.execute(() -> finishResolution(result, onResolved));
            });
        }
        return addresses.isEmpty()
                ? null
                : new InetSocketAddress(addresses.get(Math.floorMod(dialCount++, addresses.size())), port);
    }

    private List<InetAddress> resolveHost() {
        try {
            return Arrays.stream(InetAddress.getAllByName(host))
                    .filter(address -> address.getAddress().length == sourceAddress.getAddress().length)
                    .toList();
        } catch (UnknownHostException _) {
            return List.of();
        }
    }

    private void finishResolution(List<InetAddress> result, Runnable onResolved) {
        resolving = false;
        if (!result.isEmpty()) {
            boolean isFirstResult = addresses.isEmpty();
            addresses = result;
            if (isFirstResult) {
                onResolved.run();
            }
        } else if (!failureLogged) {
            LOGGER.warn("Cannot resolve the peer host \"{}\" to an address of this node's IP version; retrying", host);
        }
        failureLogged = result.isEmpty();
    }
}
