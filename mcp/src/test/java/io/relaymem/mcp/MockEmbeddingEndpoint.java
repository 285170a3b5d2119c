package io.relaymem.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.relaymem.mcp.embedding.Embedder;
import io.relaymem.mcp.embedding.EndpointClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    record Refusal(int status, @Nullable String retryAfter, String body) {
        Refusal(int status, @Nullable String retryAfter) {
            this(status, retryAfter, "{\"error\":{\"message\":\"the mock refuses this request\"}}");
        }
    }

    /** The path and query, and the texts, of each request. */
    final List<String> targets = new CopyOnWriteArrayList<>();

    final List<List<String>> batches = new CopyOnWriteArrayList<>();

    volatile int maxBatchSize = Integer.MAX_VALUE;
    volatile int maxInputLength = MAX_INPUT_LENGTH;

    /** The norm of the noise that is added to a unit vector, and its seed for a text. */
    volatile double noiseNorm;

    volatile ToLongFunction<String> noiseSeed = String::hashCode;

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
        return new String[] {"--embedding-url=" + formatUrl("/v1"), "--embedding-model=" + MODEL_NAME};
    }

    /** Returns an embedder in this process, whose base URL has the path and query {@code target}. */
    Embedder connectEmbedder(String target) {
        return Embedder.connectEndpoint(
                new EndpointClient(formatUrl(target), MODEL_NAME, API_KEY, Duration.ofMinutes(1)), 64);
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            JsonNode request = JSON.readTree(exchange.getRequestBody());
            List<String> texts =
                    request.get("input").valueStream().map(JsonNode::asText).toList();
            targets.add(exchange.getRequestURI().toString());
            batches.add(texts);
            boolean isAccepted =
                    ("Bearer " + API_KEY).equals(exchange.getRequestHeaders().getFirst("Authorization"))
                            && request.path("model").asText().equals(MODEL_NAME)
                            && !texts.contains(REFUSED_TEXT)
                            && texts.size() <= maxBatchSize;
            Refusal refusal = isAccepted
                    ? texts.stream()
                            .map(interceptor)
                            .filter(Objects::nonNull)
                            .findFirst()
                            .orElse(null)
                    : new Refusal(400, null);
            byte[] body = (refusal == null ? encodeEmbeddings(texts) : refusal.body()).getBytes(UTF_8);
            if (refusal != null && refusal.retryAfter() != null) {
                exchange.getResponseHeaders().set("Retry-After", refusal.retryAfter());
            }
            // On a reused connection, the body would wait 40 ms for the acknowledgement of the headers.
            exchange.getResponseHeaders().set("Connection", "close");
            exchange.sendResponseHeaders(refusal == null ? 200 : refusal.status(), body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private String formatUrl(String target) {
        return "http://127.0.0.1:" + server.getAddress().getPort() + target;
    }

    /** Only {@code index} tells the order, which is reversed. */
    private String encodeEmbeddings(List<String> texts) {
        return IntStream.iterate(texts.size() - 1, index -> index >= 0, index -> index - 1)
                .mapToObj(index ->
                        "{\"index\":" + index + ",\"embedding\":" + Arrays.toString(embedText(texts.get(index))) + "}")
                .collect(Collectors.joining(",", "{\"data\":[", "]}"));
    }

    private float[] embedText(String text) {
        float[] vector = new float[DIMENSION];
        text.chars()
                .limit(maxInputLength)
                .filter(letter -> letter >= 'a' && letter <= 'z')
                .forEach(letter -> vector[letter - 'a']++);
        double meanSquare = IntStream.range(0, DIMENSION)
                        .mapToDouble(index -> vector[index] * vector[index])
                        .sum()
                / DIMENSION;
        Random random = new Random(noiseSeed.applyAsLong(text));
        for (int index = 0; index < DIMENSION; index++) {
            vector[index] += (float) (noiseNorm * Math.sqrt(meanSquare) * random.nextGaussian());
        }
        return vector;
    }
}
