package io.relaymem.engine.move;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.relaymem.api.HashSlots;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a {@link FieldWriter} wrote. Malformed input causes a {@link java.nio.BufferUnderflowException} or an {@link
 * IndexOutOfBoundsException}.
 */
final class FieldReader {
    private final ByteBuffer input;

    FieldReader(ByteBuffer bytes) {
        input = bytes.slice().order(LITTLE_ENDIAN);
    }

    int getByte() {
        return input.get();
    }

    boolean getFlag() {
        return input.get() != 0;
    }

    int getInt() {
        return input.getInt();
    }

    long getLong() {
        return input.getLong();
    }

    /** Returns a view of the input. */
    ByteBuffer getBytes() {
        int length = input.getInt();
        ByteBuffer bytes = input.slice(input.position(), length).order(LITTLE_ENDIAN);
        input.position(input.position() + length);
        return bytes;
    }

    String getText() {
        return StandardCharsets.UTF_8.decode(getBytes()).toString();
    }

    BitSet getSlots() {
        BitSet slots = new BitSet();
        for (int remaining = input.getInt(); remaining > 0; remaining--) {
            slots.set(input.getInt(), Objects.checkIndex(input.getInt(), HashSlots.SLOT_COUNT + 1));
        }
        return slots;
    }

    <T> List<T> getList(Function<FieldReader, T> decoder) {
        List<T> values = new ArrayList<>();
        for (int remaining = input.getInt(); remaining > 0; remaining--) {
            values.add(decoder.apply(this));
        }
        return List.copyOf(values);
    }

    <T> @Nullable T getOptional(Function<FieldReader, T> decoder) {
        return getFlag() ? decoder.apply(this) : null;
    }
}
