package io.relaymem.client;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.errorprone.annotations.CheckReturnValue;
import io.relaymem.api.filter.Comparison;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The filter of a {@link Query}. A memory must satisfy all of its conditions. It is immutable: each method that adds a
 * condition returns a copy.
 */
@CheckReturnValue
public final class MemoryFilter {
    private static final String ROOT_POINTER = "";

    private final ObjectNode json;

    /** Creates a filter that every memory satisfies. */
    public MemoryFilter() {
        this(JsonNodeFactory.instance.objectNode());
    }

    private MemoryFilter(ObjectNode json) {
        this.json = json;
    }

    public MemoryFilter withAllTags(String... tags) {
        return addCondition(ROOT_POINTER, "tags", "all", List.of(tags));
    }

    public MemoryFilter withAnyTag(String... tags) {
        return addCondition(ROOT_POINTER, "tags", "any", List.of(tags));
    }

    public MemoryFilter withoutTags(String... tags) {
        return addCondition(ROOT_POINTER, "tags", "none", List.of(tags));
    }

    /** Compares in whole milliseconds, as does {@link #whereUpdated}. */
    public MemoryFilter whereCreated(Comparison comparison, Instant time) {
        return addCondition(ROOT_POINTER, "created_at_ms", comparison.getJsonName(), time.toEpochMilli());
    }

    public MemoryFilter whereUpdated(Comparison comparison, Instant time) {
        return addCondition(ROOT_POINTER, "updated_at_ms", comparison.getJsonName(), time.toEpochMilli());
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
        return addCondition("/metadata", key, comparison.getJsonName(), operand);
    }

    String toJson() {
        return json.toString();
    }

    private MemoryFilter addCondition(String parentPointer, String key, String operator, @Nullable Object operand) {
        ObjectNode copy = json.deepCopy();
        ObjectNode operators = copy.withObject(parentPointer).withObjectProperty(key);
        Arguments.requireValid(
                !operators.has(operator), "the filter already has the operator " + operator + " for " + key);
        // The operand is serialized now, because a Number may be mutable.
        operators.putRawValue(operator, new RawValue(copy.pojoNode(operand).toString()));
        return new MemoryFilter(copy);
    }
}
