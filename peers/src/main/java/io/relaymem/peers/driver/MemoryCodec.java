package io.relaymem.peers.driver;

import io.relaymem.api.Operation;
import io.relaymem.bench.spi.Completion;
import io.relaymem.client.core.RecallReply;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value that the peers store for a memory: the tag count, the tags and the id, each after a one-byte length, the
 * text after a four-byte length, and optionally the vector.
 */
public final class MemoryCodec {
    private MemoryCodec() {}

    public static byte[] encodeMemory(Operation.Remember memory, boolean includeVector) {
        byte[] vector = encodeVector(includeVector ? memory.vector() : null);
        int size = 2 + memory.id().length + Integer.BYTES + memory.text().length + vector.length;
        for (byte[] tag : memory.tags()) {
            size += 1 + tag.length;
        }
        byte[] value = new byte[size];
        ByteBuffer output = ByteBuffer.wrap(value).put((byte) memory.tags().size());
        for (byte[] tag : memory.tags()) {
            output.put((byte) tag.length).put(tag);
        }
        output.put((byte) memory.id().length).put(memory.id());
        output.putInt(memory.text().length).put(memory.text()).put(vector);
        return value;
    }

    /** Returns little-endian float32 values, or no bytes for null. */
    public static byte[] encodeVector(float @Nullable [] vector) {
        if (vector == null) {
            return new byte[0];
        }
        byte[] bytes = new byte[vector.length * Float.BYTES];
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().put(vector);
        return bytes;
    }

    static void decodeMemory(byte[] value, RecallReply reply) {
        ByteBuffer input = ByteBuffer.wrap(value);
        int tagCount = input.get();
        List<byte[]> tags = new ArrayList<>(tagCount);
        for (int i = 0; i < tagCount; i++) {
            tags.add(readBytes(input, Byte.toUnsignedInt(input.get())));
        }
        byte[] id = readBytes(input, Byte.toUnsignedInt(input.get()));
        reply.addMemory(id, Completion.NO_INDEX, readBytes(input, input.getInt()), tags, Double.NaN);
    }

    private static byte[] readBytes(ByteBuffer input, int length) {
        byte[] bytes = new byte[length];
        input.get(bytes);
        return bytes;
    }
}
