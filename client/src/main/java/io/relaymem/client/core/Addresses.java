package io.relaymem.client.core;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;

/** Converts between socket addresses and their {@code host:port} form. */
public final class Addresses {
    private Addresses() {}

    public static InetSocketAddress parseAddress(String address) {
        InetSocketAddress parsed = parseWithoutLookup(address);
        return parsed.isUnresolved() ? new InetSocketAddress(parsed.getHostString(), parsed.getPort()) : parsed;
    }

    /** Never blocks: a host name stays unresolved. */
    static InetSocketAddress parseWithoutLookup(String address) {
        int separator = address.lastIndexOf(':');
        if (separator < 1 || !address.substring(separator + 1).matches("\\d{1,5}")) {
            throw new IllegalArgumentException("address must have the form host:port, got '" + address + "'");
        }
        String host = address.substring(0, separator);
        int port = Integer.parseInt(address.substring(separator + 1));
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)
                ? new InetSocketAddress(host, port)
                : InetSocketAddress.createUnresolved(host, port);
    }

    public static String formatAddress(InetSocketAddress address) {
        return address.getHostString() + ":" + address.getPort();
    }
}
