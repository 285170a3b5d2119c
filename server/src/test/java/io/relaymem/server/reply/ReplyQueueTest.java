package io.relaymem.server.reply;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.relaymem.server.testing.LimitedAllocator;
import org.junit.jupiter.api.Test;

class ReplyQueueTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final PacedOutput output = new PacedOutput(channel);
    private final ReplyQueue replies = new ReplyQueue(output);

    @Test
    void replyKeepsItsPositionAfterAFailedAllocation() {
        ReplyQueue.Slot firstSlot = replies.reserveSlot(true);
        ReplyQueue.Slot secondSlot = replies.reserveSlot(true);
        channel.config().setAllocator(new LimitedAllocator(0));
        assertThatThrownBy(() -> replies.fillSlot(firstSlot, Unpooled.copiedBuffer("first,", US_ASCII)))
                .isInstanceOf(OutOfMemoryError.class);
        channel.config().setAllocator(ByteBufAllocator.DEFAULT);

        replies.fillSlot(secondSlot, Unpooled.copiedBuffer("second", US_ASCII));
        output.flush();

        ByteBuf sentBytes = channel.readOutbound();
        assertThat(sentBytes.toString(US_ASCII)).isEqualTo("first,second");
        sentBytes.release();
    }
}
