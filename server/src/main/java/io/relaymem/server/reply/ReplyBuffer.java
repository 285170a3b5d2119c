package io.relaymem.server.reply;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.relaymem.api.Limits;
import io.relaymem.engine.ByteView;
import io.relaymem.server.loop.ChannelOutput;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * One thread's reusable space for encoding a reply. Encoders write to an array, which has none of the per-call checks
 * of a {@link ByteBuf}. A large reply spills into direct buffers, so it neither fills the heap nor is copied to grow.
 */
public final class ReplyBuffer extends OutputStream {
    private static final int ARRAY_BYTES = 2 * Limits.MAX_TEXT_BYTES;
    private static final int MAX_LONG_DIGITS = 19;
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

    /** Writes the non-negative {@code value} in decimal, padded with zeros to {@code minDigitCount} digits. */
    public void writeDecimal(long value, int minDigitCount) {
        int digitCount = 1;
        for (long bound = 10; digitCount < MAX_LONG_DIGITS && value >= bound; bound *= 10) {
            digitCount++;
        }
        digitCount = Math.max(digitCount, minDigitCount);
        reserveBytes(digitCount);
        long remainder = value;
        for (int index = position + digitCount - 1; index >= position; index--) {
            array[index] = (byte) ('0' + remainder % 10);
            remainder /= 10;
        }
        position += digitCount;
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
