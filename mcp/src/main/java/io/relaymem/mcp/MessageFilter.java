package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.modelcontextprotocol.json.McpJsonMapper;
import io.modelcontextprotocol.spec.McpSchema;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;

/** Passes on the lines that are JSON-RPC messages and answers the others, at which the SDK would end the session. */
final class MessageFilter extends InputStream {
    private final McpJsonMapper mapper;
    private final BufferedReader lines;
    private final PrintStream output;
    private ByteArrayInputStream message = new ByteArrayInputStream(new byte[0]);

    MessageFilter(McpJsonMapper mapper, InputStream input, PrintStream output) {
        this.mapper = mapper;
        this.lines = new BufferedReader(new InputStreamReader(input, UTF_8));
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

    /** Returns the rest of the current message, or the next one. It is empty at the end of the input. */
    private InputStream waitForMessage() throws IOException {
        for (String line; message.available() == 0 && (line = lines.readLine()) != null; ) {
            String text = line.startsWith("\uFEFF") ? line.substring(1) : line;
            if (!text.isBlank() && validateMessage(text)) {
                message = new ByteArrayInputStream((text + "\n").getBytes(UTF_8));
            }
        }
        return message;
    }

    private boolean validateMessage(String line) {
        try {
            McpSchema.deserializeJsonRpcMessage(mapper, line);
            return true;
        } catch (IOException _) {
            sendError(McpSchema.ErrorCodes.PARSE_ERROR, "each line must be one JSON object");
        } catch (RuntimeException _) {
            sendError(McpSchema.ErrorCodes.INVALID_REQUEST, "the line is not a JSON-RPC 2.0 message");
        }
        return false;
    }

    private void sendError(int code, String description) {
        ObjectNode response =
                JsonNodeFactory.instance.objectNode().put("jsonrpc", "2.0").putNull("id");
        response.putObject("error").put("code", code).put("message", description);
        // The SDK holds this monitor while it writes a message.
        synchronized (output) {
            output.println(response);
            output.flush();
        }
    }
}
