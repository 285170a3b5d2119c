package io.relaymem.peers.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.RedisArrayAggregator;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.codec.redis.RedisMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** RESP2 for Redis and for the SOFAJRaft node. Netty decodes it; encoding goes straight into one buffer per batch. */
public final class RespCodec {
    private static final int CRLF = 0x0d0a;

    private RespCodec() {}

    /** Returns an initializer that passes each complete {@link RedisMessage} to a handler from {@code handlers}. */
    public static ChannelHandler createInitializer(Supplier<ChannelHandler> handlers) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.pipeline()
                        .addLast(
                                new RedisDecoder(),
                                new RedisBulkStringAggregator(),
                                new RedisArrayAggregator(),
                                handlers.get());
            }
        };
    }

    /** Writes an array of bulk strings. An element that is neither null nor a byte array is written as its text. */
    public static void writeArray(ByteBuf output, List<? extends @Nullable Object> elements) {
        writeLine(output, '*', Integer.toString(elements.size()));
        for (Object element : elements) {
            if (element == null) {
                writeLine(output, '$', "-1");
            } else {
                byte[] bytes = element instanceof byte[] array
                        ? array
                        : element.toString().getBytes(US_ASCII);
                writeLine(output, '$', Integer.toString(bytes.length));
                output.writeBytes(bytes).writeShort(CRLF);
            }
        }
    }

    public static void writeLine(ByteBuf output, char type, String text) {
        output.writeByte(type).writeCharSequence(text, US_ASCII);
        output.writeShort(CRLF);
    }

    /** Copies the bulk strings of an array, with no bytes for a null. Any other message yields no elements. */
    public static List<byte[]> copyStrings(RedisMessage message) {
        List<byte[]> strings = new ArrayList<>();
        if (message instanceof ArrayRedisMessage array) {
            for (RedisMessage child : array.children()) {
                if (child instanceof FullBulkStringRedisMessage string) {
                    strings.add(ByteBufUtil.getBytes(string.content()));
                }
            }
        }
        return strings;
    }
}
