package io.relaymem.mcp;

import io.relaymem.mcp.embedding.Embedder;
import io.relaymem.mcp.embedding.EndpointClient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the embedding model. */
final class EmbeddingOptions {
    private static final String API_KEY_VARIABLE = "RELAYMEM_EMBEDDING_API_KEY";

    @Option(
            names = "--embedding-url",
            paramLabel = "URL",
            description =
                    "The base URL of an OpenAI-compatible API, such as http://127.0.0.1:11434/v1. Its key is read from $"
                            + API_KEY_VARIABLE + " (default: a local model, with no network).")
    private @Nullable String baseUrl;

    @Option(names = "--embedding-model", paramLabel = "NAME", description = "The model at --embedding-url.")
    private @Nullable String modelName;

    Embedder createEmbedder(int dimension, Duration retryTimeout) {
        if (baseUrl == null && modelName == null) {
            return Embedder.loadLocalModel(dimension);
        }
        if (baseUrl == null || modelName == null) {
            throw new IllegalArgumentException("--embedding-url and --embedding-model must be given together");
        }
        return Embedder.connectEndpoint(new EndpointClient(baseUrl, modelName, readApiKey(), retryTimeout), dimension);
    }

    private static @Nullable String readApiKey() {
        String apiKey = System.getenv().getOrDefault(API_KEY_VARIABLE, "").strip();
        // The HTTP client would quote an invalid header, and so the key, in its error.
        if (!apiKey.matches("\\p{Graph}*")) {
            throw new IllegalArgumentException(API_KEY_VARIABLE + " must be printable ASCII without spaces");
        }
        return apiKey.isEmpty() ? null : apiKey;
    }
}
