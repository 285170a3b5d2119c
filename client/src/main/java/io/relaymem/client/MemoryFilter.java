package io.relaymem.client;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.errorprone.annotations.CheckReturnValue;
import io.relaymem.api.filter.Comparison;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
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

    /** Returns the filter of the memories that satisfy at least one of {@code filters}, which must not be empty. */
    public static MemoryFilter anyOf(MemoryFilter... filters) {
        return combineFilters("or", filters);
    }

    /** Returns the filter of the memories that satisfy all {@code filters}. These may repeat an operator for one key. */
    public static MemoryFilter allOf(MemoryFilter... filters) {
        return combineFilters("and", filters);
    }

    /** Returns the filter of the memories that do not satisfy {@code filter}, which must have a condition. */
    public static MemoryFilter not(MemoryFilter filter) {
        return new MemoryFilter(JsonNodeFactory.instance.objectNode().set("not", filter.json));
    }

    private static MemoryFilter combineFilters(String operator, MemoryFilter... filters) {
        ObjectNode combined = JsonNodeFactory.instance.objectNode();
        combined.putArray(operator)
                .addAll(Stream.of(filters).map(filter -> filter.json).toList());
        return new MemoryFilter(combined);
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

    /** Compares the id with a {@link String}, or for {@code IN} and {@code NOT_IN} with a collection of them. */
    public MemoryFilter whereId(Comparison comparison, Object operand) {
        return addCondition(ROOT_POINTER, "id", comparison.getJsonName(), operand);
    }

    /**
     * Compares a metadata value, which must have the JSON type of {@code operand}.
     *
     * @param key a top-level key, or a JSON Pointer such as {@code /source/page}
     * @param operand a {@link String} or a finite {@link Number}; for equality and {@code CONTAINS} also a {@link Boolean} or
     *     null; for {@code IN} and {@code NOT_IN} a collection of these; for {@code EXISTS} a {@link Boolean}
     */
    public MemoryFilter whereMetadata(String key, Comparison comparison, @Nullable Object operand) {
        Arguments.requireValid(!hasNonFiniteNumber(operand), "operand must be finite, got " + operand);
        return addCondition("/metadata", key, comparison.getJsonName(), operand);
    }

    /** Jackson would write such a number as a string. */
    private static boolean hasNonFiniteNumber(@Nullable Object operand) {
        return switch (operand) {
            case Double number -> !Double.isFinite(number);
            case Float number -> !Float.isFinite(number);
            case Collection<?> elements -> elements.stream().anyMatch(MemoryFilter::hasNonFiniteNumber);
            case Object[] elements -> hasNonFiniteNumber(Arrays.asList(elements));
            case double[] numbers -> !Arrays.stream(numbers).allMatch(Double::isFinite);
            case null, default -> false;
        };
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
