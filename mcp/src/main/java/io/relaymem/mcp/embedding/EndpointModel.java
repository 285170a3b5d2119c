package io.relaymem.mcp.embedding;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;

/** The model of an endpoint. Its input length is unknown, and some servers truncate a longer text without an error. */
record EndpointModel(EndpointClient client) implements TextModel {
    /** About 128 tokens, the shortest input length of common models. */
    private static final int MIN_TRUNCATED_BYTES = 384;

    private static final String PROBE_SUFFIX = " Volcanic eruptions never bother the accountant's purple submarine.";
    private static final double MIN_EQUAL_SIMILARITY = 0.999_999;

    /** The endpoint has truncated {@code text} if a suffix does not change the vector. A refusal also splits it. */
    @Override
    public Optional<float[]> embedWholeText(String text) {
        if (text.getBytes(UTF_8).length < MIN_TRUNCATED_BYTES) {
            return Optional.of(client.fetchVector(text));
        }
        return client.fetchVectorIfAccepted(text)
                .filter(vector -> client.fetchVectorIfAccepted(text + PROBE_SUFFIX)
                        .filter(probe -> !(Vectors.computeSimilarity(vector, probe) >= MIN_EQUAL_SIMILARITY))
                        .isPresent());
    }
}
