package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.modelcontextprotocol.json.McpJsonMapper;
import io.modelcontextprotocol.spec.McpSchema;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Passes on the lines that are JSON-RPC messages and answers the others, at which the SDK would end the session. */
final class MessageFilter extends InputStream {
    private static final int MAX_OPEN_REQUEST_COUNT = 128;
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

    private final Semaphore requestPermits = new Semaphore(MAX_OPEN_REQUEST_COUNT);
    private final McpJsonMapper mapper;
    private final BufferedReader lines;
    private final PrintStream output;
    private boolean isInitializeReceived;
    private volatile boolean isDrained;
    private ByteArrayInputStream message = new ByteArrayInputStream(new byte[0]);

    MessageFilter(McpJsonMapper mapper, InputStream input, PrintStream output) {
        this.mapper = mapper;
        // Each line is decoded by itself, so that an invalid one does not end the session.
        this.lines = new BufferedReader(new InputStreamReader(input, ISO_8859_1));
        this.output = output;
    }

    @Override
    public int read() throws IOException {
        return waitForMessage().read();
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        return waitForMessage().read(target, offset, length);
    }

    /** Returns whether the input has ended and every request has been answered. */
    boolean isDrained() {
        return isDrained;
    }

    /** Replaces the SDK's output queue, which fails when several threads use it at once. */
    void writeMessage(McpSchema.JSONRPCMessage outgoing) throws IOException {
        writeLine(mapper.writeValueAsString(outgoing));
        if (outgoing instanceof McpSchema.JSONRPCResponse) {
            requestPermits.release();
        }
    }

    /** Returns the rest of the current message, or the next one. It is empty once the input has ended and been answered. */
    private InputStream waitForMessage() throws IOException {
        while (message.available() == 0 && !isDrained) {
            String line = lines.readLine();
            if (line == null) {
                isDrained = Uninterruptibles.tryAcquireUninterruptibly(
                        requestPermits, MAX_OPEN_REQUEST_COUNT, DRAIN_TIMEOUT);
                break;
            }
            acceptLine(ISO_8859_1.encode(line));
        }
        return message;
    }

    /** Hosts send null for an optional argument. */
    private static JsonNode removeNullArguments(JsonNode request) {
        if (request.at("/params/arguments") instanceof ObjectNode arguments) {
            arguments.properties().removeIf(argument -> argument.getValue().isNull());
        }
        return request;
    }

    private void acceptLine(ByteBuffer line) {
        try {
            String text = UTF_8.newDecoder().decode(line).toString().replaceFirst("^\uFEFF", "");
            if (text.isBlank()) {
                return;
            }
            if (McpSchema.deserializeJsonRpcMessage(mapper, text) instanceof McpSchema.JSONRPCRequest request) {
                isInitializeReceived |= McpSchema.METHOD_INITIALIZE.equals(request.method());
                if (!isInitializeReceived) {
                    sendError(
                            request.id(),
                            McpSchema.ErrorCodes.METHOD_NOT_FOUND,
                            "the first request must be initialize, of revision 2025-11-25 or earlier");
                    return;
                }
                text = MemoryTools.JSON
                        .writer()
                        .with(JsonWriteFeature.ESCAPE_NON_ASCII)
                        .writeValueAsString(removeNullArguments(MemoryTools.JSON.readTree(text)));
                requestPermits.acquireUninterruptibly();
            }
            message = new ByteArrayInputStream((text + "\n").getBytes(UTF_8));
        } catch (IOException _) {
            sendError(null, McpSchema.ErrorCodes.PARSE_ERROR, "each line must be one JSON object in UTF-8");
        } catch (RuntimeException _) {
            sendError(null, McpSchema.ErrorCodes.INVALID_REQUEST, "the line is not a JSON-RPC 2.0 message");
        }
    }

    private void sendError(@Nullable Object id, int code, String description) {
        ObjectNode response =
                JsonNodeFactory.instance.objectNode().put("jsonrpc", "2.0").putPOJO("id", id);
        response.putObject("error").put("code", code).put("message", description);
        writeLine(response.toString());
    }

    private void writeLine(String line) {
        synchronized (output) {
            output.writeBytes((line + "\n").getBytes(UTF_8));
            output.flush();
        }
    }
}
