package io.relaymem.verification.transport;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.verification.history.Attempt;
import io.relaymem.verification.history.Call;
import io.relaymem.verification.history.HistoryClock;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.history.Protocol;
import io.relaymem.verification.history.Reply;
import io.relaymem.verification.history.ViewSample;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends each call as one HTTP request on its own thread, and samples status and health. */
public final class HttpChannel implements NodeChannel {
    private static final int WINDOW_SIZE = 32;

    private record Response(int statusCode, String body) {}

    private final ClusterNode node;
    private final HistoryWriter history;

    /** A virtual thread that is next in line for a monitor, but has no carrier, would block the RESP readers too. */
    private final ExecutorService executor = Executors.newCachedThreadPool();

    private final AtomicInteger inFlightCount = new AtomicInteger();
    private volatile long reconnectTime;

    HttpChannel(ClusterNode node, HistoryWriter history) {
        this.node = node;
        this.history = history;
    }

    @Override
    public boolean hasCapacity() {
        return inFlightCount.get() < WINDOW_SIZE && HistoryClock.getMicros() >= reconnectTime;
    }

    @Override
    public int getInFlightCount() {
        return inFlightCount.get();
    }

    @Override
    public void send(Call call, Consumer<Reply> callback) {
        inFlightCount.incrementAndGet();
        executor.execute(() -> {
            callback.accept(executeCall(call));
            inFlightCount.decrementAndGet();
        });
    }

    private Reply executeCall(Call call) {
        JsonCodec.JsonRequest json = JsonCodec.encodeCall(call);
        byte[] body = json.body().toString().getBytes(StandardCharsets.UTF_8);
        history.beginAttempt(node.id(), Protocol.HTTP, call);
        long start = HistoryClock.getMicros();
        Reply reply;
        try {
            Response response = executeRequest("/v1/" + json.operation(), body);
            reply = JsonCodec.decodeReply(call, response.statusCode(), response.body());
        } catch (ConnectException e) {
            reconnectTime = HistoryClock.getMicros() + RECONNECT_DELAY_MICROS;
            return NOT_SENT;
        } catch (IOException e) {
            reply = new Reply.Missing(e.toString());
        }
        history.append(new Attempt(node.id(), Protocol.HTTP, 0, 0, start, HistoryClock.getMicros(), call, reply));
        return reply;
    }

    /** Records and returns the node's health or status; empty if the node is unreachable. */
    public Optional<ViewSample> sampleView(boolean health) {
        long start = HistoryClock.getMicros();
        try {
            Response response = executeRequest(health ? "/health" : "/v1/status", null);
            ViewSample sample = decodeSample(health, start, response);
            history.append(sample);
            return Optional.of(sample);
        } catch (JsonProcessingException e) {
            throw new IllegalStateException("node " + node.id() + " returned a status or health that is not JSON", e);
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private ViewSample decodeSample(boolean health, long start, Response response) throws JsonProcessingException {
        JsonNode json = JsonCodec.MAPPER.readTree(response.body());
        ViewSample.View view = new ViewSample.View(
                json.required("phase").asText(),
                json.required("owner").asText(),
                json.required("epoch").asLong(),
                json.required("leader").asInt(),
                json.required("accepts_writes").asBoolean(),
                health
                        ? response.statusCode() == 200
                        : json.required("serves_recalls").asBoolean());
        JsonNode fence = json.path("fence");
        return new ViewSample(
                node.id(),
                health,
                start,
                HistoryClock.getMicros(),
                JsonCodec.getLong(json, "view_version"),
                view,
                fence.isObject()
                        ? new ViewSample.Fence(JsonCodec.getLong(fence, "epoch"), JsonCodec.getLong(fence, "index"))
                        : null);
    }

    /** Sends a POST, or a GET without {@code body}. The streaming mode disables the JDK's silent retry of a POST. */
    private Response executeRequest(String path, byte @Nullable [] body) throws IOException {
        URI uri = URI.create("http://" + node.formatHttpAddress() + path);
        HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout((int) REPLY_TIMEOUT.toMillis());
        connection.setReadTimeout((int) REPLY_TIMEOUT.toMillis());
        if (body != null) {
            connection.setRequestProperty("Content-Type", "application/json");
            connection.setFixedLengthStreamingMode(body.length);
            connection.setDoOutput(true);
            connection.getOutputStream().write(body);
        }
        int statusCode = connection.getResponseCode();
        try (InputStream input = statusCode < HttpURLConnection.HTTP_BAD_REQUEST
                ? connection.getInputStream()
                : connection.getErrorStream()) {
            return new Response(
                    statusCode, input == null ? "" : new String(input.readAllBytes(), StandardCharsets.UTF_8));
        }
    }

    @Override
    public void close() {

        executor.shutdownNow();
        executor.close();
    }
}
