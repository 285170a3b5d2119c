package io.relaymem.mcp.embedding;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.commons.math3.linear.EigenDecomposition;
import org.apache.commons.math3.stat.correlation.Covariance;

/** Computes {@code principal-axes.bin} from the model's own vocabulary. The only argument is the output file. */
final class ProjectionFitter {
    private static final int WORD_COUNT = 6_000;

    private ProjectionFitter() {}

    static void main(String[] arguments) throws IOException {
        Files.write(
                Path.of(arguments[0]),
                fitPrincipalAxes(new LocalModel(), readCommonWords()).encode());
    }

    static Projection fitPrincipalAxes(LocalModel model, List<String> texts) {
        double[][] samples = texts.stream()
                .map(text -> model.embed(text).content().vectorAsList().stream()
                        .mapToDouble(Float::doubleValue)
                        .toArray())
                .toArray(double[][]::new);
        EigenDecomposition decomposition = new EigenDecomposition(new Covariance(samples).getCovarianceMatrix());
        return createProjection(axis -> decomposition.getEigenvector(axis).toArray());
    }

    static Projection createProjection(IntFunction<double[]> axisByIndex) {
        float[][] axes = new float[LocalModel.DIMENSION][LocalModel.DIMENSION];
        for (int axis = 0; axis < axes.length; axis++) {
            double[] components = axisByIndex.apply(axis);
            for (int i = 0; i < components.length; i++) {
                axes[axis][i] = (float) components[i];
            }
        }
        return new Projection(axes);
    }

    /** The vocabulary lists frequent words first. */
    private static List<String> readCommonWords() throws IOException {
        try (InputStream tokenizer = LocalModel.class.getResourceAsStream("/" + LocalModel.NAME + "-tokenizer.json")) {
            return new ObjectMapper()
                    .readTree(tokenizer)
                    .at("/model/vocab")
                    .propertyStream()
                    .map(Map.Entry::getKey)
                    .filter(token -> token.matches("[a-z]{3,}"))
                    .limit(WORD_COUNT)
                    .toList();
        }
    }
}
