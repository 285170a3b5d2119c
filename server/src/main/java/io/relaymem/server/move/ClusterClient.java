package io.relaymem.server.move;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AttributeKey;
import io.relaymem.api.Limits;
import io.relaymem.config.FleetNode;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.loop.Sockets;
import io.relaymem.server.security.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends HTTP requests to the nodes of the fleet, with this node's TLS files, on a loop of its own. Any thread may use it. */
final class ClusterClient implements AutoCloseable {
    private static final int MAX_IDLE_CONNECTIONS_PER_NODE = 32;
    private static final AttributeKey<CompletableFuture<Response>> RESPONSE = AttributeKey.valueOf("move-response");

    /** {@code token} is sent as the bearer token. A request without {@code body} is a GET. */
    @SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
    record Request(String path, @Nullable String token, byte @Nullable [] body, long timeoutMs) {}

    record Response(int status, String body) {}

    private final IoLoop loop;
    private final @Nullable NodeTls tls;

    /** By HTTP address. A connection leaves when it is closed. Only the loop uses the map. */
    private final Map<String, Deque<Channel>> idleConnections = new HashMap<>();

    ClusterClient(@Nullable NodeTls tls, Consumer<Throwable> onFatalError) {
        this.tls = tls;
        this.loop = new IoLoop("slot-moves", onFatalError);
        loop.start(() -> Long.MAX_VALUE);
    }

    /** The result fails if no response arrives in time. It completes on the loop or on the JDK's timer. */
    CompletableFuture<Response> sendRequest(FleetNode node, Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        loop.execute(() -> {
            Channel idle = getIdleConnections(node).pollLast();
            if (idle != null) {
                writeRequest(node, idle, request, response);
            } else {
                Thread.startVirtualThread(() -> connect(node, request, response));
            }
        });
        return response.orTimeout(request.timeoutMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        loop.stop();
    }

    /** It can wait for DNS and for files, so it must not run on the loop. */
    private void connect(FleetNode node, Request request, CompletableFuture<Response> response) {
        InetSocketAddress address = new InetSocketAddress(node.host(), node.httpPort());
        if (address.isUnresolved()) {
            response.completeExceptionally(new IOException("cannot resolve " + node.host()));
            return;
        }
        if (tls != null) {
            tls.reloadIfChanged();
        }
        var _ = Sockets.createBootstrap(loop)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) request.timeoutMs)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.createClientHandler(node.host()));
                        }
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(Limits.MAX_REQUEST_BYTES),
                                        new ResponseHandler(node));
                    }
                })
                .connect(address)
                .addListener((ChannelFutureListener) connected -> {
                    if (connected.isSuccess()) {
                        writeRequest(node, connected.channel(), request, response);
                    } else {
                        response.completeExceptionally(connected.cause());
                    }
                });
    }

    private static void writeRequest(
            FleetNode node, Channel channel, Request request, CompletableFuture<Response> response) {
        FullHttpRequest message = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                request.body == null ? HttpMethod.GET : HttpMethod.POST,
                request.path,
                request.body == null ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(request.body));
        message.headers()
                .set(HttpHeaderNames.HOST, node.formatHttpAddress())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, message.content().readableBytes());
        if (request.token != null) {
            message.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + request.token);
        }
        channel.attr(RESPONSE).set(response);
        var _ = response.exceptionally(_ -> {
            var _ = channel.close();
            return null;
        });
        var _ = channel.writeAndFlush(message).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }

    private Deque<Channel> getIdleConnections(FleetNode node) {
        return idleConnections.computeIfAbsent(node.formatHttpAddress(), _ -> new ArrayDeque<>());
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final FleetNode node;

        ResponseHandler(FleetNode node) {
            this.node = node;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
            CompletableFuture<Response> response =
                    context.channel().attr(RESPONSE).getAndSet(null);
            boolean isExpected = response != null
                    && response.complete(new Response(
                            message.status().code(), message.content().toString(UTF_8)));
            if (isExpected && getIdleConnections(node).size() < MAX_IDLE_CONNECTIONS_PER_NODE) {
                getIdleConnections(node).add(context.channel());
            } else {
                var _ = context.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failRequest(context, cause);
            var _ = context.close();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            getIdleConnections(node).remove(context.channel());
            failRequest(context, new IOException("the connection closed"));
        }

        private void failRequest(ChannelHandlerContext context, Throwable cause) {
            CompletableFuture<Response> response =
                    context.channel().attr(RESPONSE).getAndSet(null);
            if (response != null) {
                response.completeExceptionally(cause);
            }
        }
    }
}
