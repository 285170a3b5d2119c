package io.relaymem.engine.move;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Writes the little-endian fields of the slot table and of move commands. See {@link FieldReader}. */
final class FieldWriter {
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private int length;

    FieldWriter putByte(int value) {
        buffer.putByte(length++, (byte) value);
        return this;
    }

    FieldWriter putFlag(boolean value) {
        return putByte(value ? 1 : 0);
    }

    FieldWriter putInt(int value) {
        buffer.putInt(length, value, LITTLE_ENDIAN);
        length += Integer.BYTES;
        return this;
    }

    FieldWriter putLong(long value) {
        buffer.putLong(length, value, LITTLE_ENDIAN);
        length += Long.BYTES;
        return this;
    }

    FieldWriter putBytes(ByteBuffer value) {
        putInt(value.remaining());
        buffer.putBytes(length, value, value.position(), value.remaining());
        length += value.remaining();
        return this;
    }

    FieldWriter putText(String value) {
        return putBytes(StandardCharsets.UTF_8.encode(value));
    }

    /** Writes the start and the end of each range. */
    FieldWriter putSlots(BitSet slots) {
        List<Integer> starts = new ArrayList<>();
        for (int first = slots.nextSetBit(0); first >= 0; first = slots.nextSetBit(slots.nextClearBit(first))) {
            starts.add(first);
        }
        return putList(starts, (first, writer) -> writer.putInt(first).putInt(slots.nextClearBit(first)));
    }

    <T> FieldWriter putList(List<T> values, BiConsumer<T, FieldWriter> encoder) {
        putInt(values.size());
        values.forEach(value -> encoder.accept(value, this));
        return this;
    }

    <T> FieldWriter putOptional(@Nullable T value, BiConsumer<T, FieldWriter> encoder) {
        putFlag(value != null);
        if (value != null) {
            encoder.accept(value, this);
        }
        return this;
    }

    byte[] toArray() {
        return Arrays.copyOf(buffer.byteArray(), length);
    }
}
