package io.relaymem.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.relaymem.api.ErrorCode;
import io.relaymem.config.NodeAddress;
import io.relaymem.server.reply.ReplyBuffer;
import io.relaymem.server.reply.ReplyFormat;
import java.nio.charset.StandardCharsets;

/**
 * The HTTP encoding of one request's response.
 *
 * @param headOnly whether the body is omitted, as for a HEAD request
 */
record HttpFormat(boolean keepAlive, boolean headOnly) implements ReplyFormat {
    static final String JSON_HEADERS = "Content-Type: application/json\r\n";

    /** Encodes a response. {@code headers} are lines that each end with CRLF. */
    void encodeResponse(ReplyBuffer buffer, int status, String headers, String body) {
        buffer.writeText(body);
        finishResponse(buffer, status, headers);
    }

    /** Makes the content of {@code buffer} the body of a response. */
    void finishResponse(ReplyBuffer buffer, int status, String headers) {
        String head = "HTTP/1.1 " + status + " "
                + HttpResponseStatus.valueOf(status).reasonPhrase() + "\r\n" + headers
                + "Content-Length: " + buffer.getByteCount() + "\r\nX-Content-Type-Options: nosniff\r\nConnection: "
                + (keepAlive ? "keep-alive" : "close") + "\r\n\r\n";
        if (headOnly) {
            buffer.clear();
        }
        buffer.setPrefix(head.getBytes(StandardCharsets.ISO_8859_1));
    }

    @Override
    public boolean isOrdered() {
        return true;
    }

    @Override
    public boolean isForwardable() {
        return true;
    }

    @Override
    public void encodeWriteResult(ReplyBuffer buffer, long epoch, long index, int count) {
        encodeResponse(
                buffer,
                200,
                JSON_HEADERS,
                "{\"epoch\":" + epoch + ",\"index\":" + index + ",\"count\":" + count + "}\n");
    }

    /** A forwardable write is redirected only if the leader changed before it was appended. */
    @Override
    public void encodeRedirect(ReplyBuffer buffer, byte[] namespace, NodeAddress leader) {
        encodeError(buffer, ErrorCode.NO_LEADER, "the leader changed to node " + leader.id());
    }

    @Override
    public void encodeError(ReplyBuffer buffer, ErrorCode code, String message) {
        String headers =
                code == ErrorCode.UNAUTHENTICATED ? JSON_HEADERS + "WWW-Authenticate: Bearer\r\n" : JSON_HEADERS;
        encodeResponse(buffer, code.getHttpStatus(), headers, formatError(code, message));
    }

    @Override
    public RecallEncoder createRecallEncoder(ReplyBuffer buffer, boolean withVector) {
        return new JsonRecallEncoder(this, buffer, withVector);
    }

    static String formatError(ErrorCode code, String message) {
        return createErrorBody(code, message) + "\n";
    }

    static ObjectNode createErrorBody(ErrorCode code, String message) {
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        body.putObject("error")
                .put("code", code.name())
                .put("message", message)
                .put("retryable", code.isRetryable())
                .put("retry_after_ms", code.isRetryable() ? Integer.valueOf(RETRY_AFTER_MS) : null);
        return body;
    }
}
