package io.relaymem.mcp;

import static io.relaymem.mcp.MemoryTools.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.api.parse.RequestErrors;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The methods of the Model Context Protocol. A request of the stateless revision names it in {@code _meta}. Earlier
 * revisions start with {@code initialize}. The Java SDK 2.2 has only those.
 */
final class McpProtocol {
    static final String CALL_METHOD = "tools/call";

    private static final String STATELESS_VERSION = "2026-07-28";
    private static final List<String> SESSION_VERSIONS =
            List.of("2025-11-25", "2025-06-18", "2025-03-26", "2024-11-05");
    private static final List<String> ALL_VERSIONS = Stream.concat(
                    Stream.of(STATELESS_VERSION), SESSION_VERSIONS.stream())
            .toList();
    private static final String VERSION_KEY = "io.modelcontextprotocol/protocolVersion";
    private static final String CAPABILITIES_KEY = "io.modelcontextprotocol/clientCapabilities";
    private static final Duration CACHE_LIFETIME = Duration.ofHours(1);
    private static final String INSTRUCTIONS =
            "Long-term memory. Recall before answering what may depend on earlier conversations, and remember lasting facts.";

    private final ToolCatalog catalog;
    private volatile boolean isInitialized;

    McpProtocol(ToolCatalog catalog) {
        this.catalog = catalog;
    }

    /** Adds the members that the stateless revision requires in every result. Earlier ones allow them. */
    static ObjectNode completeResult(ObjectNode result) {
        result.put("resultType", "complete")
                .putObject("_meta")
                .set("io.modelcontextprotocol/serverInfo", describeServer());
        return result;
    }

    /** Returns whether a request with {@code parameters} names its revision, or follows {@code initialize}. */
    boolean isAcceptable(JsonNode parameters) {
        return isInitialized || parameters.path("_meta").has(VERSION_KEY);
    }

    /** Returns the result, or throws {@link RpcException}. */
    ObjectNode handleRequest(String method, JsonNode parameters) {
        if (method.equals("initialize")) {
            return initializeSession(parameters.path("protocolVersion").asText());
        }
        JsonNode metadata = parameters.path("_meta");
        if (metadata.has(VERSION_KEY)) {
            checkMetadata(metadata);
            ObjectNode result = method.equals("server/discover")
                    ? describeCapabilities().putPOJO("supportedVersions", ALL_VERSIONS)
                    : handleToolRequest(method, parameters);
            if (!method.equals(CALL_METHOD)) {
                result.put("ttlMs", CACHE_LIFETIME.toMillis()).put("cacheScope", "public");
            }
            return completeResult(result);
        }
        if (method.equals("ping")) {
            return JSON.createObjectNode();
        }
        if (!isInitialized) {
            throw new RpcException(
                    RpcException.INVALID_PARAMS,
                    "the first request must be initialize, or each must have " + VERSION_KEY + " in _meta");
        }
        return handleToolRequest(method, parameters);
    }

    private ObjectNode initializeSession(String requestedVersion) {
        isInitialized = true;
        return describeCapabilities()
                .put(
                        "protocolVersion",
                        SESSION_VERSIONS.contains(requestedVersion) ? requestedVersion : SESSION_VERSIONS.getFirst())
                .set("serverInfo", describeServer());
    }

    private ObjectNode handleToolRequest(String method, JsonNode parameters) {
        return switch (method) {
            case "tools/list" -> JSON.createObjectNode().set("tools", catalog.getDescriptions());
            case CALL_METHOD -> catalog.callTool(parameters.path("name").asText(), parameters.path("arguments"));
            default ->
                throw new RpcException(
                        RpcException.METHOD_NOT_FOUND, "unknown method " + RequestErrors.quoteValue(method));
        };
    }

    private static void checkMetadata(JsonNode metadata) {
        JsonNode version = metadata.get(VERSION_KEY);
        if (version.isTextual() && !ALL_VERSIONS.contains(version.asText())) {
            RpcException refusal =
                    new RpcException(RpcException.UNSUPPORTED_PROTOCOL_VERSION, "unsupported protocol version");
            refusal.getError()
                    .putObject("data")
                    .putPOJO("supported", ALL_VERSIONS)
                    .set("requested", version);
            throw refusal;
        }
        if (!version.isTextual() || !metadata.path(CAPABILITIES_KEY).isObject()) {
            throw new RpcException(
                    RpcException.INVALID_PARAMS,
                    "_meta must have the string " + VERSION_KEY + " and the object " + CAPABILITIES_KEY);
        }
    }

    private static ObjectNode describeCapabilities() {
        ObjectNode result = JSON.createObjectNode().put("instructions", INSTRUCTIONS);
        result.putObject("capabilities").putObject("tools").put("listChanged", false);
        return result;
    }

    private static ObjectNode describeServer() {
        String version = McpProtocol.class.getPackage().getImplementationVersion();
        return JSON.createObjectNode()
                .put("name", "relaymem")
                .put("version", Objects.requireNonNullElse(version, "unpackaged"));
    }
}
