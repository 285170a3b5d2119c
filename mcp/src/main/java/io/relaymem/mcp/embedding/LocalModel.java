package io.relaymem.mcp.embedding;

import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtSession;
import dev.langchain4j.model.embedding.onnx.AbstractInProcessEmbeddingModel;
import dev.langchain4j.model.embedding.onnx.OnnxBertBiEncoder;
import dev.langchain4j.model.embedding.onnx.PoolingMode;
import java.io.IOException;
import java.io.InputStream;

/** The embedding model in the jar: all-MiniLM-L6-v2, quantized to 8 bits. It uses no network. */
final class LocalModel extends AbstractInProcessEmbeddingModel {
    static final String NAME = "all-minilm-l6-v2-q";
    static final int DIMENSION = 384;

    private final OnnxBertBiEncoder encoder = loadEncoder();

    LocalModel() {
        super(Runnable::run);
    }

    @Override
    protected OnnxBertBiEncoder model() {
        return encoder;
    }

    private static OnnxBertBiEncoder loadEncoder() {
        // By default, the tokenizer library queries a cloud metadata service, sends telemetry and may download code.
        System.setProperty("ai.djl.offline", "true");
        System.setProperty("OPT_OUT_TRACKING", "true");
        OrtEnvironment environment = OrtEnvironment.getEnvironment();
        try (OrtSession.SessionOptions options = new OrtSession.SessionOptions();
                InputStream weights = LocalModel.class.getResourceAsStream("/" + NAME + ".onnx");
                InputStream tokenizer = LocalModel.class.getResourceAsStream("/" + NAME + "-tokenizer.json")) {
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
