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

/** An OpenAI-compatible embedding endpoint on loopback. Component {@code c} counts the letter {@code 'a' + c}. */
final class MockEmbeddingEndpoint implements AutoCloseable {
    static final String API_KEY = "test-key";
    static final String MODEL_NAME = "letter-counts";

    /** A text for which the endpoint answers with an error. */
    static final String REFUSED_TEXT = "refused";

    private static final int DIMENSION = 1_536;
    private static final ObjectMapper JSON = new ObjectMapper();

    private final HttpServer server;

    MockEmbeddingEndpoint() throws IOException {
        server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                0,
                "/v1/embeddings",
                MockEmbeddingEndpoint::handleRequest);
        server.start();
    }

    String getBaseUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/v1";
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            JsonNode request = JSON.readTree(exchange.getRequestBody());
            String text = request.at("/input/0").asText();
            boolean isAccepted =
                    ("Bearer " + API_KEY).equals(exchange.getRequestHeaders().getFirst("Authorization"))
                            && request.path("model").asText().equals(MODEL_NAME)
                            && !text.equals(REFUSED_TEXT);
            byte[] body = (isAccepted
                            ? encodeEmbedding(text)
                            : "{\"error\":{\"message\":\"the mock refuses this request\"}}")
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(isAccepted ? 200 : 400, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static String encodeEmbedding(String text) {
        float[] vector = new float[DIMENSION];
        text.chars().filter(letter -> letter >= 'a' && letter <= 'z').forEach(letter -> vector[letter - 'a']++);
        return "{\"data\":[{\"index\":0,\"embedding\":" + Arrays.toString(vector) + "}]}";
    }
}
