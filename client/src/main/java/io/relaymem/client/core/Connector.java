package io.relaymem.client.core;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;

/** Opens the channels of one client. */
final class Connector {
    private static final int MIN_READ_BYTES = 32 << 10;
    private static final int MAX_READ_BYTES = 128 << 10;
    private static final int MEASUREMENT_TIMEOUT_MS = 1_000;

    private final ClientCore core;
    private final EventLoop loop;
    private final ChannelFactory<? extends Channel> channelFactory;

    Connector(ClientCore core, EventLoop loop, ChannelFactory<? extends Channel> channelFactory) {
        this.core = core;
        this.loop = loop;
        this.channelFactory = channelFactory;
    }

    /** Throws {@link ChannelException} if the process has no free file descriptor. */
    Connection openConnection(RemoteNode node, long nowNanos) {
        Channel channel = channelFactory.newChannel();
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config()
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES));
        Connection connection = new Connection(core, node, channel, nowNanos);
        ClientTls.addHandler(
                channel.pipeline(), node.getAddress(), core.getOptions().credentials());
        core.getProtocol().initializePipeline(channel.pipeline(), connection);
        channel.pipeline().addLast(connection);
        // A separate task, because a channel can close while its node iterates over the connections.
        var _ = channel.closeFuture().addListener(_ -> loop.execute(connection::onClosed));
        var _ = loop.register(channel).addListener(_ -> {
            var _ = channel.connect(node.getAddress()).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        });
        return connection;
    }

    /** Adds the time of one TCP handshake to the round trip of {@code node}, unless that fails. */
    void measureRoundTrip(RemoteNode node) {
        Channel channel;
        try {
            channel = channelFactory.newChannel();
        } catch (ChannelException _) {
            return;
        }
        channel.config().setConnectTimeoutMillis(MEASUREMENT_TIMEOUT_MS).setAutoRead(false);
        var _ = loop.register(channel).addListener(_ -> {
            long startNanos = core.readClock();
            var _ = channel.connect(node.getAddress()).addListener(handshake -> {
                if (handshake.isSuccess()) {
                    node.getRoundTrip().addSample(core.readClock() - startNanos);
                }
                var _ = channel.close();
            });
        });
    }
}
