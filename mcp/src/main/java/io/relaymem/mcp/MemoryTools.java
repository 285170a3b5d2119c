package io.relaymem.mcp;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.modelcontextprotocol.server.McpServerFeatures.SyncToolSpecification;
import io.modelcontextprotocol.spec.McpSchema.CallToolRequest;
import io.modelcontextprotocol.spec.McpSchema.CallToolResult;
import io.modelcontextprotocol.spec.McpSchema.Tool;
import io.relaymem.api.Limits;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteResult;
import io.relaymem.api.parse.RequestErrors;
import io.relaymem.api.parse.Utf8;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.MemoryJson;
import io.relaymem.client.Query;
import io.relaymem.mcp.embedding.Embedder;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The tools that {@code tools.json} describes. The SDK has validated their arguments against those schemas. */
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

    /** {@code tools} may throw while the cluster is down, which fails only that call. */
    static List<SyncToolSpecification> loadSpecifications(Supplier<MemoryTools> tools) throws IOException {
        try (InputStream input = MemoryTools.class.getResourceAsStream("tools.json")) {
            return Stream.of(JSON.readValue(input, Tool[].class))
                    .map(tool -> new SyncToolSpecification(tool, (_, request) -> callTool(tools, request)))
                    .toList();
        }
    }

    /** A failure becomes a tool result, not a protocol error, so that the agent can read it and correct its call. */
    private static CallToolResult callTool(Supplier<MemoryTools> tools, CallToolRequest request) {
        JsonNode arguments = JSON.valueToTree(request.arguments());
        try {
            JsonNode result = switch (request.name()) {
                case "remember" -> tools.get().rememberText(arguments);
                case "recall" -> tools.get().recallMemories(arguments);
                case "forget" -> tools.get().forgetMemory(arguments);
                default -> throw new IllegalArgumentException("unknown tool " + request.name());
            };
            return CallToolResult.builder().addTextContent(result.toString()).build();
        } catch (RequestException e) {
            return createError(e.getCode() + ": " + e.getMessage());
        } catch (IllegalStateException | IllegalArgumentException e) {
            return createError(String.valueOf(e.getMessage()));
        }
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
        ObjectNode json = JSON.createObjectNode();
        ArrayNode memories = json.putArray("memories");
        if (Embedder.isBlank(query)) {
            Query list = selection.restrictQuery(Query.list()).withLimit(limit);
            memory.runQuery(list).memories().forEach(listed -> memories.add(encodeMemory(listed)));
            return json;
        }
        MemorySearch.Result result = new MemorySearch(memory, verifier, query, selection, limit).findMatches();
        for (MemorySearch.Match match : result.matches()) {
            ObjectNode encoded = encodeMemory(match.memory());
            if (match.isWordMatch()) {
                encoded.put("match", "words").remove("score");
            }
            memories.add(encoded);
        }
        return addWarnings(json, result.warnings());
    }

    private JsonNode forgetMemory(JsonNode arguments) {
        WriteResult result =
                memory.applyChange(Change.forget(arguments.get("id").asText()));
        return JSON.createObjectNode().put("forgotten", result.count() > 0);
    }

    private static ObjectNode encodeMemory(Memory recalled) {
        return MemoryJson.encodeMemory(recalled)
                .putPOJO("tags", EmbeddingTags.removeReservedTags(recalled.tags()))
                .without("vector");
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

    private static CallToolResult createError(String message) {
        return CallToolResult.builder().isError(true).addTextContent(message).build();
    }
}
