package io.relaymem.mcp.embedding;

import com.google.common.collect.Streams;
import java.text.BreakIterator;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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
        return embedTexts(List.of(text)).getFirst();
    }

    /** Sends {@code texts} to an endpoint together. It fails if any of them does. */
    public List<float[]> embedTexts(List<String> texts) {
        if (texts.stream().anyMatch(Embedder::isBlank)) {
            throw new UnsupportedTextException("the text is blank");
        }
        List<float[]> vectors = embedParts(
                        texts.stream().map(model::prepareText).toList())
                .stream()
                .map(reduction)
                .toList();
        if (!vectors.stream().allMatch(Vectors::hasDirection)) {
            throw new UnsupportedTextException("the model " + name + " returned a zero or non-finite vector");
        }
        return vectors;
    }

    private List<float[]> embedParts(List<String> texts) {
        return Streams.zip(
                        texts.stream(),
                        model.embedWholeTexts(texts).stream(),
                        (text, vector) -> vector.orElseGet(() -> embedHalves(text)))
                .toList();
    }

    /** Halves {@code text} until each part fits the model's input, and returns the parts' mean, weighted by length. */
    private float[] embedHalves(String text) {
        int splitIndex = findSplitIndex(text);
        List<float[]> vectors = Stream.of(text.substring(0, splitIndex), text.substring(splitIndex))
                .filter(half -> !isBlank(half))
                .map(half -> embedParts(List.of(half)).getFirst())
                .toList();
        return vectors.size() == 1
                ? vectors.getFirst()
                : Vectors.computeWeightedMean(
                        vectors.getFirst(), vectors.getLast(), (float) splitIndex / text.length());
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
