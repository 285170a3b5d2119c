package io.relaymem.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.relaymem.engine.ByteView;
import io.relaymem.server.reply.ReplyBuffer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Writes JSON values straight into a reply. Jackson provides the escape sequences. */
final class JsonValues {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final int CHUNK_BYTES = 1 << 10;
    private static final byte[] NULL = "null".getBytes(US_ASCII);

    /** The JSON form of each ASCII character, from the lowest byte up. */
    private static final long[] ESCAPES = IntStream.range(0, 0x80)
            .mapToObj(character -> JsonStringEncoder.getInstance().quoteAsUTF8(Character.toString(character)))
            .mapToLong(escape -> (long) WORD.get(Arrays.copyOf(escape, Long.BYTES), 0))
            .toArray();

    private JsonValues() {}

    static void writeNull(ReplyBuffer buffer) {
        buffer.write(NULL);
    }

    /** Writes {@code text}, which is valid UTF-8 and no longer than a memory's text, as a string. */
    static void writeString(ReplyBuffer buffer, byte[] text) {
        int start = beginString(buffer, text.length);
        System.arraycopy(text, 0, buffer.getArray(), start, text.length);
        finishString(buffer, start, start + text.length);
    }

    static void writeString(ReplyBuffer buffer, ByteView text) {
        int start = beginString(buffer, text.getLength());
        text.copyWithPadding(buffer.getArray(), start);
        finishString(buffer, start, start + text.getLength());
    }

    /** Returns the number of bytes that {@link #writeString} writes between the quotation marks. */
    static int computeEscapedLength(ByteView text) {
        int byteCount = 0;
        for (byte value : text.toByteArray()) {
            byteCount += value < 0 ? 1 : getEscapeLength(ESCAPES[value]);
        }
        return byteCount;
    }

    private static int getEscapeLength(long escape) {
        return Long.BYTES - (Long.numberOfLeadingZeros(escape) >>> 3);
    }

    static void writeFloats(ReplyBuffer buffer, float[] values) {
        buffer.write('[');
        for (int index = 0; index < values.length; index++) {
            writeSeparator(buffer, index);
            JsonFloats.writeFloat(buffer, values[index]);
        }
        buffer.write(']');
    }

    /** Writes what precedes the array element at {@code index}. */
    static void writeSeparator(ReplyBuffer buffer, int index) {
        if (index > 0) {
            buffer.write(',');
        }
    }

    /** Returns the index in the buffer's array to which the caller must copy {@code byteCount} bytes. */
    private static int beginString(ReplyBuffer buffer, int byteCount) {
        buffer.write('"');
        return buffer.reserveRange(byteCount + 2 * Long.BYTES);
    }

    /** Keeps the copied bytes up to the first that needs an escape, and writes the rest again. */
    private static void finishString(ReplyBuffer buffer, int start, int end) {
        byte[] array = buffer.getArray();
        // The closing quotation mark also ends each search.
        array[end] = '"';
        int index = findSpecialByte(array, start);
        buffer.commitRange(index);
        if (index < end) {
            writeEscaped(buffer, Arrays.copyOfRange(array, index, end + Long.BYTES), end - index);
        }
        buffer.write('"');
    }

    private static int findSpecialByte(byte[] text, int start) {
        for (int index = start; ; index += Long.BYTES) {
            long matches = matchSpecialBytes((long) WORD.get(text, index));
            if (matches != 0) {
                return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
            }
        }
    }

    /** After its {@code length} bytes, {@code text} has a quotation mark and seven bytes of padding. */
    private static void writeEscaped(ReplyBuffer buffer, byte[] text, int length) {
        for (int index = 0; index < length; ) {
            index = writeEscapedChunk(buffer, text, index, Math.min(length, index + CHUNK_BYTES));
        }
    }

    /** Copies whole words, and overwrites each from its first special byte. Returns the index of the next chunk. */
    private static int writeEscapedChunk(ReplyBuffer buffer, byte[] text, int start, int end) {
        int position = buffer.reserveRange(CHUNK_BYTES * Long.BYTES);
        byte[] array = buffer.getArray();
        int index = start;
        while (index < end) {
            long word = (long) WORD.get(text, index);
            WORD.set(array, position, word);
            long matches = matchSpecialBytes(word);
            if (matches == 0) {
                index += Long.BYTES;
                position += Long.BYTES;
                continue;
            }
            int plainByteCount = Long.numberOfTrailingZeros(matches) >>> 3;
            index += plainByteCount;
            position += plainByteCount;
            if (index < end) {
                long escape = ESCAPES[text[index++]];
                WORD.set(array, position, escape);
                position += getEscapeLength(escape);
            }
        }
        buffer.commitRange(position);
        return index;
    }

    /** Returns zero, or a mask whose lowest bit is in the first control character, quotation mark or backslash. */
    private static long matchSpecialBytes(long word) {
        // Each subtraction sets the high bit of a matching byte. Bytes that had it before are not ASCII.
        long borrows = (word - ' ' * EACH_BYTE)
                | ((word ^ ('"' * EACH_BYTE)) - EACH_BYTE)
                | ((word ^ ('\\' * EACH_BYTE)) - EACH_BYTE);
        return borrows & ~word & (EACH_BYTE << 7);
    }
}
