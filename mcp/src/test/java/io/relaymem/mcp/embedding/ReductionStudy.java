package io.relaymem.mcp.embedding;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.langchain4j.data.embedding.Embedding;
import dev.langchain4j.store.embedding.CosineSimilarity;
import io.relaymem.mcp.embedding.RetrievalTask.Item;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the retrieval quality of each way to reduce the local model's vectors, for journal/figures-of-interfaces.md. The
 * arguments are {@code locomo10.json}, {@code xquad.en.json}, and a file with one sentence on each line to fit axes on.
 */
final class ReductionStudy {
    private final LocalModel model = new LocalModel();
    private final Map<String, float[]> vectorsByText = new HashMap<>();
    private final List<List<RetrievalTask>> benchmarks;

    private ReductionStudy(JsonNode locomo, JsonNode squad) {
        benchmarks = List.of(
                locomo.valueStream().map(RetrievalTask::readLocomoFacts).toList(),
                locomo.valueStream().map(RetrievalTask::readLocomoTurns).toList(),
                List.of(RetrievalTask.readSquad(squad)));
    }

    static void main(String[] arguments) throws IOException {
        ObjectMapper json = new ObjectMapper();
        new ReductionStudy(
                        json.readTree(Path.of(arguments[0]).toFile()),
                        json.readTree(Path.of(arguments[1]).toFile()))
                .printTable(Files.readAllLines(Path.of(arguments[2])));
    }

    private void printTable(List<String> sentences) {
        Random random = new Random(1);
        Projection randomAxes = ProjectionFitter.createProjection(_ -> DoubleStream.generate(random::nextGaussian)
                .limit(LocalModel.DIMENSION)
                .toArray());
        Projection sentenceAxes = ProjectionFitter.fitPrincipalAxes(model, sentences);
        Projection vocabularyAxes = Projection.loadPrincipalAxes();
        printRow("None", LocalModel.DIMENSION, vector -> vector);
        for (int dimension : List.of(128, 64, 32)) {
            printRow("PCA of the vocabulary", dimension, vector -> vocabularyAxes.projectVector(vector, dimension));
            printRow("PCA of the sentences", dimension, vector -> sentenceAxes.projectVector(vector, dimension));
            printRow("Truncation", dimension, vector -> Arrays.copyOf(vector, dimension));
            printRow("Random projection", dimension, vector -> randomAxes.projectVector(vector, dimension));
        }
    }

    private void printRow(String method, int dimension, UnaryOperator<float[]> reduction) {
        Function<Item, Embedding> embedder = item -> Embedding.from(reduction.apply(vectorsByText.computeIfAbsent(
                item.text(), text -> model.embed(text).content().vector())));
        StringJoiner row = new StringJoiner(" | ", "| ", " |")
                .add(Integer.toString(dimension))
                .add(method);
        for (List<RetrievalTask> tasks : benchmarks) {
            List<Long> ranks =
                    tasks.stream().flatMap(task -> computeRanks(task, embedder)).toList();
            row.add(String.format(
                    Locale.ROOT, "%.1f / %.1f", computeHitPercent(ranks, 1), computeHitPercent(ranks, 10)));
        }
        System.out.println(row);
    }

    /** Returns, for each question, the number of documents that score above its best answer. */
    private static Stream<Long> computeRanks(RetrievalTask task, Function<Item, Embedding> embedder) {
        List<Embedding> documents = task.documents().stream().map(embedder).toList();
        return task.questions().stream().map(question -> {
            Embedding query = embedder.apply(question);
            double[] scores = documents.stream()
                    .mapToDouble(document -> CosineSimilarity.between(query, document))
                    .toArray();
            double bestAnswerScore = IntStream.range(0, scores.length)
                    .filter(index -> question.sharesLabel(task.documents().get(index)))
                    .mapToDouble(index -> scores[index])
                    .max()
                    .orElseThrow();
            return DoubleStream.of(scores)
                    .filter(score -> score > bestAnswerScore)
                    .count();
        });
    }

    private static double computeHitPercent(List<Long> ranks, int resultCount) {
        return 100.0
                * ranks.stream().mapToInt(rank -> rank < resultCount ? 1 : 0).sum()
                / ranks.size();
    }
}
