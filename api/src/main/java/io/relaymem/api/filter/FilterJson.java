package io.relaymem.api.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The JSON form of a filter, which both protocols and the log use. It does not depend on the order of tags and
 * conditions, so that a retry has the content hash of its first attempt.
 */
public final class FilterJson {
    private static final Comparator<Condition> CONDITION_ORDER = Comparator.comparing(Condition::subject)
            .thenComparing(Condition::key)
            .thenComparing(Condition::comparison);

    private FilterJson() {}

    public static byte[] encodeFilter(Filter filter) {
        return toJson(filter).toString().getBytes(UTF_8);
    }

    private static ObjectNode toJson(Filter filter) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        putTags(json, "all", filter.allTags());
        putTags(json, "any", filter.anyTags());
        putTags(json, "none", filter.excludedTags());
        putRange(json, "created_at_ms", filter.createdAt());
        putRange(json, "updated_at_ms", filter.updatedAt());
        filter.conditions().stream().sorted(CONDITION_ORDER).forEach(condition -> putCondition(json, condition));
        putFilters(json, "and", filter.allOf());
        putFilters(json, "or", filter.anyOf());
        if (filter.negated() != null) {
            json.set("not", toJson(filter.negated()));
        }
        return json;
    }

    private static void putTags(ObjectNode json, String operator, List<byte[]> tags) {
        if (!tags.isEmpty()) {
            ArrayNode array = json.withObjectProperty("tags").putArray(operator);
            tags.stream().map(tag -> new String(tag, UTF_8)).distinct().sorted().forEach(array::add);
        }
    }

    private static void putRange(ObjectNode json, String name, TimeRange range) {
        if (!range.equals(TimeRange.ALL)) {
            json.putObject(name).put("gte", range.minMs()).put("lte", range.maxMs());
        }
    }

    private static void putFilters(ObjectNode json, String operator, List<Filter> filters) {
        if (!filters.isEmpty()) {
            json.set(operator, toSortedArray(filters.stream().map(FilterJson::toJson)));
        }
    }

    private static void putCondition(ObjectNode json, Condition condition) {
        ObjectNode field = json.withObjectProperty(condition.subject().getJsonName());
        ObjectNode operators =
                condition.subject() == Condition.Subject.METADATA ? field.withObjectProperty(condition.key()) : field;
        operators.set(
                condition.comparison().getJsonName(),
                condition.comparison().hasListOperand()
                        ? toSortedArray(condition.operands().stream().map(FilterJson::toScalar))
                        : toScalar(condition.operands().getFirst()));
    }

    private static ArrayNode toSortedArray(Stream<JsonNode> elements) {
        ArrayNode array = JsonNodeFactory.instance.arrayNode();
        elements.map(JsonNode::toString).sorted().map(RawValue::new).forEach(array::addRawValue);
        return array;
    }

    private static JsonNode toScalar(Operand operand) {
        return operand.type() == Operand.Type.STRING
                ? JsonNodeFactory.instance.textNode(operand.text())
                : JsonNodeFactory.instance.rawValueNode(new RawValue(operand.text()));
    }
}
