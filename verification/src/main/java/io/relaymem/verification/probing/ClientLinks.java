package io.relaymem.verification.probing;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.ConnectException;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Map;

/** Creates one client's channels, and cuts those to chosen nodes. It is confined to that client's event loop. */
final class ClientLinks implements ChannelFactory<Channel> {
    private final Map<SocketAddress, LinkState> statesByNode = new HashMap<>();
    private final Map<Channel, SocketAddress> nodesByChannel = new HashMap<>();

    @Override
    public Channel newChannel() {
        Channel channel = new NioSocketChannel();
        channel.pipeline().addLast(new OutputGate());
        var _ = channel.closeFuture().addListener(_ -> nodesByChannel.remove(channel));
        return channel;
    }

    void setState(SocketAddress node, LinkState state) {
        statesByNode.put(node, state);
        Map.copyOf(nodesByChannel).keySet().forEach(this::applyState);
    }

    private LinkState getState(Channel channel) {
        return statesByNode.getOrDefault(nodesByChannel.get(channel), LinkState.OPEN);
    }

    private void applyState(Channel channel) {
        LinkState state = getState(channel);
        if (state != LinkState.RESET) {
            channel.config().setAutoRead(state == LinkState.OPEN);
            channel.flush();
        } else if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            var _ = channel.close();
        }
    }

    /** Withholds the output of a cut link. */
    private final class OutputGate extends ChannelOutboundHandlerAdapter {
        @Override
        public void connect(
                ChannelHandlerContext context, SocketAddress node, SocketAddress local, ChannelPromise promise) {
            if (statesByNode.get(node) == LinkState.RESET) {
                var _ = promise.setFailure(new ConnectException("the link to " + node + " is cut"));
                return;
            }
            nodesByChannel.put(context.channel(), node);
            applyState(context.channel());
            var _ = context.connect(node, local, promise);
        }

        @Override
        public void flush(ChannelHandlerContext context) {
            if (getState(context.channel()) == LinkState.OPEN) {
                context.flush();
            }
        }
    }
}
