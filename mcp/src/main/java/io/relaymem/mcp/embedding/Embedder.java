package io.relaymem.mcp.embedding;

import dev.langchain4j.model.embedding.EmbeddingModel;
import dev.langchain4j.model.openai.OpenAiEmbeddingModel;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns text into vectors of the cluster's dimension. */
public final class Embedder {
    private static final Duration ENDPOINT_TIMEOUT = Duration.ofSeconds(15);

    private final String name;
    private final EmbeddingModel model;
    private final UnaryOperator<float[]> reduction;

    private Embedder(String name, EmbeddingModel model, UnaryOperator<float[]> reduction) {
        this.name = name;
        this.model = model;
        this.reduction = reduction;
    }

    public static Embedder loadLocalModel(int dimension) {
        Projection projection = Projection.loadPrincipalAxes();
        return new Embedder(
                LocalModel.NAME + "/pca" + Projection.VERSION,
                new LocalModel(),
                vector -> projection.projectVector(vector, dimension));
    }

    /**
     * Uses an OpenAI-compatible endpoint. Its vectors are truncated or padded with zeros: many hosted models are trained
     * for truncation, and for the local model, which is not, it loses no more than a random projection.
     */
    public static Embedder connectEndpoint(URI baseUrl, String modelName, @Nullable String apiKey, int dimension) {
        EmbeddingModel model = OpenAiEmbeddingModel.builder()
                .baseUrl(baseUrl.toString())
                .modelName(modelName)
                .apiKey(apiKey)
                .timeout(ENDPOINT_TIMEOUT)
                .maxRetries(1)
                .build();
        return new Embedder(modelName, model, vector -> Arrays.copyOf(vector, dimension));
    }

    /** Only vectors from embedders of the same name are comparable. */
    public String getName() {
        return name;
    }

    public float[] embedText(String text) {
        try {
            return reduction.apply(model.embed(text).content().vector());
        } catch (RuntimeException e) {
            throw new IllegalStateException(
                    "the embedding model " + name + " failed: " + Objects.requireNonNullElse(e.getMessage(), e), e);
        }
    }
}
