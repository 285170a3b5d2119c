package io.relaymem.api.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.util.Comparator;
import java.util.List;

/**
 * The JSON form of a filter, which both protocols and the log use. It does not depend on the order of tags and
 * conditions, so that a retry has the content hash of its first attempt.
 */
public final class FilterJson {
    private FilterJson() {}

    public static byte[] encodeFilter(Filter filter) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        putTags(json, "all", filter.allTags());
        putTags(json, "any", filter.anyTags());
        putTags(json, "none", filter.excludedTags());
        putRange(json, "created_at_ms", filter.createdAt());
        putRange(json, "updated_at_ms", filter.updatedAt());
        filter.metadata().stream()
                .sorted(Comparator.comparing(MetadataCondition::key).thenComparing(MetadataCondition::comparison))
                .forEach(condition -> putCondition(json.withObjectProperty("metadata"), condition));
        return json.toString().getBytes(UTF_8);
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

    private static void putCondition(ObjectNode metadata, MetadataCondition condition) {
        ObjectNode operators = metadata.withObjectProperty(condition.key());
        String operator = condition.comparison().getJsonName();
        if (condition.operandType() == MetadataCondition.OperandType.STRING) {
            operators.put(operator, condition.operand());
        } else {
            operators.putRawValue(operator, new RawValue(condition.operand()));
        }
    }
}
