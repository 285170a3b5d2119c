package io.relaymem.server.resp;

import io.relaymem.engine.ByteView;
import io.relaymem.engine.MemoryView;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.Scores;
import org.agrona.UnsafeApi;

/**
 * Encodes one memory of a RESP reply. It reserves the largest possible size once, and then stores whole 8-byte words
 * without checks; each word's unused bytes are overwritten by the next. Every {@code put} method takes an index in the
 * array and returns the index after its value. A constant holds its characters from the lowest byte up.
 */
final class RespMemoryEncoder {
    /** Exceeds the framing and numbers of all fields but the tags, plus the padding of the last store. */
    private static final int MAX_FRAMING_BYTES = 256;

    private static final int MAX_TAG_FRAMING_BYTES = 10;
    private static final long ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);

    private static final long LINE_END = '\r' | ('\n' << 8);
    private static final long RESP2_NULL = '$' | ('-' << 8) | ('1' << 16) | (LINE_END << 24);
    private static final long RESP3_NULL = '_' | (LINE_END << 8);
    private static final long ASCII_ZEROS = 0x3030_3030_3030_3030L;
    private static final long WORD_RADIX = 100_000_000;

    /** The digits and line end of each small number, after one byte for the marker. */
    private static final long[] SHORT_LINES = new long[512];

    static {
        for (int value = 0; value < SHORT_LINES.length; value++) {
            String line = value + "\r\n";
            for (int i = 0; i < line.length(); i++) {
                SHORT_LINES[value] |= (long) line.charAt(i) << ((i + 1) * Byte.SIZE);
            }
        }
    }

    private RespMemoryEncoder() {}

    static void encodeMemory(MemoryView memory, boolean withVector, boolean resp3, ReplyBuffer buffer) {
        long nullLine = resp3 ? RESP3_NULL : RESP2_NULL;
        int tagCount = memory.getTagCount();
        int index = buffer.reserveRange(memory.getStoredBytes() + tagCount * MAX_TAG_FRAMING_BYTES + MAX_FRAMING_BYTES);
        byte[] array = buffer.getArray();
        // The caller appends the namespace. A client needs the times to merge the results of clusters.
        boolean hasNamespace = memory.getNamespace() != null;
        index = putLength(array, index, '*', hasNamespace ? 11 : withVector ? 10 : 6);
        index = putBulk(array, index, memory.getId());
        index = putNumberLine(array, index, ':', memory.getVersion());
        index = putBulk(array, index, memory.getText());
        index = putLength(array, index, '*', tagCount);
        for (int tag = 0; tag < tagCount; tag++) {
            index = putBulk(array, index, memory.getTag(tag));
        }
        index = memory.hasMetadata() ? putBulk(array, index, memory.getMetadata()) : putText(array, index, nullLine);
        index = memory.hasScore() ? putScore(array, index, memory.getScore()) : putText(array, index, nullLine);
        buffer.commitRange(
                withVector || hasNamespace ? putFullFields(array, index, memory, withVector, nullLine) : index);
    }

    private static int putFullFields(byte[] array, int start, MemoryView memory, boolean withVector, long nullLine) {
        int index = withVector && memory.hasVector()
                ? putBulk(array, start, memory.getVector())
                : putText(array, start, nullLine);
        index = putNumberLine(array, index, ':', memory.getCreatedAtMs());
        index = putNumberLine(array, index, ':', memory.getUpdatedAtMs());
        return memory.hasExpiry()
                ? putNumberLine(array, index, ':', memory.getExpiresAtMs())
                : putText(array, index, nullLine);
    }

    /** Stores one digit, the decimal point and seven decimals. */
    private static int putScore(byte[] array, int start, double score) {
        int index = score < 0 ? putText(array, putLength(array, start, '$', 10), '-') : putLength(array, start, '$', 9);
        long digits = ReplyBuffer.computeDigits(Scores.scaleMagnitude(score)) | ASCII_ZEROS;
        storeWord(array, index, (digits & 0xFF) | ('.' << Byte.SIZE));
        storeWord(array, index + 2, digits >>> Byte.SIZE);
        return putText(array, index + 9, LINE_END);
    }

    private static int putBulk(byte[] array, int start, ByteView bytes) {
        int length = bytes.getLength();
        int index = putLength(array, start, '$', length);
        bytes.copyWithPadding(array, index);
        return putText(array, index + length, LINE_END);
    }

    private static int putLength(byte[] array, int index, char marker, int length) {
        return Integer.compareUnsigned(length, SHORT_LINES.length) < 0
                ? putText(array, index, SHORT_LINES[length] | marker)
                : putNumberLine(array, index, marker, length);
    }

    private static int putNumberLine(byte[] array, int index, char marker, long value) {
        storeWord(array, index, marker);
        return putText(array, putDecimal(array, index + 1, value), LINE_END);
    }

    private static int putDecimal(byte[] array, int start, long value) {
        if (value >= WORD_RADIX) {
            int index = putDecimal(array, start, value / WORD_RADIX);
            return putText(array, index, ReplyBuffer.computeDigits(value % WORD_RADIX) | ASCII_ZEROS);
        }
        long digits = ReplyBuffer.computeDigits(value);
        int leadingZeroBits = Long.numberOfTrailingZeros(digits | Long.MIN_VALUE) & -Byte.SIZE;
        return putText(array, start, (digits | ASCII_ZEROS) >>> leadingZeroBits);
    }

    /** Stores up to eight non-zero characters. */
    private static int putText(byte[] array, int index, long characters) {
        storeWord(array, index, characters);
        return index + Long.BYTES - (Long.numberOfLeadingZeros(characters) >>> 3);
    }

    private static void storeWord(byte[] array, int index, long word) {
        UnsafeApi.putLong(array, ARRAY_OFFSET + index, word);
    }
}
