package io.relaymem.server.loop;

import io.netty.util.NetUtil;
import io.relaymem.config.ConfigException;
import io.relaymem.server.clock.MonotonicClock;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Resolves this node's own host name, and limits for how long the JVM caches any name. */
public final class HostNameResolver {
    private static final Logger LOGGER = LoggerFactory.getLogger(HostNameResolver.class);

    /** Above a minute, so that the systemd unit's limit of 10 starts in 10 minutes is never reached. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(90);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
    private static final Map<String, InetAddress> LISTEN_ADDRESSES = new ConcurrentHashMap<>();

    private HostNameResolver() {}

    /** Must precede the first lookup. By default, the JVM keeps an address for 30 s and a failure for 10 s. */
    public static void configureCache() {
        Security.setProperty("networkaddress.cache.ttl", "2");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        // While the name server fails, the last result stays in use.
        Security.setProperty("networkaddress.cache.stale.ttl", "86400");
    }

    /** The result never changes, so that all ports listen on the address whose exposure was checked. */
    static InetAddress getListenAddress(String host) {
        return LISTEN_ADDRESSES.computeIfAbsent(host, HostNameResolver::waitForLocalAddress);
    }

    /** After a boot or a move, the name can be missing or still have the old address. */
    private static InetAddress waitForLocalAddress(String host) {
        long deadlineNanos = MonotonicClock.getNanos() + RETRY_TIMEOUT.toNanos();
        for (int attempt = 0; ; attempt++) {
            try {
                return findLocalAddress(host);
            } catch (UnknownHostException e) {
                String problem =
                        "cannot resolve host \"%s\" to an address of this machine (%s)".formatted(host, e.getMessage());
                if (MonotonicClock.getNanos() - deadlineNanos >= 0) {
                    throw new ConfigException(problem, e);
                }
                if (attempt == 0) {
                    LOGGER.warn("This node {}; retrying for {} s", problem, RETRY_TIMEOUT.toSeconds());
                }
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }

    private static InetAddress findLocalAddress(String host) throws UnknownHostException {
        boolean isLiteral = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        List<InetAddress> addresses = List.of(InetAddress.getAllByName(host));
        return addresses.stream()
                .filter(address -> isLiteral || canBind(address))
                .findFirst()
                .orElseThrow(() -> new UnknownHostException("got " + addresses));
    }

    private static boolean canBind(InetAddress address) {
        try (DatagramSocket _ = new DatagramSocket(0, address)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
