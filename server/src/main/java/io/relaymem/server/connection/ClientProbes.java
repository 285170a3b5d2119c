package io.relaymem.server.connection;

import com.google.common.collect.Comparators;
import io.netty.channel.Channel;
import io.relaymem.server.loop.Sockets;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Asks with TCP keepalives whether the clients that last used one loop can still be reached. */
public final class ClientProbes {
    private static final int MAX_PROBED_COUNT = 8;

    /** Of the {@code probedCount} connections that are still open, {@code unansweredCount} acknowledged nothing. */
    public record Result(int probedCount, int unansweredCount) {
        public Result add(Result other) {
            return new Result(probedCount + other.probedCount, unansweredCount + other.unansweredCount);
        }
    }

    private final ConnectionSet connections;
    private final AtomicLong lastRequestNanos;
    private List<Channel> probedChannels = List.of();

    ClientProbes(ConnectionSet connections, long nowNanos) {
        this.connections = connections;
        lastRequestNanos = new AtomicLong(nowNanos);
    }

    /** Returns the time of the loop's last data request or probe, or that of its creation. Any thread may call this. */
    public long getLastRequestNanos() {
        return lastRequestNanos.getOpaque();
    }

    void recordRequest(ClientConnection connection, long nowNanos) {
        connection.lastRequestNanos = nowNanos;
        lastRequestNanos.setOpaque(nowNanos);
    }

    public void startProbes() {
        long latestNanos = getLastRequestNanos();
        probedChannels = connections
                .streamConnections()
                .filter(connection -> connection.lastRequestNanos != ClientConnection.NO_REQUEST)
                .collect(Comparators.least(
                        MAX_PROBED_COUNT,
                        Comparator.<ClientConnection>comparingLong(
                                connection -> latestNanos - connection.lastRequestNanos)))
                .stream()
                .<Channel>map(ClientConnection::getChannel)
                .toList();
        listOwnChannels().forEach(Sockets::startKeepAliveProbe);
    }

    public Result finishProbes() {
        List<Channel> channels = listOwnChannels();
        probedChannels = List.of();
        return new Result(channels.size(), (int)
                channels.stream().filter(Sockets::finishKeepAliveProbe).count());
    }

    /** Another loop could close a channel that has moved there. That one keeps its short keepalive interval. */
    private List<Channel> listOwnChannels() {
        return probedChannels.stream()
                .filter(channel -> channel.isOpen() && channel.eventLoop().inEventLoop())
                .toList();
    }
}
