package io.relaymem.client;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The JSON form of a recalled memory, with the field names of the HTTP API and without null fields. */
public final class MemoryJson {
    private MemoryJson() {}

    public static ObjectNode encodeMemory(Memory memory) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("id", memory.id())
                .put("text", memory.text())
                .putPOJO("tags", memory.tags());
        if (memory.metadata() != null) {
            json.putRawValue("metadata", new RawValue(memory.metadata()));
        }
        if (memory.score() != null) {
            json.put("score", memory.score());
        }
        json.put("version", memory.version());
        putTime(json, "created_at_ms", memory.createdAt());
        putTime(json, "updated_at_ms", memory.updatedAt());
        putTime(json, "expires_at_ms", memory.expiresAt());
        return memory.vector() == null ? json : json.putPOJO("vector", memory.vector());
    }

    private static void putTime(ObjectNode json, String name, @Nullable Instant time) {
        if (time != null) {
            json.put(name, time.toEpochMilli());
        }
    }
}
