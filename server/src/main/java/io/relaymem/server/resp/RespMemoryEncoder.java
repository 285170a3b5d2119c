package io.relaymem.server.resp;

import static io.relaymem.engine.offheap.NativeMemory.getLong;

import io.relaymem.engine.MemoryView;
import io.relaymem.engine.store.MemoryRecord;
import io.relaymem.engine.store.Tags;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.Scores;
import org.agrona.UnsafeApi;

/**
 * Encodes one memory of a RESP reply. It reserves the largest possible size once, and then stores whole 8-byte words
 * without checks; each word's unused bytes are overwritten by the next. Every {@code put} method takes an index in the
 * array and returns the index after its value. A value starts with the line end of the previous one, which saves a store.
 * A constant holds its characters from the lowest byte up.
 */
final class RespMemoryEncoder {
    /** Exceeds the framing and numbers of all fields but the tags, plus the padding of the last store. */
    private static final int MAX_FRAMING_BYTES = 256;

    private static final int MAX_TAG_FRAMING_BYTES = 10;
    private static final long ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);

    private static final long LINE_END = '\r' | ('\n' << 8);
    private static final long SHORT_HEADER = '*' | ('6' << 8);
    private static final long FULL_HEADER = '*' | ('1' << 8) | ('0' << 16);
    private static final long NAMESPACE_HEADER = '*' | ('1' << 8) | ('1' << 16);
    private static final long RESP2_NULL = LINE_END | ('$' << 16) | ('-' << 24) | ((long) '1' << 32);
    private static final long RESP3_NULL = LINE_END | ('_' << 16);
    private static final long ASCII_ZEROS = 0x3030_3030_3030_3030L;
    private static final long WORD_RADIX = 100_000_000;

    /** For each small number: a line end, a zero byte for the marker, the digits and another line end. */
    private static final long[] SHORT_LINES = new long[512];

    private static final int SHORT_FIELD_BYTES = 2 * Long.BYTES;

    static {
        for (int value = 0; value < SHORT_LINES.length; value++) {
            String line = "\r\n\0" + value + "\r\n";
            for (int i = 0; i < line.length(); i++) {
                SHORT_LINES[value] |= (long) line.charAt(i) << (i * Byte.SIZE);
            }
        }
    }

    private RespMemoryEncoder() {}

    static void encodeMemory(MemoryView memory, boolean withVector, boolean resp3, ReplyBuffer buffer) {
        // The compiler repeats every load from the record after each store, so the lengths come first.
        long record = memory.getRecord();
        int idLength = MemoryRecord.getIdLength(record);
        int tagCount = MemoryRecord.getTagCount(record);
        long firstTag = MemoryRecord.getFirstTag(record);
        long text = MemoryRecord.getTextAddress(record);
        int textLength = MemoryRecord.getTextLength(record);
        int metadataLength = MemoryRecord.getMetadataLength(record);
        int maxBytes = memory.getStoredBytes()
                + (withVector ? memory.getVectorBytes() : 0)
                + tagCount * MAX_TAG_FRAMING_BYTES
                + MAX_FRAMING_BYTES;
        long nullLine = resp3 ? RESP3_NULL : RESP2_NULL;

        int index = buffer.reserveRange(maxBytes);
        byte[] array = buffer.getArray();
        // The caller appends the namespace. A client needs the times to merge the results of clusters.
        boolean hasNamespace = memory.getNamespace() != null;
        index = putText(array, index, hasNamespace ? NAMESPACE_HEADER : withVector ? FULL_HEADER : SHORT_HEADER);
        index = putBulk(array, index, MemoryRecord.getIdAddress(record), idLength);
        index = putNumber(array, index, ':', MemoryRecord.getContentVersion(record));
        index = putBulk(array, index, text, textLength);
        index = putLength(array, index, '*', tagCount) - 2;
        for (long tag = firstTag; tag < text; ) {
            long address = Tags.getAddress(tag);
            int length = Tags.getLength(tag);
            index = putBulk(array, index, address, length);
            tag = address + length;
        }
        index = metadataLength != 0
                ? putBulk(array, index, text + textLength, metadataLength)
                : putText(array, index, nullLine);
        index = memory.hasScore() ? putScore(array, index, memory.getScore()) : putText(array, index, nullLine);
        if (withVector || hasNamespace) {
            index = putFullFields(array, index, memory, withVector, nullLine);
        }
        buffer.commitRange(putText(array, index, LINE_END));
    }

    private static int putFullFields(byte[] array, int start, MemoryView memory, boolean withVector, long nullLine) {
        int index = withVector && memory.hasVector()
                ? putBulk(array, start, memory.findVectorAddress(), memory.getVectorBytes())
                : putText(array, start, nullLine);
        index = putNumber(array, index, ':', memory.getCreatedAtMs());
        index = putNumber(array, index, ':', memory.getUpdatedAtMs());
        return memory.hasExpiry()
                ? putNumber(array, index, ':', memory.getExpiresAtMs())
                : putText(array, index, nullLine);
    }

    /** Stores one digit, the decimal point and seven decimals. */
    private static int putScore(byte[] array, int start, double score) {
        int index = score < 0 ? putText(array, putLength(array, start, '$', 10), '-') : putLength(array, start, '$', 9);
        long digits = ReplyBuffer.computeDigits(Scores.scaleMagnitude(score)) | ASCII_ZEROS;
        storeWord(array, index, (digits & 0xFF) | ('.' << Byte.SIZE));
        storeWord(array, index + 2, digits >>> Byte.SIZE);
        return index + 9;
    }

    private static int putBulk(byte[] array, int start, long address, int length) {
        int index = putLength(array, start, '$', length);
        if (length <= SHORT_FIELD_BYTES) {
            storeWord(array, index, getLong(address));
            storeWord(array, index + Long.BYTES, getLong(address + Long.BYTES));
        } else {
            UnsafeApi.copyMemory(null, address, array, ARRAY_OFFSET + index, length);
        }
        return index + length;
    }

    /** Unlike the other values, this one includes its line end. */
    private static int putLength(byte[] array, int index, char marker, int length) {
        return Integer.compareUnsigned(length, SHORT_LINES.length) < 0
                ? putText(array, index, SHORT_LINES[length] | ((long) marker << Short.SIZE))
                : putText(array, putNumber(array, index, marker, length), LINE_END);
    }

    private static int putNumber(byte[] array, int index, char marker, long value) {
        storeWord(array, index, LINE_END | ((long) marker << Short.SIZE));
        return putDecimal(array, index + 3, value);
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

    /** Stores up to eight characters, of which the last is not zero. */
    private static int putText(byte[] array, int index, long characters) {
        storeWord(array, index, characters);
        return index + Long.BYTES - (Long.numberOfLeadingZeros(characters) >>> 3);
    }

    private static void storeWord(byte[] array, int index, long word) {
        UnsafeApi.putLong(array, ARRAY_OFFSET + index, word);
    }
}
