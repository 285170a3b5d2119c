package io.relaymem.engine;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.filter.MetadataCondition;
import java.io.UncheckedIOException;
import java.util.HashMap;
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
        return filter.allTags().stream().allMatch(hasTag)
                && (filter.anyTags().isEmpty() || filter.anyTags().stream().anyMatch(hasTag))
                && filter.excludedTags().stream().noneMatch(hasTag)
                && filter.createdAt().containsTime(memory.createdAtMs())
                && filter.updatedAt().containsTime(memory.updatedAtMs())
                && filter.metadata().stream()
                        .allMatch(condition -> matchesMetadata(parseJson(memory.metadata()), condition));
    }

    private static boolean matchesMetadata(JsonNode metadata, MetadataCondition condition) {
        JsonNode value =
                condition.key().startsWith("/") ? metadata.at(condition.key()) : metadata.path(condition.key());
        String operand = condition.operand();
        return switch (condition.operandType()) {
            case LITERAL -> value.toString().equals(operand);
            case STRING ->
                value.isTextual()
                        && condition.comparison().acceptsOrder(StoredMemory.BYTEWISE.compare(value.asText(), operand));
            case NUMBER ->
                value.isNumber()
                        && condition
                                .comparison()
                                .acceptsOrder(value.decimalValue()
                                        .compareTo(parseJson(operand).decimalValue()));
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
