package io.relaymem.mcp.embedding;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Strings;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client of an OpenAI-compatible embedding endpoint. It sends no request before the time of a {@code
 * Retry-After} header, which LangChain4j's client does not expose.
 */
public final class EndpointClient {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration MIN_BACKOFF = Duration.ofMillis(250);
    private static final int MAX_BACKOFF_DOUBLINGS = 7;
    private static final int MAX_SERVER_ERROR_RETRIES = 2;
    private static final int MAX_RESPONSE_BYTES = 16 << 20;
    private static final int MAX_QUOTED_LENGTH = 300;
    private static final int OK = 200;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final int FIRST_SERVER_ERROR = 500;
    private static final Set<Integer> INPUT_REFUSALS = Set.of(400, 413, 422, 500);
    private static final Set<Integer> TRANSIENT_CLIENT_ERRORS = Set.of(408, 409);

    /** OpenAI sends these with status 429, but no delay ends them. */
    private static final String EXHAUSTED_QUOTA_MARKER = "insufficient_quota";

    private static final String LARGE_REQUEST_MARKER = "Request too large";

    private static final ObjectMapper JSON = new ObjectMapper();

    /** Some servers refuse the upgrade request of cleartext HTTP/2. */
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final AtomicLong nextRequestNanos = new AtomicLong(System.nanoTime());
    private final URI url;
    private final String modelName;
    private final @Nullable String apiKey;
    private final Duration retryTimeout;

    /** A text fails at once if its next attempt would start more than {@code retryTimeout} after its submission. */
    public EndpointClient(String baseUrl, String modelName, @Nullable String apiKey, Duration retryTimeout) {
        this.url = EndpointUrls.resolveUrl(baseUrl);
        this.modelName = modelName;
        this.apiKey = apiKey;
        this.retryTimeout = retryTimeout;
    }

    String getModelName() {
        return modelName;
    }

    /** Returns the vectors of {@code texts} from one request, in their order. */
    List<float[]> fetchVectors(List<String> texts) {
        HttpResponse<String> response = sendWithRetries(createRequest(texts));
        int status = response.statusCode();
        if (status == OK) {
            return parseVectors(response, texts.size());
        }
        String message = describeFailure(describeResponse(response) + suggestCause(status));
        if (status == TOO_MANY_REQUESTS && response.body().contains(EXHAUSTED_QUOTA_MARKER)) {
            throw new RateLimitException(message);
        }
        throw status == TOO_MANY_REQUESTS || INPUT_REFUSALS.contains(status)
                ? new InputRefusedException(message)
                : new EmbeddingException(message);
    }

