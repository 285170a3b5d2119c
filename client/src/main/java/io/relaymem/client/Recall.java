package io.relaymem.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.relaymem.client.core.RecallReply;
import io.relaymem.client.core.RecallReply.Field;
import io.relaymem.client.core.RecallReply.IntegerField;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a recall: exactly the namespace's state at the log index {@code index}.
 *
 * @param cursor selects the next page of a list; null on the last page
 */
public record Recall(long index, @Nullable String cursor, List<Memory> memories) {
    private static final int MAX_LAZY_BYTES = 256 << 10;

    /** Copies an answer that is valid only during a callback. */
    public static Recall copyOf(RecallReply reply) {
        List<Memory> memories = new ArrayList<>(reply.getMemoryCount());
        for (int row = 0; row < reply.getMemoryCount(); row++) {
            memories.add(copyMemory(reply, row));
        }
        return new Recall(reply.getIndex(), reply.getCursor(), Collections.unmodifiableList(memories));
    }

    /** Like {@link #copyOf}, for a RESP answer. A large one is decoded at once, so that the heap never holds it twice. */
    static Recall copyLazily(RecallReply reply) {
        return reply.getMemoryCount() > 1 && reply.getByteCount() <= MAX_LAZY_BYTES
                ? new Recall(reply.getIndex(), reply.getCursor(), new LazyMemories(reply))
                : copyOf(reply);
    }

    private static Memory copyMemory(RecallReply reply, int row) {
        return new Memory(
                copyText(reply, row, Field.ID),
                reply.getInteger(row, IntegerField.VERSION),
                copyText(reply, row, Field.TEXT),
                copyTags(reply, row),
                hasField(reply, row, Field.METADATA) ? copyText(reply, row, Field.METADATA) : null,
                hasField(reply, row, Field.SCORE) ? reply.getScore(row) : null,
                hasField(reply, row, Field.VECTOR) ? copyVector(reply, row) : null,
                getInstant(reply, row, IntegerField.CREATED_AT_MS),
                getInstant(reply, row, IntegerField.UPDATED_AT_MS),
                getInstant(reply, row, IntegerField.EXPIRES_AT_MS));
    }

    private static List<String> copyTags(RecallReply reply, int row) {
        String[] tags = new String[reply.getTagCount(row)];
        for (int tag = 0; tag < tags.length; tag++) {
            tags[tag] = new String(reply.getBytes(), reply.getTagOffset(row, tag), reply.getTagLength(row, tag), UTF_8);
        }
        return List.of(tags);
    }

    private static boolean hasField(RecallReply reply, int row, Field field) {
        return reply.getLength(row, field) != RecallReply.ABSENT;
    }

    private static String copyText(RecallReply reply, int row, Field field) {
        return new String(reply.getBytes(), reply.getOffset(row, field), reply.getLength(row, field), UTF_8);
    }

    private static float[] copyVector(RecallReply reply, int row) {
        int length = reply.getLength(row, Field.VECTOR);
        float[] vector = new float[length / Float.BYTES];
        ByteBuffer.wrap(reply.getBytes(), reply.getOffset(row, Field.VECTOR), length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer()
                .get(vector);
        return vector;
    }

    private static @Nullable Instant getInstant(RecallReply reply, int row, IntegerField field) {
        long epochMs = reply.getInteger(row, field);
        return epochMs == RecallReply.ABSENT ? null : Instant.ofEpochMilli(epochMs);
    }
}
