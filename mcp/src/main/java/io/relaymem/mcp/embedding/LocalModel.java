package io.relaymem.mcp.embedding;

import ai.djl.huggingface.tokenizers.HuggingFaceTokenizer;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtSession;
import dev.langchain4j.model.embedding.onnx.AbstractInProcessEmbeddingModel;
import dev.langchain4j.model.embedding.onnx.OnnxBertBiEncoder;
import dev.langchain4j.model.embedding.onnx.PoolingMode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The embedding model in the jar: all-MiniLM-L6-v2, quantized to 8 bits. It uses no network. */
final class LocalModel extends AbstractInProcessEmbeddingModel implements TextModel {
    static final String NAME = "all-minilm-l6-v2-q";
    static final int DIMENSION = 384;

    private static final String TOKENIZER_RESOURCE = "/" + NAME + "-tokenizer.json";

    /** The encoder's tokenizer drops all further tokens. */
    private static final int MAX_TOKEN_COUNT = 126;

    static {
        // By default, the tokenizer library queries a cloud metadata service, sends telemetry and may download code.
        System.setProperty("ai.djl.offline", "true");
        System.setProperty("OPT_OUT_TRACKING", "true");
    }

    private final OnnxBertBiEncoder encoder = loadEncoder();
    private final Vocabulary vocabulary = loadVocabulary();

    LocalModel() {
        super(Runnable::run);
    }

    @Override
    protected OnnxBertBiEncoder model() {
        return encoder;
    }

    @Override
    public String prepareText(String text) {
        return vocabulary.prepareText(text);
    }

    @Override
    public boolean hasRevisedPreparation(String text) {
        return Vocabulary.hasRevisedPreparation(text);
    }

    @Override
    public List<Optional<float[]>> embedWholeTexts(List<String> texts) {
        return texts.stream().map(this::embedWholeText).toList();
    }

    private Optional<float[]> embedWholeText(String text) {
        try {
            return vocabulary.countTokens(text) > MAX_TOKEN_COUNT
                    ? Optional.empty()
                    : Optional.of(embed(text).content().vector());
        } catch (RuntimeException e) {
            throw new EmbeddingException("the embedding model " + NAME + " failed: " + e, e);
        }
    }

    private static Vocabulary loadVocabulary() {
        try (InputStream tokenizer = LocalModel.class.getResourceAsStream(TOKENIZER_RESOURCE)) {
            return new Vocabulary(HuggingFaceTokenizer.newInstance(
                    tokenizer, Map.of("addSpecialTokens", "false", "padding", "false", "truncation", "false")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static OnnxBertBiEncoder loadEncoder() {
        OrtEnvironment environment = OrtEnvironment.getEnvironment();
        try (OrtSession.SessionOptions options = new OrtSession.SessionOptions();
                InputStream weights = LocalModel.class.getResourceAsStream("/" + NAME + ".onnx");
                InputStream tokenizer = LocalModel.class.getResourceAsStream(TOKENIZER_RESOURCE)) {
            // The default, one spinning thread for each core, multiplies the CPU time; see journal/mcp-embedding.md.
            options.setIntraOpNumThreads(1);
            return new OnnxBertBiEncoder(
                    environment,
                    environment.createSession(weights.readAllBytes(), options),
                    tokenizer,
                    PoolingMode.MEAN);
        } catch (IOException | OrtException e) {
            throw new IllegalStateException("cannot load the embedding model " + NAME + ": " + e, e);
        }
    }
}
