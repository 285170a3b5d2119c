package io.relaymem.bench.relaymem;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.relaymem.api.Credentials;
import io.relaymem.api.ErrorCode;
import io.relaymem.api.Request;
import io.relaymem.api.WriteResult;
import io.relaymem.bench.spi.ClientZone;
import io.relaymem.bench.spi.Completion;
import io.relaymem.bench.spi.Driver;
import io.relaymem.bench.spi.DriverOptions;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.RelaymemClient;
import io.relaymem.client.core.Callback;
import io.relaymem.client.core.ClientCore;
import io.relaymem.client.core.ClusterLayout;
import io.relaymem.client.core.KnownClusters;
import io.relaymem.client.core.LayoutRefresher;
import io.relaymem.client.core.Protocol;
import io.relaymem.client.core.RecallReply;
import java.net.SocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends the generator's requests through the core of the Java client. */
final class ClientDriver implements Driver {
    private final ClientCore core;
    private final ClientOptions options;
    private final @Nullable ClientZone zone;
    private @Nullable LayoutRefresher refresher;

    ClientDriver(
            EventLoop loop,
            List<ClusterLayout> clusters,
            Credentials credentials,
            DriverOptions driverOptions,
            @Nullable ClientZone zone,
            Function<ClientOptions, Protocol> protocol) {
        options = createOptions(clusters, credentials, driverOptions, zone);
        this.zone = zone;
        core = new ClientCore(loop, this::createChannel, protocol.apply(options), clusters, options);
    }

    static ClientOptions createOptions(
            List<ClusterLayout> clusters,
            Credentials credentials,
            DriverOptions driverOptions,
            @Nullable ClientZone zone) {
        int nodeCount =
                clusters.stream().mapToInt(cluster -> cluster.nodes().size()).sum();
        return ClientOptions.DEFAULTS
                .withConnections(
                        Math.ceilDiv(driverOptions.connectionCount(), nodeCount), driverOptions.pipelineDepth())
                .withProbes(driverOptions.probes())
                .withZone(zone == null ? null : zone.name())
                .withCredentials(credentials);
    }

    /** Checks each node's cluster and repeats the discovery, as {@link RelaymemClient} does. */
    ClientDriver followLayout(List<ClusterLayout> clusters) {
        refresher = LayoutRefresher.startRefresher(List.of(), clusters, options, new KnownClusters());
        core.followLayout(refresher);
        return this;
    }

    /** Returns the latest layout that {@link #followLayout} has found, also after {@link #close}. */
    List<ClusterLayout> getClusters() {
        return Objects.requireNonNull(refresher).getClusters();
    }

    private Channel createChannel() {
        Channel channel = new EpollSocketChannel();
        if (zone != null && zone.sourceAddress() != null) {
            channel.pipeline().addLast(new SourceBinder(zone.sourceAddress()));
        }
        return channel;
    }

    @Override
    public void submit(Request request, Completion completion) {
        core.submitRequest(request, new CompletionCallback(completion, zone));
    }

    @Override
    public void close() {
        if (refresher != null) {
            refresher.close();
        }
        core.close();
    }

    /** Gives a channel its source address, and then leaves its pipeline. */
    private static final class SourceBinder extends ChannelOutboundHandlerAdapter {
        private final SocketAddress sourceAddress;

        SourceBinder(SocketAddress sourceAddress) {
            this.sourceAddress = sourceAddress;
        }

        @Override
        public void connect(
                ChannelHandlerContext context,
                SocketAddress remoteAddress,
                @Nullable SocketAddress localAddress,
                ChannelPromise promise) {
            var _ = context.connect(remoteAddress, sourceAddress, promise);
            context.pipeline().remove(this);
        }
    }

    /** Passes the client's outcome to the generator. */
    private record CompletionCallback(
            Completion completion, @Nullable ClientZone zone) implements Callback {
        @Override
        public void onWritten(WriteResult result) {
            completion.onWritten(result.index(), result.count());
        }

        @Override
        public void onRecalled(RecallReply reply) {
            if (zone != null) {
                completion.setInClientZone(zone.nodes().contains(reply.getSource()));
            }
            completion.onRecalled(reply);
        }

        @Override
        public void onFailed(ErrorCode code, String message) {
            completion.onFailed(code, message);
        }
    }
}
