package io.relaymem.server.loop;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultithreadEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.relaymem.config.ConfigException;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import jdk.net.ExtendedSocketOptions;

/** Creates listening and outgoing sockets on {@link IoLoop}s: with epoll where it is available, otherwise with NIO. */
public final class Sockets {
    public static final int DEFAULT_ACCEPT_BATCH_SIZE = 32;

    private static final boolean USE_EPOLL = Epoll.isAvailable();

    /** Serving or closing thousands of ready sockets in one iteration would outlast the election timeout. */
    private static final int MAX_EVENTS_PER_ITERATION = 256;

    /** A connection whose other host has vanished ends after two minutes. */
    private static final int KEEPALIVE_IDLE_SECONDS = 60;

    private static final int KEEPALIVE_INTERVAL_SECONDS = 15;
    private static final int KEEPALIVE_PROBE_COUNT = 4;

    private static final int MIN_UNANSWERED_MS = 1_300;

    /** The kernel sends no keepalive while data is unacknowledged. This many retransmission timeouts take 0.6 s or more. */
    private static final int MIN_TIMEOUT_COUNT = 2;

    private Sockets() {}

    static IoHandlerFactory createIoHandlerFactory() {
        if (!USE_EPOLL) {
            return NioIoHandler.newFactory();
        }
        IoHandlerFactory factory =
                EpollIoHandler.newFactory(MAX_EVENTS_PER_ITERATION, DefaultSelectStrategyFactory.INSTANCE);
        return executor -> new RetainingEpollHandler(factory.newHandler(executor));
    }

    /**
     * Returns whether the kernel has sent data of {@code channel} in the last {@code periodSeconds}; with NIO, false. A slow
     * reader can need longer than that to make a full socket buffer writable again.
     */
    public static boolean hasSentDataWithin(Channel channel, int periodSeconds) {
        return channel instanceof EpollSocketChannel socket
                && socket.isOpen()
                && socket.tcpInfo().lastDataSent() < TimeUnit.SECONDS.toMillis(periodSeconds);
    }

    /** Makes the kernel probe the open {@code channel} once it has received nothing for a second; with NIO, does nothing. */
    public static void startKeepAliveProbe(Channel channel) {
        if (channel instanceof EpollSocketChannel socket) {
            socket.config().setTcpKeepIdle(1);
        }
    }

    /** Ends {@link #startKeepAliveProbe}. Returns whether the probe, or retransmitted data, has gone unacknowledged. */
    public static boolean finishKeepAliveProbe(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket)) {
            return false;
        }
        EpollTcpInfo info = socket.tcpInfo();
        socket.config().setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS);
        // After a pause of this process, the next probe may just have left, but an earlier one was acknowledged.
        return (info.probes() > 0 && info.lastAckRecv() >= MIN_UNANSWERED_MS)
                || info.retransmits() >= MIN_TIMEOUT_COUNT;
    }

    public static Bootstrap createBootstrap(IoLoop loop) {
        return new Bootstrap()
                .group(loop.getEventLoop())
                .channel(USE_EPOLL ? EpollSocketChannel.class : NioSocketChannel.class);
    }

    /** Resolves this node's own {@code host}. The first call can wait for DNS, so it must not run on an event loop. */
    public static InetSocketAddress resolveAddress(String host, int port) {
        return new InetSocketAddress(HostNameResolver.getListenAddress(host), port);
    }

    /** Listens on {@code address} and distributes the connections among {@code loops} in turn. */
    public static Channel bindListener(
            String protocol, InetSocketAddress address, List<IoLoop> loops, Consumer<SocketChannel> initializer) {
        return bindListener(protocol, address, loops, DEFAULT_ACCEPT_BATCH_SIZE, initializer);
    }

    /** The same, accepting at most {@code acceptBatchSize} connections in each iteration. */
    public static Channel bindListener(
            String protocol,
            InetSocketAddress address,
            List<IoLoop> loops,
            int acceptBatchSize,
            Consumer<SocketChannel> initializer) {
        ChannelFuture binding = new ServerBootstrap()
                .group(loops.getFirst().getEventLoop(), createGroup(loops))
                .channel(USE_EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.RECVBUF_ALLOCATOR, () -> new AcceptBatchHandle(acceptBatchSize))
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        enableKeepAlive(channel.config());
                        initializer.accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new ConfigException(
                    "cannot listen for %s on %s: %s"
                            .formatted(
                                    protocol,
                                    NetUtil.toSocketAddressString(address),
                                    binding.cause().getMessage()),
                    binding.cause());
        }
        return binding.channel();
    }

    private static void enableKeepAlive(ChannelConfig config) {
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        config.setOption(
                USE_EPOLL ? EpollChannelOption.TCP_KEEPIDLE : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE),
                KEEPALIVE_IDLE_SECONDS);
        config.setOption(
                USE_EPOLL
                        ? EpollChannelOption.TCP_KEEPINTVL
                        : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL),
                KEEPALIVE_INTERVAL_SECONDS);
        config.setOption(
                USE_EPOLL ? EpollChannelOption.TCP_KEEPCNT : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT),
                KEEPALIVE_PROBE_COUNT);
    }

    private static EventLoopGroup createGroup(List<IoLoop> loops) {
        Iterator<IoLoop> remainingLoops = loops.iterator();
        return new MultithreadEventLoopGroup(loops.size(), (Executor) Runnable::run) {
            @Override
            protected EventLoop newChild(Executor executor, Object... arguments) {
                return remainingLoops.next().getEventLoop();
            }
        };
    }
}
