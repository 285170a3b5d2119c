package io.relaymem.engine;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.relaymem.api.filter.Comparison;
import io.relaymem.api.filter.Condition;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.filter.Operand;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Evaluates filters with a JSON tree and {@code BigDecimal}. */
final class ReferenceFilter {
    private static final ObjectMapper JSON =
            new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    private ReferenceFilter() {}

    static Map<String, StoredMemory> applyFilter(Map<String, StoredMemory> memories, Filter filter) {
        Map<String, StoredMemory> matches = new HashMap<>(memories);
        matches.values().removeIf(memory -> filter != null && !matchesMemory(memory, filter));
        return matches;
    }

    private static boolean matchesMemory(StoredMemory memory, Filter filter) {
        Predicate<byte[]> hasTag = tag -> memory.tags().contains(Requests.toText(tag));
        Predicate<Filter> isSatisfied = nested -> matchesMemory(memory, nested);
        return filter.allTags().stream().allMatch(hasTag)
                && (filter.anyTags().isEmpty() || filter.anyTags().stream().anyMatch(hasTag))
                && filter.excludedTags().stream().noneMatch(hasTag)
                && filter.createdAt().containsTime(memory.createdAtMs())
                && filter.updatedAt().containsTime(memory.updatedAtMs())
                && filter.conditions().stream()
                        .allMatch(condition -> matchesValue(findValue(memory, condition), condition))
                && filter.allOf().stream().allMatch(isSatisfied)
                && (filter.anyOf().isEmpty() || filter.anyOf().stream().anyMatch(isSatisfied))
                && (filter.negated() == null || !isSatisfied.test(filter.negated()));
    }

    private static JsonNode findValue(StoredMemory memory, Condition condition) {
        String key = condition.key();
        return switch (condition.subject()) {
            case ID -> new TextNode(memory.id());
            case CREATED_AT -> new LongNode(memory.createdAtMs());
            case UPDATED_AT -> new LongNode(memory.updatedAtMs());
            case METADATA ->
                key.startsWith("/")
                        ? parseJson(memory.metadata()).at(key)
                        : parseJson(memory.metadata()).path(key);
        };
    }

    private static boolean matchesValue(JsonNode value, Condition condition) {
        List<Operand> operands = condition.operands();
        Predicate<JsonNode> isOperand =
                node -> operands.stream().anyMatch(operand -> compareScalar(node, Comparison.EQUAL, operand));
        return switch (condition.comparison()) {
            case EQUAL, IN -> isOperand.test(value);
            case NOT_EQUAL, NOT_IN -> !isOperand.test(value);
            case CONTAINS -> value.isArray() && value.valueStream().anyMatch(isOperand);
            case EXISTS ->
                value.isMissingNode()
                        != Boolean.parseBoolean(operands.getFirst().text());
            default -> compareScalar(value, condition.comparison(), operands.getFirst());
        };
    }

    private static boolean compareScalar(JsonNode value, Comparison comparison, Operand operand) {
        String text = operand.text();
        return switch (operand.type()) {
            case LITERAL -> value.toString().equals(text);
            case STRING ->
                value.isTextual() && comparison.acceptsOrder(StoredMemory.BYTEWISE.compare(value.asText(), text));
            case NUMBER ->
                value.isNumber()
                        && comparison.acceptsOrder(
                                value.decimalValue().compareTo(parseJson(text).decimalValue()));
        };
    }

    private static JsonNode parseJson(String json) {
        try {
            return JSON.readTree(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
