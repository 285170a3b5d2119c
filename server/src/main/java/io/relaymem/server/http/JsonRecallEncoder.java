package io.relaymem.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import io.relaymem.engine.ByteView;
import io.relaymem.engine.MemoryView;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a recall's result as an HTTP response with a JSON body. */
final class JsonRecallEncoder implements ReplyFormat.RecallEncoder {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .build();

    private final HttpFormat format;
    private final ReplyBuffer buffer;
    private final boolean withVector;
    private final JsonGenerator generator;

    JsonRecallEncoder(HttpFormat format, ReplyBuffer buffer, boolean withVector) {
        this.format = format;
        this.buffer = buffer;
        this.withVector = withVector;
        try {
            generator = FACTORY.createGenerator(buffer);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onHeader(long index, byte @Nullable [] cursor, int memoryCount) {
        try {
            beginPage(index, cursor, "memories");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onMemory(MemoryView memory) {
        try {
            generator.writeStartObject();
            writeContent(memory);
            generator.writeObjectField("score", memory.hasScore() ? Double.valueOf(memory.getScore()) : null);
            generator.writeNumberField("created_at_ms", memory.getCreatedAtMs());
            generator.writeNumberField("updated_at_ms", memory.getUpdatedAtMs());
            generator.writeObjectField(
                    "expires_at_ms", memory.hasExpiry() ? Long.valueOf(memory.getExpiresAtMs()) : null);
            if (withVector) {
                writeVector(memory);
            }
            generator.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onCount(long index, long memoryCount) {
        try {
            beginResult(index);
            generator.writeNumberField("count", memoryCount);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onNamespaces(long index, byte @Nullable [] cursor, List<byte[]> names) {
        try {
            beginPage(index, cursor, "namespaces");
            for (byte[] name : names) {
                generator.writeUTF8String(name, 0, name.length);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void finishReply() {
        try {
            generator.close(); // Also ends the open array and object.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        buffer.write('\n');
        format.finishResponse(buffer, 200, HttpFormat.JSON_HEADERS);
    }

    private void beginResult(long index) throws IOException {
        generator.writeStartObject();
        generator.writeNumberField("index", index);
    }

    private void beginPage(long index, byte @Nullable [] cursor, String arrayName) throws IOException {
        beginResult(index);
        generator.writeStringField("cursor", cursor == null ? null : new String(cursor, StandardCharsets.UTF_8));
        generator.writeArrayFieldStart(arrayName);
    }

    private void writeContent(MemoryView memory) throws IOException {
        generator.writeFieldName("id");
        writeString(memory.getId());
        generator.writeNumberField("version", memory.getVersion());
        generator.writeFieldName("text");
        writeString(memory.getText());
        generator.writeArrayFieldStart("tags");
        for (int index = 0; index < memory.getTagCount(); index++) {
            writeString(memory.getTag(index));
        }
        generator.writeEndArray();
        generator.writeFieldName("metadata");
        if (memory.hasMetadata()) {
            // The stored bytes are JSON already; the generator writes only the separator.
            generator.writeRawValue("");
            generator.flush();
            buffer.writeView(memory.getMetadata());
        } else {
            generator.writeNull();
        }
    }

    private void writeString(ByteView view) throws IOException {
        generator.writeUTF8String(view.toByteArray(), 0, view.getLength());
    }

    private void writeVector(MemoryView memory) throws IOException {
        if (!memory.hasVector()) {
            generator.writeNullField("vector");
            return;
        }
        generator.writeArrayFieldStart("vector");
        for (float component : memory.copyVector()) {
            generator.writeNumber(component);
        }
        generator.writeEndArray();
    }
}
