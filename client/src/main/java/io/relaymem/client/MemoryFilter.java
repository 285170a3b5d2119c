package io.relaymem.client;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.api.filter.Comparison;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A builder for the filter of a {@link Query}. A memory must satisfy all of its conditions. */
public final class MemoryFilter {
    private final ObjectNode json = JsonNodeFactory.instance.objectNode();

    public MemoryFilter withAllTags(String... tags) {
        return addCondition(json, "tags", "all", List.of(tags));
    }

    public MemoryFilter withAnyTag(String... tags) {
        return addCondition(json, "tags", "any", List.of(tags));
    }

    public MemoryFilter withoutTags(String... tags) {
        return addCondition(json, "tags", "none", List.of(tags));
    }

    /** Compares in whole milliseconds, as does {@link #whereUpdated}. */
    public MemoryFilter whereCreated(Comparison comparison, Instant time) {
        return addCondition(json, "created_at_ms", comparison.getJsonName(), time.toEpochMilli());
    }

    public MemoryFilter whereUpdated(Comparison comparison, Instant time) {
        return addCondition(json, "updated_at_ms", comparison.getJsonName(), time.toEpochMilli());
    }

    /**
     * Compares a metadata value, which must have the JSON type of {@code operand}.
     *
     * @param key a top-level key, or a JSON Pointer such as {@code /source/page}
     * @param operand a {@link String} or a finite {@link Number}; for equality also a {@link Boolean} or null
     */
    public MemoryFilter whereMetadata(String key, Comparison comparison, @Nullable Object operand) {
        // Jackson would write these as strings.
        boolean isNonFinite = (operand instanceof Double || operand instanceof Float)
                && !Double.isFinite(((Number) operand).doubleValue());
        Arguments.requireValid(!isNonFinite, "operand must be finite, got " + operand);
        return addCondition(json.withObjectProperty("metadata"), key, comparison.getJsonName(), operand);
    }

    String toJson() {
        return json.toString();
    }

    private MemoryFilter addCondition(ObjectNode parent, String key, String operator, @Nullable Object operand) {
        ObjectNode operators = parent.withObjectProperty(key);
        Arguments.requireValid(
                !operators.has(operator), "the filter already has the operator " + operator + " for " + key);
        operators.putPOJO(operator, operand);
        return this;
    }
}
