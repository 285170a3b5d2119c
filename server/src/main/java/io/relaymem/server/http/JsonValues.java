package io.relaymem.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.relaymem.server.reply.ReplyBuffer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes JSON values straight into a reply. Jackson formats those that need more than a copy. */
final class JsonValues {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final byte[] NULL = "null".getBytes(US_ASCII);

    private JsonValues() {}

    static void writeNull(ReplyBuffer buffer) {
        buffer.write(NULL);
    }

    /** Writes {@code text}, which is valid UTF-8, as a string. */
    static void writeString(ReplyBuffer buffer, byte[] text) {
        buffer.write('"');
        buffer.write(needsEscapes(text) ? JsonStringEncoder.getInstance().quoteAsUTF8(new String(text, UTF_8)) : text);
        buffer.write('"');
    }

    static void writeFloats(ReplyBuffer buffer, float[] values) {
        buffer.write('[');
        for (int index = 0; index < values.length; index++) {
            writeSeparator(buffer, index);
            buffer.writeText(NumberOutput.toString(values[index], /* useFastWriter= */ true));
        }
        buffer.write(']');
    }

    /** Writes what precedes the array element at {@code index}. */
    static void writeSeparator(ReplyBuffer buffer, int index) {
        if (index > 0) {
            buffer.write(',');
        }
    }

    private static boolean needsEscapes(byte[] text) {
        long matches = 0;
        int index = 0;
        for (; index + Long.BYTES <= text.length; index += Long.BYTES) {
            matches |= matchSpecialBytes((long) WORD.get(text, index));
        }
        for (; index < text.length; index++) {
            matches |= matchSpecialBytes(Byte.toUnsignedLong(text[index]) * EACH_BYTE);
        }
        return matches != 0;
    }

    /** Returns zero unless a byte of {@code word} is a control character, a quotation mark or a backslash. */
    private static long matchSpecialBytes(long word) {
        // Each subtraction sets the high bit of a matching byte. Bytes that had it before are not ASCII.
        long borrows = (word - ' ' * EACH_BYTE)
                | ((word ^ ('"' * EACH_BYTE)) - EACH_BYTE)
                | ((word ^ ('\\' * EACH_BYTE)) - EACH_BYTE);
        return borrows & ~word & (EACH_BYTE << 7);
    }
}
