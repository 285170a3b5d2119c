package io.relaymem.mcp;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.api.Limits;
import io.relaymem.api.WriteResult;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.api.parse.Utf8;
import io.relaymem.client.Change;
import io.relaymem.client.Query;
import io.relaymem.mcp.embedding.Embedder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The implementations of the tools. {@link ToolCatalog} has validated their arguments. */
final class MemoryTools {
    /** Keeps the exact value of each number in metadata and filters. */
    static final ObjectMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private final SemanticMemory memory;
    private final VectorVerifier verifier;

    MemoryTools(SemanticMemory memory) {
        this.memory = memory;
        this.verifier = new VectorVerifier(memory);
    }

    JsonNode runTool(String name, JsonNode arguments) {
        return switch (name) {
            case "remember" -> rememberText(arguments);
            case "recall" -> recallMemories(arguments);
            case "forget" -> forgetMemory(arguments);
            default -> throw new IllegalArgumentException("unknown tool " + name);
        };
    }

    private JsonNode rememberText(JsonNode arguments) {
        String text = readText(arguments, "text");
        if (Embedder.isBlank(text)) {
            throw RequestErrors.createInvalid("text must not be blank");
        }
        FactWriter.Fact fact = new FactWriter.Fact(
                arguments.path("id").textValue(),
                text,
                readTags(arguments),
                (ObjectNode) arguments.get("metadata"),
                arguments
                        .optional("ttl_seconds")
                        .map(seconds -> Duration.ofSeconds(seconds.longValue()))
                        .orElse(null));
        FactWriter.Result result = new FactWriter(memory, fact).storeFact();
        return addWarnings(
                JSON.createObjectNode().put("id", result.id()).put("version", result.version()), result.warnings());
    }

    private JsonNode recallMemories(JsonNode arguments) {
        String query = readText(arguments, "query");
        int limit = arguments.path("limit").asInt(Limits.DEFAULT_RESULT_COUNT);
        Selection selection = new Selection(
                readTags(arguments), (ObjectNode) arguments.optional("filter").orElseGet(JSON::createObjectNode));
        RecallEncoder encoder = new RecallEncoder();
        List<String> warnings = new ArrayList<>();
        if (Embedder.isBlank(query)) {
            // A reindex keeps the times, but raises the versions.
            memory.runQuery(selection.restrictQuery(Query.listByTime()).withLimit(limit))
                    .memories()
                    .forEach(encoder::addListedMemory);
        } else {
            MemorySearch.Result result = new MemorySearch(memory, verifier, query, selection, limit).findMatches();
            result.matches().forEach(encoder::addMatch);
            warnings.addAll(result.warnings());
        }
        warnings.addAll(encoder.listWarnings());
        return addWarnings(JSON.createObjectNode().set("memories", encoder.getMemories()), warnings);
    }

    private JsonNode forgetMemory(JsonNode arguments) {
        WriteResult result =
                memory.applyChange(Change.forget(arguments.get("id").asText()));
        return JSON.createObjectNode().put("forgotten", result.count() > 0);
    }

    private static JsonNode addWarnings(ObjectNode result, List<String> warnings) {
        return warnings.isEmpty() ? result : result.put("warning", String.join(" ", warnings));
    }

    private static String readText(JsonNode arguments, String field) {
        String text = arguments.path(field).asText();
        if (Utf8.encodeText(field, text).length > Limits.MAX_TEXT_BYTES) {
            throw RequestErrors.createTooLarge(field, Limits.MAX_TEXT_BYTES, "bytes");
        }
        return text;
    }

    private static List<String> readTags(JsonNode arguments) {
        List<String> tags = arguments
                .path("tags")
                .valueStream()
                .map(JsonNode::asText)
                .distinct()
                .toList();
        if (!EmbeddingTags.removeReservedTags(tags).equals(tags)) {
            throw RequestErrors.createInvalid("a tag in tags must not start with " + EmbeddingTags.PREFIX);
        }
        return tags;
    }
}
