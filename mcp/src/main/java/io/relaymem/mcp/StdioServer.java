package io.relaymem.mcp;

import static io.relaymem.mcp.MemoryTools.JSON;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.io.SequenceInputStream;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** JSON-RPC with one message on each line. Tool calls run concurrently, and no line ends the session. */
final class StdioServer {
    private static final int MAX_OPEN_CALL_COUNT = 128;
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

    private final Semaphore callPermits = new Semaphore(MAX_OPEN_CALL_COUNT);
    private final Map<JsonNode, AtomicBoolean> cancellationsById = new ConcurrentHashMap<>();
    private final McpProtocol protocol;
    private final LineReader lines;
    private final PrintStream output;

    StdioServer(McpProtocol protocol, InputStream input, PrintStream output) {
        this.protocol = protocol;
        this.lines = new LineReader(input);
        this.output = output;
    }

    /** Returns once the input has ended and every request has been answered. */
    void serveRequests() throws IOException, InterruptedException {
        while (lines.startLine()) {
            try {
                byte[] line = lines.readBoundedLine();
                if (line.length > LineReader.MAX_LINE_BYTES) {
                    refuseLargeMessage(new SequenceInputStream(new ByteArrayInputStream(line), lines));
                } else {
                    acceptLine(LineReader.decodeLine(line));
                }
            } catch (JsonProcessingException | CharacterCodingException _) {
                sendError(RpcException.PARSE_ERROR, "each line must be one JSON object in UTF-8");
            }
        }
        if (!callPermits.tryAcquire(MAX_OPEN_CALL_COUNT, DRAIN_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
            throw new IllegalStateException("the session ended with unanswered requests");
        }
    }

    private void acceptLine(String line) throws JsonProcessingException, InterruptedException {
        JsonNode message = JSON.reader()
                .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readTree(line);
        if (message.isMissingNode() || message.has("result") || message.has("error")) {
            return;
        }
        JsonNode id = message.path("id");
        String method = message.path("method").textValue();
        JsonNode parameters = message.path("params");
        if (method == null
                || !message.path("jsonrpc").asText().equals("2.0")
                || !(isValidId(id) || id.isMissingNode())) {
            writeResponse(createResponse(id, () -> {
                throw new RpcException(RpcException.INVALID_REQUEST, "the line is not a JSON-RPC 2.0 message");
            }));
        } else if (id.isMissingNode()) {
            acceptNotification(method, parameters);
        } else if (method.equals(McpProtocol.CALL_METHOD) && protocol.isAcceptable(parameters)) {
            startCall(id, parameters);
        } else {
            writeResponse(createResponse(id, () -> protocol.handleRequest(method, parameters)));
        }
    }

    private void acceptNotification(String method, JsonNode parameters) {
        AtomicBoolean isCancelled = cancellationsById.get(parameters.path("requestId"));
        if (method.equals("notifications/cancelled") && isCancelled != null) {
            isCancelled.set(true);
        }
    }

    /** A cancelled call runs to its end, so that no write is left incomplete, but gets no response. */
    private void startCall(JsonNode id, JsonNode parameters) throws InterruptedException {
        callPermits.acquire();
        AtomicBoolean isCancelled = new AtomicBoolean();
        cancellationsById.put(id, isCancelled);
        Thread.ofPlatform().daemon().name("relaymem-tool-call").start(() -> {
            try {
                ObjectNode response =
                        createResponse(id, () -> protocol.handleRequest(McpProtocol.CALL_METHOD, parameters));
                cancellationsById.remove(id, isCancelled);
                if (!isCancelled.get()) {
                    writeResponse(response);
                }
            } finally {
                callPermits.release();
            }
        });
    }

    /** The id may be the last member, so the parser skips through the whole message. */
    private void refuseLargeMessage(InputStream message) throws IOException {
        ObjectNode members = JSON.createObjectNode();
        try (JsonParser parser = JSON.createParser(message)) {
            boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
            while (isObject && parser.nextToken() == JsonToken.FIELD_NAME) {
                String name = parser.currentName();
                if (parser.nextToken().isScalarValue() && (name.equals("id") || name.equals("method"))) {
                    members.set(name, parser.readValueAsTree());
                }
                parser.skipChildren();
            }
        }
        String reason = "a message must have at most " + LineReader.MAX_LINE_BYTES + " bytes";
        writeResponse(createResponse(members.path("id"), () -> {
            if (members.has("id") && members.path("method").asText().equals(McpProtocol.CALL_METHOD)) {
                return McpProtocol.completeResult(ToolCatalog.createError("TOO_LARGE: " + reason));
            }
            throw new RpcException(RpcException.INVALID_REQUEST, reason);
        }));
    }

    private void sendError(int code, String message) {
        writeResponse(createResponse(MissingNode.getInstance(), () -> {
            throw new RpcException(code, message);
        }));
    }

    private static ObjectNode createResponse(JsonNode id, Supplier<ObjectNode> computeResult) {
        ObjectNode response = JSON.createObjectNode().put("jsonrpc", "2.0");
        if (isValidId(id)) {
            response.set("id", id);
        }
        try {
            return response.set("result", computeResult.get());
        } catch (RpcException e) {
            return response.set("error", e.getError());
        } catch (RuntimeException e) {
            return response.set("error", new RpcException(RpcException.INTERNAL_ERROR, e.toString()).getError());
        }
    }

    private static boolean isValidId(JsonNode id) {
        return id.isTextual() || id.isNumber();
    }

    private synchronized void writeResponse(ObjectNode response) {
        output.writeBytes((response + "\n").getBytes(UTF_8));
        output.flush();
    }
}
