package io.relaymem.server.http;

import io.relaymem.api.RequestException;
import io.relaymem.server.connection.ClientConnection;
import io.relaymem.server.loop.IoLoop;
import io.relaymem.server.reply.ReplyQueue;
import io.relaymem.server.security.ClientIdentity;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request to an operator endpoint, whose response may follow later. Use it only on its connection's loop. */
final class HttpExchange {
    /** A cache may otherwise reuse the response to a GET, and so report a former leader or a dead node as healthy. */
    private static final String NO_STORE_HEADER = "Cache-Control: no-store\r\n";

    private final ClientConnection connection;
    private final IoLoop loop;
    private final HttpFormat format;
    private final ReplyQueue.Slot slot;
    private boolean omitsBody;
    private @Nullable String bearerToken;

    HttpExchange(ClientConnection connection, IoLoop loop, HttpFormat format) {
        this.connection = connection;
        this.loop = loop;
        this.format = format;
        slot = connection.reserveReply(format);
    }

    /** Returns the request's token, for an endpoint that calls other nodes on its behalf. */
    @Nullable
    String getBearerToken() {
        return bearerToken;
    }

    void setBearerToken(@Nullable String token) {
        bearerToken = token;
    }

    IoLoop getLoop() {
        return loop;
    }

    ClientIdentity getIdentity() {
        return connection.getIdentity();
    }

    /** Makes {@link #sendJson} send only its status code. */
    void omitBody() {
        omitsBody = true;
    }

    /** Starts {@code command} on {@code replicaLoop}, and passes its outcome to {@code handler} on this exchange's loop. */
    <T> void runCommand(IoLoop replicaLoop, Consumer<Consumer<T>> command, BiConsumer<HttpExchange, T> handler) {
        replicaLoop.execute(() -> command.accept(outcome -> loop.execute(() -> handler.accept(this, outcome))));
    }

    void sendResponse(int status, String headers, String body) {
        connection.completeReply(
                slot, buffer -> format.encodeResponse(buffer, status, headers + NO_STORE_HEADER, body));
    }

    void sendBytes(String headers, byte[] body) {
        connection.completeReply(slot, buffer -> {
            buffer.write(body);
            format.finishResponse(buffer, 200, headers);
        });
    }

    void sendJson(int status, String json) {
        sendResponse(status, HttpFormat.JSON_HEADERS, omitsBody ? "" : json + "\n");
    }

    void sendError(RequestException error) {
        connection.completeWithError(slot, format, error);
    }
}
