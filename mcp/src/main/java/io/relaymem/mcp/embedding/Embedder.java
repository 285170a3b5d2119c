package io.relaymem.mcp.embedding;

import java.text.BreakIterator;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Turns text into vectors of the cluster's dimension. */
public final class Embedder {
    /** The local tokenizer drops all other characters, and a model fails on a text without tokens. */
    private static final Pattern VISIBLE_CHARACTER = Pattern.compile("[^\\p{C}\\p{Z}\\p{M}\\x{FFFD}]");

    private final String name;
    private final TextModel model;
    private final UnaryOperator<float[]> reduction;

    private Embedder(String name, TextModel model, UnaryOperator<float[]> reduction) {
        this.name = name;
        this.model = model;
        this.reduction = reduction;
    }

    public static Embedder loadLocalModel(int dimension) {
        Projection projection = Projection.loadPrincipalAxes();
        try {
            return new Embedder(
                    LocalModel.NAME + "/pca" + Projection.VERSION,
                    new LocalModel(),
                    vector -> projection.projectVector(vector, dimension));
        } catch (UnsatisfiedLinkError e) {
            throw new IllegalStateException(
                    "cannot load the local model's library; if java.io.tmpdir is mounted noexec, set JDK_JAVA_OPTIONS=-Djava.io.tmpdir=DIRECTORY: "
                            + e.getMessage(),
                    e);
        }
    }

    /**
     * Uses an OpenAI-compatible endpoint. Its vectors are truncated or padded with zeros: many hosted models are trained
     * for truncation, and for the local model, which is not, it loses no more than a random projection.
     */
    public static Embedder connectEndpoint(EndpointClient client, int dimension) {
        return new Embedder(
                client.getModelName(), new EndpointModel(client), vector -> Arrays.copyOf(vector, dimension));
    }

    public static boolean isBlank(String text) {
        return !VISIBLE_CHARACTER.matcher(text).find();
    }

    /** Only vectors from embedders of the same name are comparable. */
    public String getName() {
        return name;
    }

    /** Returns whether the vector that release c1a6d1b gave {@code text} under the same name may differ from {@link #embedText}. */
    public boolean hasRevisedEmbedding(String text) {
        return model.hasRevisedPreparation(text);
    }

    /** Returns a vector that represents all of {@code text}, or throws {@link EmbeddingException}. */
    public float[] embedText(String text) {
        if (isBlank(text)) {
            throw new UnsupportedTextException("the text is blank");
        }
        float[] vector = reduction.apply(embedParts(model.prepareText(text)));
        if (!Vectors.hasDirection(vector)) {
            throw new UnsupportedTextException("the model " + name + " returned a zero or non-finite vector");
        }
        return vector;
    }

    /** Halves {@code text} until each part fits the model's input, and returns the parts' mean, weighted by length. */
    private float[] embedParts(String text) {
        return model.embedWholeText(text).orElseGet(() -> {
            int splitIndex = findSplitIndex(text);
            String first = text.substring(0, splitIndex);
            String second = text.substring(splitIndex);
            if (isBlank(first) || isBlank(second)) {
                return embedParts(isBlank(first) ? second : first);
            }
            return Vectors.computeWeightedMean(
                    embedParts(first), embedParts(second), (float) splitIndex / text.length());
        });
    }

    /** Prefers a sentence or word boundary, unless that leaves less than a quarter of {@code text} before it. */
    private static int findSplitIndex(String text) {
        int middleIndex = text.offsetByCodePoints(0, text.codePointCount(0, text.length()) / 2);
        for (BreakIterator boundaries :
                List.of(BreakIterator.getSentenceInstance(Locale.ROOT), BreakIterator.getWordInstance(Locale.ROOT))) {
            boundaries.setText(text);
            int boundaryIndex = boundaries.preceding(middleIndex);
            if (boundaryIndex > middleIndex / 2) {
                return boundaryIndex;
            }
        }
        return middleIndex;
    }
}