    private HttpResponse<String> sendWithRetries(HttpRequest request) {
        long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        String lastRefusal = "an earlier request was refused";
        try {
            for (int retryCount = 0; ; retryCount++) {
                waitUntilAllowed(deadlineNanos, lastRefusal);
                HttpResponse<String> response = sendRequest(request, /* mayRepeat= */ true);
                int status = response.statusCode();
                if (!isTransient(response)) {
                    return response;
                }
                Optional<Duration> retryAfter = parseRetryAfter(response);
                if (status != TOO_MANY_REQUESTS && retryAfter.isEmpty() && retryCount >= MAX_SERVER_ERROR_RETRIES) {
                    return response;
                }
                Duration delay = retryAfter
                        .filter(Duration::isPositive)
                        .orElse(MIN_BACKOFF.multipliedBy(1L << Math.min(retryCount, MAX_BACKOFF_DOUBLINGS)));
                nextRequestNanos.accumulateAndGet(System.nanoTime() + delay.toNanos(), Math::max);
                lastRefusal = describeResponse(response);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new EmbeddingException(describeFailure("interrupted"), e);
        }
    }

    private void waitUntilAllowed(long deadlineNanos, String lastRefusal) throws InterruptedException {
        for (long allowedNanos; (allowedNanos = nextRequestNanos.get()) - System.nanoTime() > 0; ) {
            Duration delay = Duration.ofNanos(allowedNanos - System.nanoTime());
            if (allowedNanos - deadlineNanos > 0) {
                throw new RateLimitException(
                        describeFailure(lastRefusal + "; retry after " + (delay.toSeconds() + 1) + " s"));
            }
            Thread.sleep(delay);
        }
    }

    private HttpRequest createRequest(List<String> texts) {
        JsonNode body = JSON.createObjectNode().put("model", modelName).putPOJO("input", texts);
        HttpRequest.Builder request = HttpRequest.newBuilder(url)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body.toString()));
        if (apiKey != null) {
            request.header("Authorization", "Bearer " + apiKey);
        }
        return request.build();
    }

    /** One repeat covers a pooled connection that the server has closed. */
    private HttpResponse<String> sendRequest(HttpRequest request, boolean mayRepeat) throws InterruptedException {
        Future<HttpResponse<String>> response =
                http.sendAsync(request, BodyHandlers.limiting(BodyHandlers.ofString(), MAX_RESPONSE_BYTES));
        try {
            return response.get(REQUEST_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            response.cancel(true);
            throw new EmbeddingException(describeFailure("no answer within " + REQUEST_TIMEOUT.toSeconds() + " s"), e);
        } catch (ExecutionException e) {
            if (mayRepeat) {
                return sendRequest(request, /* mayRepeat= */ false);
            }
            throw new EmbeddingException(describeFailure(String.valueOf(e.getCause())), e);
        }
    }

    /** The order of {@code data} is undefined if its elements have an {@code index}. */
    private List<float[]> parseVectors(HttpResponse<String> response, int expectedCount) {
        try {
            List<JsonNode> embeddings = JSON.readTree(response.body())
                    .path("data")
                    .valueStream()
                    .sorted(Comparator.comparingInt(
                            element -> element.path("index").asInt()))
                    .map(element -> element.path("embedding"))
                    .toList();
            if (embeddings.size() != expectedCount || !embeddings.stream().allMatch(EndpointClient::isVector)) {
                throw new EmbeddingException(describeFailure(
                        "expected " + expectedCount + " arrays of numbers, got " + describeResponse(response)));
            }
            return embeddings.stream()
                    .map(embedding -> JSON.convertValue(embedding, float[].class))
                    .toList();
        } catch (JsonProcessingException e) {
            throw new EmbeddingException(describeFailure(describeResponse(response)), e);
        }
    }

    /** Some servers write NaN as null, which Jackson would read as 0. */
    private static boolean isVector(JsonNode embedding) {
        return embedding.isArray()
                && !embedding.isEmpty()
                && embedding.valueStream().allMatch(JsonNode::isNumber);
    }

    private static boolean isTransient(HttpResponse<String> response) {
        int status = response.statusCode();
        return status == TOO_MANY_REQUESTS
                ? Stream.of(EXHAUSTED_QUOTA_MARKER, LARGE_REQUEST_MARKER).noneMatch(response.body()::contains)
                : status >= FIRST_SERVER_ERROR || TRANSIENT_CLIENT_ERRORS.contains(status);
    }

    private static String suggestCause(int status) {
        return switch (status) {
            case 401, 403 -> " (check RELAYMEM_EMBEDDING_API_KEY)";
            case 301, 302, 307, 308, 404, 405 ->
                " (check --embedding-url, which usually ends in /v1, and --embedding-model)";
            default -> "";
        };
    }

    /** The header is a number of seconds, or a date on the server's clock. */
    private static Optional<Duration> parseRetryAfter(HttpResponse<String> response) {
        String value = response.headers().firstValue("Retry-After").orElse("");
        if (value.matches("\\d{1,9}(\\.\\d{1,9})?")) {
            return Optional.of(Duration.parse("PT" + value + "S"));
        }
        Instant serverTime = response.headers()
                .firstValue("Date")
                .flatMap(EndpointClient::parseDate)
                .orElseGet(Instant::now);
        return parseDate(value).map(date -> Duration.between(serverTime, date));
    }

    private static Optional<Instant> parseDate(String value) {
        try {
            return Optional.of(DateTimeFormatter.RFC_1123_DATE_TIME.parse(value, Instant::from));
        } catch (DateTimeParseException _) {
            return Optional.empty();
        }
    }

    /** The text reaches the agent, and some servers quote the key or the URL in an error. */
    private String describeResponse(HttpResponse<String> response) {
        String body = response.body();
        for (String secret : new String[] {apiKey, url.getRawQuery()}) {
            body = Strings.isNullOrEmpty(secret) ? body : body.replace(secret, "***");
        }
        body = body.substring(0, Math.min(body.length(), MAX_QUOTED_LENGTH));
        return "HTTP " + response.statusCode() + " " + body.replaceAll("[\\p{C}\\s]+", " ");
    }

    private String describeFailure(String reason) {
        return "the embedding model " + modelName + " failed: " + reason;
    }
}
