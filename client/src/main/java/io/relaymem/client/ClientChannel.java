package io.relaymem.client;

import io.netty.channel.ChannelId;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.atomic.AtomicLong;

/** A socket with a sequential id. Netty's default id needs a hardware address, and logs a warning on a host without one. */
final class ClientChannel extends NioSocketChannel {
    private static final AtomicLong NEXT_NUMBER = new AtomicLong();

    private record SequentialId(long number) implements ChannelId {
        @Override
        public String asShortText() {
            return Long.toHexString(number);
        }

        @Override
        public String asLongText() {
            return "relaymem-" + asShortText();
        }

        @Override
        public int compareTo(ChannelId other) {
            return asLongText().compareTo(other.asLongText());
        }
    }

    @Override
    protected ChannelId newId() {
        return new SequentialId(NEXT_NUMBER.incrementAndGet());
    }
}
