package io.relaymem.server.resp;

import com.fasterxml.jackson.core.io.NumberInput;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.relaymem.api.parse.RequestErrors;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/** The arguments of one command, as ranges of a borrowed buffer. Argument 0 is the command name. */
final class RespArguments {
    private static final int MAX_TEXT_BYTES = 400;
    private static final int INITIAL_CAPACITY = 32;
    private static final int MAX_SHORT_DECIMAL_DIGITS = 18;

    /** The content of {@link #buffer}. Each access to a {@link ByteBuf} would read its volatile reference count. */
    private final UnsafeBuffer view = new UnsafeBuffer();

    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
    private int[] offsets = new int[INITIAL_CAPACITY];
    private int[] lengths = new int[INITIAL_CAPACITY];
    private int count;

    /** {@code source} must not be released or resized until the next reset. */
    void reset(ByteBuf source) {
        buffer = source;
        count = 0;
        ByteBuffer content = source.internalNioBuffer(0, source.capacity());
        view.wrap(content, content.position(), content.remaining());
    }

    /** Returns the bytes of the borrowed buffer, at its own indexes. */
    UnsafeBuffer getView() {
        return view;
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
        view.getBytes(offsets[index], bytes);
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
            int value = view.getByte(offsets[index] + position);
            if ((value >= 'a' && value <= 'z' ? value - 'a' + 'A' : value) != keyword.charAt(position)) {
                return false;
            }
        }
        return true;
    }

    long parseLong(int index, String field) {
        long value = parseShortDecimal(index);
        try {
            return value >= 0 ? value : Long.parseLong(getNumberText(index));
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
        for (int component = 0; component < values.length; component++) {
            values[component] = view.getFloat(offsets[index] + component * Float.BYTES, ByteOrder.LITTLE_ENDIAN);
        }
        return values;
    }

    /** Returns -1 unless the argument consists of few digits. Unlike the general parser, it allocates nothing. */
    private long parseShortDecimal(int index) {
        if (lengths[index] == 0 || lengths[index] > MAX_SHORT_DECIMAL_DIGITS) {
            return -1;
        }
        long value = 0;
        for (int position = 0; position < lengths[index]; position++) {
            int digit = view.getByte(offsets[index] + position) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            value = 10 * value + digit;
        }
        return value;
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
