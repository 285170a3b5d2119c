package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An OpenAI-compatible embedding endpoint on loopback. Component {@code c} counts the letter {@code 'a' + c}. */
final class MockEmbeddingEndpoint implements AutoCloseable {
    private static final String API_KEY = "test-key";
    private static final String MODEL_NAME = "letter-counts";

    static final Map<String, String> ENVIRONMENT = Map.of("RELAYMEM_EMBEDDING_API_KEY", API_KEY);

    /** Further characters are ignored, without an error. */
    static final int MAX_INPUT_LENGTH = 500;

    /** A text for which the endpoint answers with an error. */
    static final String REFUSED_TEXT = "refused";

    private static final int DIMENSION = 1_536;
    private static final ObjectMapper JSON = new ObjectMapper();

    record Refusal(int status, @Nullable String retryAfter) {}

    private final HttpServer server;
    private volatile Function<String, @Nullable Refusal> interceptor = _ -> null;

    MockEmbeddingEndpoint() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/v1/embeddings", this::handleRequest);
        server.start();
    }

    /** {@code interceptor} receives each text before the answer, and returns null to accept it. */
    void setInterceptor(Function<String, @Nullable Refusal> interceptor) {
        this.interceptor = interceptor;
    }

    String[] listOptions() {
        return new String[] {
            "--embedding-url=http://127.0.0.1:" + server.getAddress().getPort() + "/v1",
            "--embedding-model=" + MODEL_NAME
        };
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            JsonNode request = JSON.readTree(exchange.getRequestBody());
            String text = request.at("/input/0").asText();
            boolean isAccepted =
                    ("Bearer " + API_KEY).equals(exchange.getRequestHeaders().getFirst("Authorization"))
                            && request.path("model").asText().equals(MODEL_NAME)
                            && !text.equals(REFUSED_TEXT);
            Refusal refusal = isAccepted ? interceptor.apply(text) : new Refusal(400, null);
            byte[] body = (refusal == null
                            ? encodeEmbedding(text.substring(0, Math.min(text.length(), MAX_INPUT_LENGTH)))
                            : "{\"error\":{\"message\":\"the mock refuses this request\"}}")
                    .getBytes(UTF_8);
            if (refusal != null && refusal.retryAfter() != null) {
                exchange.getResponseHeaders().set("Retry-After", refusal.retryAfter());
            }
            // On a reused connection, the body would wait 40 ms for the acknowledgement of the headers.
            exchange.getResponseHeaders().set("Connection", "close");
            exchange.sendResponseHeaders(refusal == null ? 200 : refusal.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static String encodeEmbedding(String text) {
        float[] vector = new float[DIMENSION];
        text.chars().filter(letter -> letter >= 'a' && letter <= 'z').forEach(letter -> vector[letter - 'a']++);
        return "{\"data\":[{\"index\":0,\"embedding\":" + Arrays.toString(vector) + "}]}";
    }
}
