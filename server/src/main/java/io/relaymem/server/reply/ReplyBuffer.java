package io.relaymem.server.reply;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.relaymem.api.Limits;
import io.relaymem.engine.ByteView;
import io.relaymem.server.loop.ChannelOutput;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One thread's reusable space for encoding a reply. Encoders write to an array, which has none of the per-call checks
 * of a {@link ByteBuf}. A large reply spills into direct buffers, so it neither fills the heap nor is copied to grow.
 */
public final class ReplyBuffer extends OutputStream {
    private static final int ARRAY_BYTES = 2 * Limits.MAX_TEXT_BYTES;
    private static final long WORD_RADIX = 100_000_000;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] NO_PREFIX = new byte[0];

    private final byte[] array = new byte[ARRAY_BYTES];
    private final List<ByteBuf> spilledChunks = new ArrayList<>();
    private byte[] prefix = NO_PREFIX;
    private int position;
    private int spilledBytes;

    public int getByteCount() {
        return prefix.length + spilledBytes + position;
    }

    /** Puts {@code bytes}, such as a header that depends on the length, before everything written. */
    public void setPrefix(byte[] bytes) {
        prefix = bytes;
    }

    @Override
    public void write(int value) {
        reserveBytes(1);
        array[position++] = (byte) value;
    }

    @Override
    public void write(byte[] bytes) {
        write(bytes, 0, bytes.length);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        for (int copied = 0; copied < length; copied += ARRAY_BYTES) {
            int byteCount = Math.min(length - copied, ARRAY_BYTES);
            reserveBytes(byteCount);
            System.arraycopy(bytes, offset + copied, array, position, byteCount);
            position += byteCount;
        }
    }

    public void writeText(String text) {
        write(text.getBytes(StandardCharsets.UTF_8));
    }

    public void writeView(ByteView view) {
        reserveBytes(view.getLength());
        view.copyTo(array, position);
        position += view.getLength();
    }

    /** Writes the non-negative {@code value} in decimal, padded with zeros to {@code minDigitCount} (1 to 8) digits. */
    public void writeDecimal(long value, int minDigitCount) {
        if (value >= WORD_RADIX) {
            writeDecimal(value / WORD_RADIX, 1);
            writeDigits(value % WORD_RADIX, Long.BYTES);
        } else {
            writeDigits(value, minDigitCount);
        }
    }

    /**
     * Returns the eight decimal digits of {@code value}, which is below 10^8, as bytes from 0 to 9 in little-endian order.
     * A loop over the digits would mispredict its exit.
     */
    public static long computeDigits(long value) {
        // Each multiplication and shift divides every lane: by 10,000, by 100 and by 10.
        long high = (value * 109_951_163) >>> 40;
        long halves = high | ((value - 10_000 * high) << 32);
        long hundreds = ((halves * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
        long pairs = hundreds | ((halves - 100 * hundreds) << 16);
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return tens | ((pairs - 10 * tens) << 8);
    }

    /** Returns the index at which the caller may write {@code maxBytes} to {@link #getArray}, before {@link #commitRange}. */
    public int reserveRange(int maxBytes) {
        reserveBytes(maxBytes);
        return Objects.checkFromIndexSize(position, maxBytes, ARRAY_BYTES);
    }

    public byte[] getArray() {
        return array;
    }

    /** Appends the reserved range up to the array index {@code end}. */
    public void commitRange(int end) {
        position = end;
    }

    private void writeDigits(long value, int minDigitCount) {
        long digits = computeDigits(value);
        int zeroCount = Math.min(Long.numberOfTrailingZeros(digits) / Byte.SIZE, Long.BYTES - minDigitCount);
        reserveBytes(Long.BYTES);
        WORD.set(array, position, (digits | 0x3030_3030_3030_3030L) >>> (zeroCount * Byte.SIZE));
        position += Long.BYTES - zeroCount;
    }

    public void writeLineEnd() {
        reserveBytes(2);
        array[position] = '\r';
        array[position + 1] = '\n';
        position += 2;
    }

    /** Moves the content to {@code output}. */
    public void transferTo(ChannelOutput output) {
        if (!spilledChunks.isEmpty()) {
            output.appendBuffer(detachContent());
            return;
        }
        ByteBuf target = output.reserveBytes(getByteCount());
        if (prefix.length > 0) {
            target.writeBytes(prefix);
        }
        target.writeBytes(array, 0, position);
        clear();
    }

    /** Moves the content to a new buffer, which the caller must release. */
    public ByteBuf detachContent() {
        spillArray();
        ByteBuf content;
        if (prefix.length == 0 && spilledChunks.size() == 1) {
            content = spilledChunks.getFirst();
        } else {
            spilledChunks.addFirst(copyToDirectBuffer(prefix, prefix.length));
            content = ByteBufAllocator.DEFAULT
                    .compositeDirectBuffer(spilledChunks.size())
                    .addComponents(true, spilledChunks);
        }
        spilledChunks.clear();
        clear();
        return content;
    }

    public void clear() {
        if (!spilledChunks.isEmpty()) {
            spilledChunks.forEach(ByteBuf::release);
            spilledChunks.clear();
        }
        prefix = NO_PREFIX;
        position = 0;
        spilledBytes = 0;
    }

    private void reserveBytes(int byteCount) {
        if (byteCount > ARRAY_BYTES - position) {
            spillArray();
        }
    }

    private void spillArray() {
        spilledChunks.add(copyToDirectBuffer(array, position));
        spilledBytes += position;
        position = 0;
    }

    private static ByteBuf copyToDirectBuffer(byte[] bytes, int length) {
        return ByteBufAllocator.DEFAULT.directBuffer(length).writeBytes(bytes, 0, length);
    }
}
