package io.relaymem.mcp;

import static io.relaymem.mcp.MemoryTools.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.relaymem.api.RequestException;
import io.relaymem.api.parse.RequestErrors;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The tools that {@code tools.json} describes. It validates the arguments of a call against those schemas. */
final class ToolCatalog {
    private static final int MAX_ERROR_LENGTH = 2_000;

    private final JsonNode descriptions;
    private final Map<String, Schema> schemasByName = new HashMap<>();
    private final Supplier<MemoryTools> tools;

    /** {@code tools} may throw while the cluster is down, which fails only that call. */
    ToolCatalog(Supplier<MemoryTools> tools) throws IOException {
        this.tools = tools;
        try (InputStream input = ToolCatalog.class.getResourceAsStream("tools.json")) {
            descriptions = JSON.readTree(input);
        }
        SchemaRegistry registry = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
        for (JsonNode tool : descriptions) {
            schemasByName.put(tool.get("name").asText(), registry.getSchema(tool.get("inputSchema")));
        }
    }

    static ObjectNode createError(String message) {
        return createResult(Ascii.truncate(message, MAX_ERROR_LENGTH, "..."), /* isError= */ true);
    }

    JsonNode getDescriptions() {
        return descriptions;
    }

    /** A failure becomes a tool result, not a protocol error, so that the agent can read it and correct its call. */
    ObjectNode callTool(String name, JsonNode givenArguments) {
        Schema schema = schemasByName.get(name);
        if (schema == null) {
            throw new RpcException(RpcException.INVALID_PARAMS, "unknown tool " + RequestErrors.quoteValue(name));
        }
        JsonNode arguments =
                givenArguments.isMissingNode() || givenArguments.isNull() ? JSON.createObjectNode() : givenArguments;
        // Hosts send null for an optional argument.
        arguments.properties().removeIf(argument -> argument.getValue().isNull());
        List<?> violations = schema.validate(arguments);
        if (!violations.isEmpty()) {
            return createError("INVALID_ARGUMENT: " + violations);
        }
        try {
            return createResult(tools.get().runTool(name, arguments).toString(), /* isError= */ false);
        } catch (RequestException e) {
            return createError(e.getCode() + ": " + e.getMessage());
        } catch (IllegalStateException | IllegalArgumentException e) {
            return createError(String.valueOf(e.getMessage()));
        }
    }

    private static ObjectNode createResult(String text, boolean isError) {
        ObjectNode result = JSON.createObjectNode();
        result.putArray("content").addObject().put("type", "text").put("text", text);
        return result.put("isError", isError);
    }
}
