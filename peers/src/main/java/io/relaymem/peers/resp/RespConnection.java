package io.relaymem.peers.resp;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.redis.ErrorRedisMessage;
import io.netty.handler.codec.redis.RedisMessage;
import io.relaymem.peers.driver.BatchConnection;
import io.relaymem.peers.driver.Call;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A connection that sends each batch as one pipeline of RESP commands, and recalls by id as one MGET. */
public abstract class RespConnection implements BatchConnection {
    private final Bootstrap bootstrap;
    private ChannelFuture connection;
    private CompletableFuture<List<List<byte[]>>> result = new CompletableFuture<>();
    private List<List<byte[]>> replies = new ArrayList<>();
    private int expectedReplyCount;
    private @Nullable Throwable failure;

    protected RespConnection(EventLoop loop, InetSocketAddress address) {
        bootstrap = new Bootstrap()
                .group(loop)
                .channel(EpollSocketChannel.class)
                .remoteAddress(address)
                .handler(RespCodec.createInitializer(ReplyHandler::new));
        connection = bootstrap.connect();
    }

    @Override
    public CompletableFuture<List<List<byte[]>>> sendRecalls(List<Call> calls) {
        List<Object> command = new ArrayList<>(List.of("MGET"));
        calls.forEach(call -> command.add(call.createKey()));
        return sendCommands(List.of(command))
                .thenApply(arrays -> arrays.getFirst().stream()
                        .map(value -> value.length == 0 ? List.<byte[]>of() : List.of(value))
                        .toList());
    }

    /** Yields {@link RespCodec#copyStrings} of each reply, or fails if any reply is an error. */
    protected final CompletableFuture<List<List<byte[]>>> sendCommands(List<List<Object>> commands) {
        result = new CompletableFuture<>();
        replies = new ArrayList<>(commands.size());
        expectedReplyCount = commands.size();
        failure = null;
        if (!connection.channel().isOpen()) {
            connection = bootstrap.connect();
        }
        var _ = connection.addListener(connected -> {
            if (connected.isSuccess()) {
                ByteBuf output = connection.channel().alloc().ioBuffer();
                commands.forEach(command -> RespCodec.writeArray(output, command));
                var _ = connection
                        .channel()
                        .writeAndFlush(output, connection.channel().voidPromise());
            } else {
                result.completeExceptionally(connected.cause());
            }
        });
        return result;
    }

    @Override
    public final void close() {
        var _ = connection.channel().close();
    }

    /** Collects the replies to the pipeline in flight. */
    private final class ReplyHandler extends SimpleChannelInboundHandler<RedisMessage> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, RedisMessage message) {
            if (message instanceof ErrorRedisMessage error) {
                failure = new IOException(error.content());
            }
            replies.add(RespCodec.copyStrings(message));
            if (replies.size() < expectedReplyCount) {
                return;
            }
            if (failure == null) {
                result.complete(replies);
            } else {
                result.completeExceptionally(failure);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failure = cause;
            var _ = context.close();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (context.channel().equals(connection.channel())) {
                result.completeExceptionally(new IOException("the connection closed", failure));
            }
        }
    }
}
