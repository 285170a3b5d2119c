package io.relaymem.server.reply;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PacedOutputTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final PacedOutput output = new PacedOutput(channel);
    private final ByteArrayOutputStream expectedBytes = new ByteArrayOutputStream();
    private final ByteArrayOutputStream sentBytes = new ByteArrayOutputStream();

    @Test
    void sendsALargeReplyInBoundedStepsAndKeepsTheOrder() {
        appendReply(10);
        appendReply(5 << 20);
        appendReply(20);
        assertThat(output.getQueuedBytes()).isEqualTo(expectedBytes.size());

        while (output.hasBacklog()) {
            appendReply(30);
            assertThat(flushOutput()).isBetween(1, 2 * PacedOutput.FLUSH_BYTES);
        }

        assertThat(sentBytes.toByteArray()).isEqualTo(expectedBytes.toByteArray());
        assertThat(output.getQueuedBytes()).isZero();
    }

    @Test
    void keepsTheBacklogWhileTheChannelIsFull() {
        appendReply(1 << 20);
        channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);

        assertThat(flushOutput()).isZero();
        assertThat(output.hasBacklog()).isTrue();
        output.discardBacklog();
    }

    private void appendReply(int byteCount) {
        byte[] reply = new byte[byteCount];
        new Random(expectedBytes.size()).nextBytes(reply);
        expectedBytes.writeBytes(reply);
        ReplyBuffer buffer = new ReplyBuffer();
        buffer.write(reply);
        if (byteCount < PacedOutput.FLUSH_BYTES) {
            output.appendReply(buffer);
        } else {
            output.appendReply(buffer.detachContent());
        }
    }

    private int flushOutput() {
        int previousSize = sentBytes.size();
        output.flush();
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            sentBytes.writeBytes(ByteBufUtil.getBytes(bytes));
            bytes.release();
        }
        return sentBytes.size() - previousSize;
    }
}
