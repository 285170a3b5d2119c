package io.relaymem.client.core;

import java.net.InetSocketAddress;

/** Converts between socket addresses and their {@code host:port} form. */
public final class Addresses {
    private Addresses() {}

    public static InetSocketAddress parseAddress(String address) {
        int separator = address.lastIndexOf(':');
        if (separator < 1 || !address.substring(separator + 1).matches("\\d{1,5}")) {
            throw new IllegalArgumentException("address must have the form host:port, got '" + address + "'");
        }
        return new InetSocketAddress(
                address.substring(0, separator), Integer.parseInt(address.substring(separator + 1)));
    }

    public static String formatAddress(InetSocketAddress address) {
        return address.getHostString() + ":" + address.getPort();
    }
}
