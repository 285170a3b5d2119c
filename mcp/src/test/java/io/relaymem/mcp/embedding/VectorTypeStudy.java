package io.relaymem.mcp.embedding;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Comparators;
import io.relaymem.api.vector.VectorEncoding;
import io.relaymem.api.vector.VectorType;
import io.relaymem.mcp.embedding.RetrievalTask.Item;
import java.io.File;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints how many of the ten nearest float32 embeddings each vector type finds. It takes locomo10.json, and searches all turns. */
final class VectorTypeStudy {
    private static final int RESULT_COUNT = 10;

    /** With this in one component, unrelated texts score 0.7, as with some hosted models. */
    private static final float COMMON_COMPONENT = 1.5f;

    private record Score(int index, double value) {}

    private VectorTypeStudy() {}

    public static void main(String[] arguments) throws IOException {
        List<RetrievalTask> tasks = new ObjectMapper()
                .readTree(new File(arguments[0]))
                .valueStream()
                .map(RetrievalTask::readLocomoTurns)
                .toList();
        LocalModel model = new LocalModel();
        List<float[]> documents = embedItems(model, tasks.stream().flatMap(task -> task.documents().stream()));
        List<float[]> queries = embedItems(model, tasks.stream().flatMap(task -> task.questions().stream()));
        System.out.printf("%d documents, %d queries%n", documents.size(), queries.size());
        printRecalls("as embedded", documents, queries);
        Stream.concat(documents.stream(), queries.stream()).forEach(vector -> vector[0] += COMMON_COMPONENT);
        printRecalls("with one large component", documents, queries);
    }

    private static List<float[]> embedItems(LocalModel model, Stream<Item> items) {
        return model.embedWholeTexts(items.map(Item::text).distinct().toList()).stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private static void printRecalls(String name, List<float[]> documents, List<float[]> queries) {
        List<List<Integer>> expected = findNearest(documents, queries, UnaryOperator.identity());
        for (VectorType type : List.of(VectorType.FLOAT16, VectorType.INT8)) {
            List<List<Integer>> found =
                    findNearest(documents, queries, vector -> VectorEncoding.roundVector(type, vector));
            long foundCount = IntStream.range(0, queries.size())
                    .mapToLong(i -> found.get(i).stream()
                            .filter(expected.get(i)::contains)
                            .count())
                    .sum();
            System.out.printf("%s, %s: %.2f%%%n", name, type, 100.0 * foundCount / (RESULT_COUNT * queries.size()));
        }
    }

    private static List<List<Integer>> findNearest(
            List<float[]> documents, List<float[]> queries, UnaryOperator<float[]> rounding) {
        List<float[]> stored = documents.stream().map(rounding).toList();
        double[] norms = stored.stream()
                .mapToDouble(vector -> Math.sqrt(multiplyVectors(vector, vector)))
                .toArray();
        return queries.parallelStream()
                .map(query -> IntStream.range(0, norms.length)
                        .mapToObj(i -> new Score(i, multiplyVectors(query, stored.get(i)) / norms[i]))
                        .collect(Comparators.greatest(RESULT_COUNT, Comparator.comparingDouble(Score::value)))
                        .stream()
                        .map(Score::index)
                        .toList())
                .toList();
    }

    private static double multiplyVectors(float[] left, float[] right) {
        double sum = 0;
        for (int i = 0; i < left.length; i++) {
            sum += (double) left[i] * right[i];
        }
        return sum;
    }
}
