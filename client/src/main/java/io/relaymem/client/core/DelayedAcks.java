package io.relaymem.client.core;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;

/**
 * Keeps Linux from acknowledging the replies of a mostly idle connection at once, so that the next request can carry the
 * acknowledgement. See journal/fleet-share-tail.md.
 */
final class DelayedAcks {
    /** The kernel returns to quick acknowledgements whenever one has waited for 40 ms. */
    private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    static final ChannelOption<Boolean> NIO_QUICK_ACK = NioChannelOption.of(ExtendedSocketOptions.TCP_QUICKACK);

    /** By name, because the client does not depend on that transport. */
    private static final ChannelOption<Boolean> EPOLL_QUICK_ACK =
            ChannelOption.valueOf("io.netty.channel.epoll.EpollChannelOption#TCP_QUICKACK");

    private final Channel channel;
    private long lastWriteNanos;

    DelayedAcks(Channel channel, long nowNanos) {
        this.channel = channel;
        lastWriteNanos = nowNanos;
    }

    /** Must precede each write. A channel ignores an option that it does not support. */
    void prepareWrite(long nowNanos) {
        if (nowNanos - lastWriteNanos >= MIN_IDLE_NANOS
                && channel.isOpen()
                && !channel.config().setOption(NIO_QUICK_ACK, false)) {
            channel.config().setOption(EPOLL_QUICK_ACK, false);
        }
        lastWriteNanos = nowNanos;
    }
}
