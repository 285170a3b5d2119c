package io.relaymem.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DelayedAcksTest {
    @Test
    void onlyAWriteAfterAnIdleTimeEndsQuickAcknowledgements() throws IOException {
        try (SocketChannel socket = SocketChannel.open()) {
            Channel channel = new NioSocketChannel(socket);
            DelayedAcks acks = new DelayedAcks(channel, 0);

            acks.prepareWrite(TimeUnit.MILLISECONDS.toNanos(39));
            acks.prepareWrite(TimeUnit.MILLISECONDS.toNanos(78));
            assertThat(channel.config().getOption(DelayedAcks.NIO_QUICK_ACK)).isTrue();

            acks.prepareWrite(TimeUnit.MILLISECONDS.toNanos(118));
            assertThat(channel.config().getOption(DelayedAcks.NIO_QUICK_ACK)).isFalse();
        }
    }
}
