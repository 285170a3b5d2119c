package io.relaymem.server.usage;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.netty.channel.socket.SocketChannel;

/** Counts a node's connections from clients of release 1da26b19, which refuse a cluster whose slots have changed. It is thread-safe. */
public final class OutdatedClients {
    private static final int MAX_LISTED_HOSTS = 20;

    private final Multiset<String> hosts = ConcurrentHashMultiset.create();

    /** Counts {@code channel} until it closes. */
    public void addConnection(SocketChannel channel) {
        String host = channel.remoteAddress().getHostString();
        hosts.add(host);
        var _ = channel.closeFuture().addListener(_ -> hosts.remove(host));
    }

    public String renderJson() {
        return JsonNodeFactory.instance
                .objectNode()
                .put("connections", hosts.size())
                .putPOJO(
                        "hosts",
                        hosts.elementSet().stream()
                                .sorted()
                                .limit(MAX_LISTED_HOSTS)
                                .toList())
                .toString();
    }
}
