package io.relaymem.mcp.embedding;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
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
    private static final int MAX_RESPONSE_BYTES = 4 << 20;
    private static final int MAX_QUOTED_LENGTH = 300;
    private static final int OK = 200;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final int FIRST_SERVER_ERROR = 500;
    private static final Set<Integer> LENGTH_REFUSALS = Set.of(400, 413, 422, 500);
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
    public EndpointClient(URI baseUrl, String modelName, @Nullable String apiKey, Duration retryTimeout) {
        this.url = URI.create(baseUrl.toString().replaceFirst("/*$", "/embeddings"));
        this.modelName = modelName;
        this.apiKey = apiKey;
        this.retryTimeout = retryTimeout;
    }

    String getModelName() {
        return modelName;
    }

    float[] fetchVector(String text) {
        return parseVector(sendWithRetries(text));
    }

    /** Returns nothing after a status with which servers refuse a text that is too long. */
    Optional<float[]> fetchVectorIfAccepted(String text) {
        return Optional.of(sendWithRetries(text))
                .filter(response -> !LENGTH_REFUSALS.contains(response.statusCode()))
                .map(this::parseVector);
    }

    private HttpResponse<String> sendWithRetries(String text) {
        long deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        HttpRequest request = createRequest(text);
        String lastRefusal = "an earlier request was refused";
        try {
            for (int retryCount = 0; ; retryCount++) {
                waitUntilAllowed(deadlineNanos, lastRefusal);
                HttpResponse<String> response = sendRequest(request, /* mayRepeat= */ true);
                int status = response.statusCode();
                if (status != TOO_MANY_REQUESTS && status < FIRST_SERVER_ERROR) {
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
                throw new EmbeddingException(
                        describeFailure(lastRefusal + "; retry after " + (delay.toSeconds() + 1) + " s"));
            }
            Thread.sleep(delay);
        }
    }

    private HttpRequest createRequest(String text) {
        JsonNode body = JSON.createObjectNode().put("model", modelName).putPOJO("input", List.of(text));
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

    private float[] parseVector(HttpResponse<String> response) {
        try {
            JsonNode vector = JSON.readTree(response.body()).at("/data/0/embedding");
            if (response.statusCode() != OK || !vector.isArray() || vector.isEmpty()) {
                throw new EmbeddingException(describeFailure(describeResponse(response)));
            }
            return JSON.treeToValue(vector, float[].class);
        } catch (JsonProcessingException e) {
            throw new EmbeddingException(describeFailure(describeResponse(response)), e);
        }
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

    private static String describeResponse(HttpResponse<String> response) {
        String body = response.body().substring(0, Math.min(response.body().length(), MAX_QUOTED_LENGTH));
        return "HTTP " + response.statusCode() + " " + body.replaceAll("[\\p{C}\\s]+", " ");
    }

    private String describeFailure(String reason) {
        return "the embedding model " + modelName + " failed: " + reason;
    }
}
