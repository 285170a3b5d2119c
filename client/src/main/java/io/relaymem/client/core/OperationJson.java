package io.relaymem.client.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.relaymem.api.MemoryTimes;
import io.relaymem.api.Operation;
import io.relaymem.api.filter.FilterJson;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON form of operations, which batches and HTTP bodies use. */
public final class OperationJson {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private OperationJson() {}

    /** Returns the operation's name in a batch, which is also the last segment of its HTTP path. */
    public static String getName(Operation operation) {
        return switch (operation) {
            case Operation.Remember _ -> "remember";
            case Operation.Update _ -> "update";
            case Operation.Refresh _ -> "refresh";
            case Operation.Forget _ -> "forget";
            case Operation.ForgetAll _, Operation.ForgetMatching _ -> "forget-all";
        };
    }

    public static ObjectNode encodeFields(Operation operation) {
        ObjectNode json = NODES.objectNode();
        OperationFields fields = OperationFields.of(operation);
        putText(json, "id", fields.id());
        putText(json, "text", fields.text());
        if (fields.tags() != null) {
            json.set("tags", encodeTags(fields.tags()));
        }
        if (fields.vector() != null) {
            json.putPOJO("vector", fields.vector());
        }
        if (fields.metadata() != null) {
            json.putRawValue(
                    fields.isMetadataPatch() ? "metadata_patch" : "metadata",
                    new RawValue(new String(fields.metadata(), UTF_8)));
        }
        if (fields.filter() != null) {
            json.putRawValue("filter", new RawValue(new String(FilterJson.encodeFilter(fields.filter()), UTF_8)));
        }
        putInteger(json, "ttl_ms", fields.ttlMs(), Operation.NO_TTL);
        putInteger(json, "if_version", fields.ifVersion(), Operation.ANY_VERSION);
        putInteger(json, "created_at_ms", fields.times().createdAtMs(), MemoryTimes.NOT_GIVEN);
        putInteger(json, "updated_at_ms", fields.times().updatedAtMs(), MemoryTimes.NOT_GIVEN);
        putInteger(json, "expires_at_ms", fields.times().expiresAtMs(), MemoryTimes.NOT_GIVEN);
        return json;
    }

    private static void putInteger(ObjectNode json, String name, long value, long defaultValue) {
        if (value != defaultValue) {
            json.put(name, value);
        }
    }

    public static ArrayNode encodeTags(List<byte[]> tags) {
        ArrayNode json = NODES.arrayNode();
        tags.forEach(tag -> json.add(new String(tag, UTF_8)));
        return json;
    }

    /** Sets the field {@code name} to the UTF-8 text {@code value}, unless that is null. */
    public static void putText(ObjectNode json, String name, byte @Nullable [] value) {
        if (value != null) {
            json.put(name, new String(value, UTF_8));
        }
    }

    static byte[] encodeBatch(List<Operation> operations) {
        return encodeOperations(operations).toString().getBytes(UTF_8);
    }

    public static ArrayNode encodeOperations(List<Operation> operations) {
        ArrayNode json = NODES.arrayNode();
        operations.forEach(operation -> json.add(encodeFields(operation).put("op", getName(operation))));
        return json;
    }
}
