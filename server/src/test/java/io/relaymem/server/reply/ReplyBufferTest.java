package io.relaymem.server.reply;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the word-at-a-time decimal encoder with the JDK's. */
class ReplyBufferTest {
    private final ReplyBuffer buffer = new ReplyBuffer();

    @Test
    void writesDecimalsOfEveryLength() {
        SplittableRandom random = new SplittableRandom(1);
        for (long value = 0; value <= 10_000; value++) {
            assertEncoding(value);
            assertEncoding(value * 10_000);
            assertEncoding(random.nextLong() >>> random.nextInt(1, Long.SIZE));
        }
        assertEncoding(Long.MAX_VALUE);
    }

    private void assertEncoding(long value) {
        buffer.writeDecimal(value, 1);
        buffer.write(' ');
        buffer.writeDecimal(value, 7);
        ByteBuf content = buffer.detachContent();
        assertThat(content.toString(StandardCharsets.US_ASCII))
                .isEqualTo(String.format(Locale.ROOT, "%d %07d", value, value));
        content.release();
    }
}
