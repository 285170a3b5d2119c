package io.relaymem.peers.sofajraft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.entity.Task;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.redis.RedisMessage;
import io.relaymem.peers.resp.RespCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Serves MGET and MSET on the connections of one event loop, each of which has one command in flight. All reads of one
 * loop iteration share a ReadIndex round, and all its writes share a log entry.
 */
@ChannelHandler.Sharable
final class CommandBatcher extends SimpleChannelInboundHandler<RedisMessage> {
    private record PendingCommand(ChannelHandlerContext context, List<byte[]> arguments) {}

    private final Node node;
    private final MapStateMachine stateMachine;
    private final List<PendingCommand> reads = new ArrayList<>();
    private final List<PendingCommand> writes = new ArrayList<>();

    CommandBatcher(Node node, MapStateMachine stateMachine) {
        this.node = node;
        this.stateMachine = stateMachine;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, RedisMessage message) {
        if (reads.isEmpty() && writes.isEmpty()) {
            context.executor().execute(this::submitBatches);
        }
        List<byte[]> strings = RespCodec.copyStrings(message);
        String name = new String(strings.getFirst(), US_ASCII);
        PendingCommand command = new PendingCommand(context, strings.subList(1, strings.size()));
        switch (name) {
            case "MGET" -> reads.add(command);
            case "MSET" -> writes.add(command);
            default -> throw new IllegalArgumentException("the command must be MGET or MSET, got " + name);
        }
    }

    private void submitBatches() {
        if (!reads.isEmpty()) {
            submitReads(List.copyOf(reads));
            reads.clear();
        }
        if (!writes.isEmpty()) {
            submitWrites(List.copyOf(writes));
            writes.clear();
        }
    }

    private void submitReads(List<PendingCommand> batch) {
        node.readIndex(new byte[0], new ReadIndexClosure() {
            @Override
            public void run(Status status, long index, byte[] requestContext) {
                sendReplies(
                        batch,
                        status,
                        keys -> keys.stream().map(stateMachine::findValue).toList());
            }
        });
    }

    private void submitWrites(List<PendingCommand> batch) {
        ByteBuffer entry = MapStateMachine.encodeEntry(
                batch.stream().flatMap(command -> command.arguments().stream()).toList());
        node.apply(new Task(entry, status -> sendReplies(batch, status, _ -> List.of())));
    }

    private static void sendReplies(
            List<PendingCommand> batch, Status status, Function<List<byte[]>, List<?>> replyFactory) {
        batch.getFirst().context().executor().execute(() -> {
            for (PendingCommand command : batch) {
                ByteBuf output = command.context().alloc().ioBuffer();
                if (status.isOk()) {
                    RespCodec.writeArray(output, replyFactory.apply(command.arguments()));
                } else {
                    RespCodec.writeLine(output, '-', status.getRaftError().name());
                }
                var _ = command.context()
                        .writeAndFlush(output, command.context().voidPromise());
            }
        });
    }
}
