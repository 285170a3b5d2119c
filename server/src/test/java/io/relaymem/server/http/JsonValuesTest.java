package io.relaymem.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.relaymem.server.reply.ReplyBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Checks the word-wise search for characters that need an escape against Jackson's parser. */
class JsonValuesTest {
    @Test
    void writesLongTextsWithAnyDensityOfEscapes() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        ReplyBuffer buffer = new ReplyBuffer();
        List<String> texts = new ArrayList<>();
        buffer.write('[');
        for (int codePointBound = 1; codePointBound <= 0x8000; codePointBound *= 2) {
            int[] codePoints = random.ints(random.nextInt(10_000, 20_000), 0, codePointBound)
                    .toArray();
            JsonValues.writeSeparator(buffer, texts.size());
            texts.add(new String(codePoints, 0, codePoints.length));
            JsonValues.writeString(buffer, texts.getLast().getBytes(UTF_8));
        }
        buffer.write(']');

        ByteBuf json = buffer.detachContent();
        assertThat(new ObjectMapper().readValue(json.toString(UTF_8), String[].class))
                .containsExactlyElementsOf(texts);
        json.release();
    }

    @Test
    void writesEveryCharacterAtEveryOffset() throws IOException {
        ObjectMapper mapper = new ObjectMapper();
        ReplyBuffer buffer = new ReplyBuffer();
        for (int codePoint = 0; codePoint < 0x100; codePoint++) {
            for (int offset = 0; offset <= 18; offset++) {
                String text = "x".repeat(offset) + Character.toString(codePoint) + "x".repeat(18 - offset);
                JsonValues.writeString(buffer, text.getBytes(UTF_8));
                ByteBuf json = buffer.detachContent();
                assertThat(mapper.readValue(json.toString(UTF_8), String.class)).isEqualTo(text);
                json.release();
            }
        }
    }
}
