package io.relaymem.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.relaymem.config.SlotRange;
import io.relaymem.engine.ByteView;
import io.relaymem.engine.MemoryView;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyFormat;
import io.relaymem.server.reply.Scores;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a recall's result as an HTTP response with a JSON body. The shape is fixed, so the field names are constant
 * bytes (journal/http-speed.md).
 */
final class JsonRecallEncoder implements ReplyFormat.RecallEncoder {
    private static final byte[] INDEX = encodeName('{', "index");
    private static final byte[] COUNT = encodeName(',', "count");
    private static final byte[] CURSOR = encodeName(',', "cursor");
    private static final byte[] SLOTS = encodeName(',', "slots");
    private static final byte[] MEMORIES = encodeName(',', "memories");
    private static final byte[] NAMESPACES = encodeName(',', "namespaces");
    private static final byte[] ID = encodeName('{', "id");
    private static final byte[] NAMESPACE = encodeName(',', "namespace");
    private static final byte[] VERSION = encodeName(',', "version");
    private static final byte[] TEXT = encodeName(',', "text");
    private static final byte[] TAGS = encodeName(',', "tags");
    private static final byte[] METADATA = encodeName(',', "metadata");
    private static final byte[] SCORE = encodeName(',', "score");
    private static final byte[] CREATED_AT_MS = encodeName(',', "created_at_ms");
    private static final byte[] UPDATED_AT_MS = encodeName(',', "updated_at_ms");
    private static final byte[] EXPIRES_AT_MS = encodeName(',', "expires_at_ms");
    private static final byte[] VECTOR = encodeName(',', "vector");

    private final HttpFormat format;
    private final ReplyBuffer buffer;
    private final boolean withVector;
    private @Nullable String coveredSlots;
    private boolean arrayOpen;
    private int memoryIndex;

    JsonRecallEncoder(HttpFormat format, ReplyBuffer buffer, boolean withVector) {
        this.format = format;
        this.buffer = buffer;
        this.withVector = withVector;
    }

    @Override
    public void onCoveredSlots(BitSet slots) {
        coveredSlots = SlotRange.formatSlots(SlotRange.fromBitSet(slots));
    }

    @Override
    public void onHeader(long index, byte @Nullable [] cursor, int memoryCount) {
        beginPage(index, cursor, MEMORIES);
    }

    @Override
    public void onMemory(MemoryView memory) {
        JsonValues.writeSeparator(buffer, memoryIndex++);
        writeStringField(ID, memory.getId());
        if (memory.getNamespace() != null) {
            buffer.write(NAMESPACE);
            JsonValues.writeString(buffer, memory.getNamespace());
        }
        writeIntegerField(VERSION, memory.getVersion());
        writeStringField(TEXT, memory.getText());
        writeTags(memory);
        if (beginNullableField(METADATA, memory.hasMetadata())) {
            buffer.writeView(memory.getMetadata()); // The stored bytes are JSON already.
        }
        if (beginNullableField(SCORE, memory.hasScore())) {
            Scores.writeScore(buffer, memory.getScore());
        }
        writeIntegerField(CREATED_AT_MS, memory.getCreatedAtMs());
        writeIntegerField(UPDATED_AT_MS, memory.getUpdatedAtMs());
        if (beginNullableField(EXPIRES_AT_MS, memory.hasExpiry())) {
            buffer.writeDecimal(memory.getExpiresAtMs(), 1);
        }
        if (withVector && beginNullableField(VECTOR, memory.hasVector())) {
            JsonValues.writeFloats(buffer, memory.copyVector());
        }
        buffer.write('}');
    }

    @Override
    public int computeMinimumBytes(MemoryView memory) {
        int byteCount = JsonValues.computeEscapedLength(memory.getText());
        for (int index = 0; index < memory.getTagCount(); index++) {
            byteCount += JsonValues.computeEscapedLength(memory.getTag(index));
        }
        return byteCount + (memory.hasMetadata() ? memory.getMetadata().getLength() : 0);
    }

    @Override
    public void onCount(long index, long memoryCount) {
        writeIntegerField(INDEX, index);
        writeIntegerField(COUNT, memoryCount);
    }

    @Override
    public void onNamespaces(long index, byte @Nullable [] cursor, List<byte[]> names) {
        beginPage(index, cursor, NAMESPACES);
        for (int nameIndex = 0; nameIndex < names.size(); nameIndex++) {
            JsonValues.writeSeparator(buffer, nameIndex);
            JsonValues.writeString(buffer, names.get(nameIndex));
        }
    }

    @Override
    public void finishReply() {
        if (arrayOpen) {
            buffer.write(']');
        }
        buffer.write('}');
        buffer.write('\n');
        format.finishResponse(buffer, 200, HttpFormat.JSON_HEADERS);
    }

    private void beginPage(long index, byte @Nullable [] cursor, byte[] arrayName) {
        writeIntegerField(INDEX, index);
        if (coveredSlots != null) {
            buffer.write(SLOTS);
            JsonValues.writeString(buffer, coveredSlots.getBytes(US_ASCII));
        }
        buffer.write(CURSOR);
        if (cursor == null) {
            JsonValues.writeNull(buffer);
        } else {
            JsonValues.writeString(buffer, cursor);
        }
        buffer.write(arrayName);
        buffer.write('[');
        arrayOpen = true;
    }

    private void writeTags(MemoryView memory) {
        buffer.write(TAGS);
        buffer.write('[');
        for (int index = 0; index < memory.getTagCount(); index++) {
            JsonValues.writeSeparator(buffer, index);
            JsonValues.writeString(buffer, memory.getTag(index));
        }
        buffer.write(']');
    }

    /** Writes the field's name, and null unless it {@code hasValue}. Returns whether the caller must write the value. */
    private boolean beginNullableField(byte[] name, boolean hasValue) {
        buffer.write(name);
        if (!hasValue) {
            JsonValues.writeNull(buffer);
        }
        return hasValue;
    }

    private void writeStringField(byte[] name, ByteView value) {
        buffer.write(name);
        JsonValues.writeString(buffer, value);
    }

    private void writeIntegerField(byte[] name, long value) {
        buffer.write(name);
        buffer.writeDecimal(value, 1);
    }

    private static byte[] encodeName(char precedingCharacter, String name) {
        return (precedingCharacter + "\"" + name + "\":").getBytes(US_ASCII);
    }
}
