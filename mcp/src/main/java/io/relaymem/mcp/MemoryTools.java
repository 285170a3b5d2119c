package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.modelcontextprotocol.server.McpServerFeatures.SyncToolSpecification;
import io.modelcontextprotocol.spec.McpSchema.CallToolRequest;
import io.modelcontextprotocol.spec.McpSchema.CallToolResult;
import io.modelcontextprotocol.spec.McpSchema.Tool;
import io.relaymem.api.RequestException;
import io.relaymem.api.WriteResult;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.MemoryJson;
import io.relaymem.client.Query;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** The tools that {@code tools.json} describes. The SDK has validated their arguments against those schemas. */
final class MemoryTools {
    /** Keeps the exact value of each number in metadata and filters. */
    static final ObjectMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private final SemanticMemory memory;

    MemoryTools(SemanticMemory memory) {
        this.memory = memory;
    }

    List<SyncToolSpecification> loadSpecifications() throws IOException {
        try (InputStream input = MemoryTools.class.getResourceAsStream("tools.json")) {
            return Stream.of(JSON.readValue(input, Tool[].class))
                    .map(tool -> new SyncToolSpecification(tool, (_, request) -> callTool(request)))
                    .toList();
        }
    }

    /** A failure becomes a tool result, not a protocol error, so that the agent can read it and correct its call. */
    private CallToolResult callTool(CallToolRequest request) {
        JsonNode arguments = JSON.valueToTree(request.arguments());
        try {
            JsonNode result = switch (request.name()) {
                case "remember" -> rememberText(arguments);
                case "recall" -> recallMemories(arguments);
                case "forget" -> forgetMemory(arguments);
                default -> throw new IllegalArgumentException("unknown tool " + request.name());
            };
            return CallToolResult.builder().addTextContent(result.toString()).build();
        } catch (RequestException e) {
            return createError(e.getCode() + ": " + e.getMessage());
        } catch (IllegalStateException e) {
            return createError(String.valueOf(e.getMessage()));
        }
    }

    private JsonNode rememberText(JsonNode arguments) {
        String text = arguments.get("text").asText();
        String id = arguments
                .path("id")
                .asText(UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString());
        Change change = Change.remember(id, text);
        if (arguments.has("metadata")) {
            change = change.withMetadata(arguments.get("metadata").toString());
        }
        if (arguments.has("ttl_seconds")) {
            change = change.withTtl(
                    Duration.ofSeconds(arguments.get("ttl_seconds").longValue()));
        }
        WriteResult result = memory.applyChange(memory.addEmbedding(change, text, readTags(arguments)));
        return JSON.createObjectNode().put("id", id).put("version", result.index());
    }

    private JsonNode recallMemories(JsonNode arguments) {
        String queryText = arguments.path("query").asText();
        boolean isList = SemanticMemory.isBlank(queryText);
        List<String> tags = readTags(arguments);
        Query query =
                isList ? Query.list().withTags(tags.toArray(String[]::new)) : memory.createSearch(queryText, tags);
        if (arguments.has("filter")) {
            query = query.withFilter(arguments.get("filter").toString());
        }
        if (arguments.has("limit")) {
            query = query.withLimit(arguments.get("limit").intValue());
        }
        ObjectNode result = JSON.createObjectNode();
        result.putArray("memories")
                .addAll(memory.runQuery(query.withAllFields()).memories().stream()
                        .map(MemoryTools::encodeMemory)
                        .toList());
        long unsearchableCount = isList ? 0 : memory.countUnsearchable();
        if (unsearchableCount > 0) {
            result.put(
                    "warning",
                    "memories not searched, because this model has not embedded them: " + unsearchableCount
                            + ". A recall without a query lists them, and `relaymem mcp --reindex` embeds them.");
        }
        return result;
    }

    private JsonNode forgetMemory(JsonNode arguments) {
        WriteResult result =
                memory.applyChange(Change.forget(arguments.get("id").asText()));
        return JSON.createObjectNode().put("forgotten", result.count() > 0);
    }

    private static JsonNode encodeMemory(Memory recalled) {
        return MemoryJson.encodeMemory(recalled)
                .putPOJO("tags", SemanticMemory.removeModelTags(recalled.tags()))
                .without("vector");
    }

    private static List<String> readTags(JsonNode arguments) {
        return arguments.path("tags").valueStream().map(JsonNode::asText).toList();
    }

    private static CallToolResult createError(String message) {
        return CallToolResult.builder().isError(true).addTextContent(message).build();
    }
}
