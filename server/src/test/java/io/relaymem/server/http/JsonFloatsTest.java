package io.relaymem.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.relaymem.server.reply.ReplyBuffer;
import org.junit.jupiter.api.Test;

/** Compares the text of floats with the JDK's. With {@code -Dfloat.stride=1}, it covers the whole fast range. */
class JsonFloatsTest {
    private final ReplyBuffer buffer = new ReplyBuffer();

    @Test
    void matchesTheJdkAcrossTheFastRange() {
        int stride = Integer.getInteger("float.stride", 251);
        int endBits = Float.floatToIntBits(2 * JsonFloats.FAST_MAGNITUDE_LIMIT);
        for (int bits = Float.floatToIntBits(JsonFloats.MIN_FAST_MAGNITUDE / 2); bits < endBits; bits += stride) {
            assertSameText(Float.intBitsToFloat(bits));
        }
    }

    @Test
    void matchesTheJdkAroundShortDecimalsAndTies() {
        for (int numerator = -11_000; numerator <= 11_000; numerator++) {
            for (float value : new float[] {numerator / 1_000f, numerator / 1_024f}) {
                assertSameText(Math.nextDown(value));
                assertSameText(value);
                assertSameText(Math.nextUp(value));
            }
        }
        assertSameText(-0f);
        assertSameText(Float.MAX_VALUE);
    }

    private void assertSameText(float value) {
        buffer.clear();
        JsonFloats.writeFloat(buffer, value);
        assertEquals(Float.toString(value), new String(buffer.getArray(), 0, buffer.getByteCount(), US_ASCII));
    }
}
