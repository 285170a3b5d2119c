package io.relaymem.server.resp;

import com.fasterxml.jackson.core.io.NumberInput;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.relaymem.api.parse.RequestErrors;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The arguments of one command, as ranges of a borrowed buffer. Argument 0 is the command name. */
final class RespArguments {
    private static final int MAX_TEXT_BYTES = 400;
    private static final int INITIAL_CAPACITY = 32;

    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
    private int[] offsets = new int[INITIAL_CAPACITY];
    private int[] lengths = new int[INITIAL_CAPACITY];
    private int count;

    void reset(ByteBuf source) {
        buffer = source;
        count = 0;
    }

    /** Drops the references that a large command left, so that an idle connection stays small. */
    void releaseMemory() {
        reset(Unpooled.EMPTY_BUFFER);
        if (offsets.length > INITIAL_CAPACITY) {
            offsets = new int[INITIAL_CAPACITY];
            lengths = new int[INITIAL_CAPACITY];
        }
    }

    void addRange(int offset, int length) {
        if (count == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * count);
            lengths = Arrays.copyOf(lengths, 2 * count);
        }
        offsets[count] = offset;
        lengths[count++] = length;
    }

    /** Returns arguments that own their bytes, for use on another thread. There must be at least one. */
    RespArguments copyArguments() {
        int start = offsets[0];
        int byteCount = offsets[count - 1] + lengths[count - 1] - start;
        RespArguments copy = new RespArguments();
        copy.reset(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(buffer, start, byteCount)));
        for (int index = 0; index < count; index++) {
            copy.addRange(offsets[index] - start, lengths[index]);
        }
        return copy;
    }

    /** Removes the first {@code removedCount} arguments, which must exist. */
    void removeFirst(int removedCount) {
        count -= removedCount;
        System.arraycopy(offsets, removedCount, offsets, 0, count);
        System.arraycopy(lengths, removedCount, lengths, 0, count);
    }

    int getCount() {
        return count;
    }

    int getLength(int index) {
        return lengths[index];
    }

    byte[] copyBytes(int index) {
        return copyBytes(index, new byte[lengths[index]]);
    }

    /** Fills and returns {@code bytes}, which must have the argument's length. */
    byte[] copyBytes(int index, byte[] bytes) {
        buffer.getBytes(offsets[index], bytes);
        return bytes;
    }

    /** Returns the start of the argument, which is enough for any name or number. */
    String getText(int index) {
        return buffer.toString(offsets[index], Math.min(lengths[index], MAX_TEXT_BYTES), StandardCharsets.UTF_8);
    }

    String quoteText(int index) {
        return RequestErrors.quoteValue(getText(index));
    }

    /** Returns whether the argument exists and equals the upper-case {@code keyword}, ignoring case. */
    boolean matchesKeyword(int index, String keyword) {
        if (index >= count || lengths[index] != keyword.length()) {
            return false;
        }
        // Backwards, because all data commands share a prefix.
        for (int position = keyword.length() - 1; position >= 0; position--) {
            int value = buffer.getByte(offsets[index] + position);
            if ((value >= 'a' && value <= 'z' ? value - 'a' + 'A' : value) != keyword.charAt(position)) {
                return false;
            }
        }
        return true;
    }

    long parseLong(int index, String field) {
        try {
            return Long.parseLong(getNumberText(index));
        } catch (NumberFormatException e) {
            throw RequestErrors.createMismatch(field, "a 64-bit integer", quoteText(index));
        }
    }

    float parseFloat(int index, String field) {
        try {
            return NumberInput.parseFloat(getNumberText(index), true);
        } catch (NumberFormatException e) {
            throw RequestErrors.createMismatch(field, "a finite number", quoteText(index));
        }
    }

    double parseDouble(int index, String field) {
        try {
            return NumberInput.parseDouble(getNumberText(index), true);
        } catch (NumberFormatException e) {
            throw RequestErrors.createMismatch(field, "a finite number", quoteText(index));
        }
    }

    /** Returns the little-endian float32 values of the argument. */
    float[] copyFloats(int index) {
        float[] values = new float[lengths[index] / Float.BYTES];
        buffer.nioBuffer(offsets[index], lengths[index])
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer()
                .get(values);
        return values;
    }

    /** Excludes what Java's parsers accept beyond decimal numbers, such as {@code 1f} and {@code 0x1p3}. */
    private String getNumberText(int index) {
        boolean isDecimal = lengths[index] <= MAX_TEXT_BYTES
                && buffer.forEachByte(offsets[index], lengths[index], value -> "0123456789.-+eE".indexOf(value) >= 0)
                        < 0;
        if (!isDecimal) {
            throw new NumberFormatException();
        }
        return getText(index);
    }
}
