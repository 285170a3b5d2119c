package io.relaymem.mcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.mcp.MockEmbeddingEndpoint.Refusal;
import io.relaymem.mcp.embedding.Embedder;
import io.relaymem.mcp.embedding.EmbeddingException;
import io.relaymem.mcp.embedding.EndpointClient;
import io.relaymem.mcp.embedding.Vectors;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The URLs, the noise and the errors of embedding endpoints. */
class EmbeddingEndpointTest {
    private MockEmbeddingEndpoint endpoint;

    @BeforeEach
    void startEndpoint() throws IOException {
        endpoint = new MockEmbeddingEndpoint();
    }

    @AfterEach
    void stopEndpoint() {
        endpoint.close();
    }

    @ParameterizedTest
    @CsvSource({"0.002, false", "0.002, true", "0.01, true", "0.05, false"})
    void endOfATextCountsAlthoughANoisyEndpointTruncates(double noiseNorm, boolean dependsOnText) {
        endpoint.maxInputLength = 1_000;
        endpoint.noiseNorm = noiseNorm;
        Random random = new Random(1);
        endpoint.noiseSeed = dependsOnText ? String::hashCode : _ -> random.nextLong();
        Embedder embedder = endpoint.connectEmbedder("/v1");
        String prefix = "a ".repeat(500);

        List<float[]> vectors = embedder.embedTexts(List.of(prefix + "b ".repeat(50), "d", prefix + "c ".repeat(50)));

        float[] query = embedder.embedText("c");
        assertThat(Vectors.computeSimilarity(vectors.get(2), query))
                .isGreaterThan(Vectors.computeSimilarity(vectors.get(0), query) + 0.05);
    }

    @Test
    void textThatANoisyEndpointReadsWholeIsNotSplit() {
        endpoint.noiseNorm = 0.002;
        String text = "ab ".repeat(140);

        endpoint.connectEmbedder("/v1").embedText(text);

        assertThat(endpoint.batches)
                .map(List::getFirst)
                .filteredOn(text::contains)
                .containsExactly(text);
    }

    @ParameterizedTest
    @CsvSource({
        "/v1?api-version=2024-10-21&a=b%2Fc/, /v1/embeddings?api-version=2024-10-21&a=b%2Fc/",
        "/v1/?a=1#section, /v1/embeddings?a=1",
        "/v1/embeddings?a=1, /v1/embeddings?a=1",
        "'/v1// ', /v1/embeddings"
    })
    void pathIsExtendedBeforeTheQueryString(String baseTarget, String expectedTarget) {
        endpoint.connectEmbedder(baseTarget).embedText("a");

        assertThat(endpoint.targets).containsExactly(expectedTarget);
    }

    @ParameterizedTest
    @CsvSource({
        "localhost:1/v1?secret, must start with http",
        "http:///v1?secret, host name",
        "http://127.0.0.1:99999/v1, valid port",
        "http://user:secret@127.0.0.1:1/v1, RELAYMEM_EMBEDDING_API_KEY",
        "http://127.0.0.1:1/v1?key=secret a, is not a URL"
    })
    void invalidUrlIsRefusedWithoutBeingQuoted(String url, String expectedMessage) {
        assertThatThrownBy(() -> new EndpointClient(url, "model", null, Duration.ZERO))
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("secret");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            429 | {"error":{"type":"insufficient_quota"}}            | insufficient_quota
            401 | {"error":{"message":"Incorrect key: test-key"}}    | Incorrect key: ***"}} (check RELAYMEM_EMBEDDING_API_KEY)
            404 | 404 page not found                                 | (check --embedding-url
            200 | {"error":{"code":502,"message":"upstream failed"}} | upstream failed
            200 | <html>Sign in</html>                               | Sign in
            200 | {"data":[{"embedding":[1.0,null]}]}                | arrays of numbers
            200 | {"data":[{"embedding":[1]},{"embedding":[1]}]}     | expected 1 arrays
            """)
    void permanentErrorIsReportedAfterOneRequest(int status, String body, String expectedMessage) {
        endpoint.setInterceptor(_ -> new Refusal(status, null, body));

        assertThatThrownBy(() -> endpoint.connectEmbedder("/v1").embedText("a ".repeat(200)))
                .isInstanceOf(EmbeddingException.class)
                .hasMessageContaining(expectedMessage);

        assertThat(endpoint.batches).hasSize(1);
    }

    @Test
    void timeoutStatusIsRetriedAndATextAboveTheRateLimitIsSplit() {
        endpoint.setInterceptor(text -> {
            if (endpoint.batches.size() == 1) {
                return new Refusal(408, null);
            }
            return text.length() > 300 ? new Refusal(429, null, "Request too large for model on tokens per min") : null;
        });

        assertThat(endpoint.connectEmbedder("/v1").embedText("a ".repeat(200))).startsWith(100f);

        assertThat(endpoint.batches).hasSize(4);
    }
}
