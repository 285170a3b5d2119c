package io.relaymem.mcp;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.mcp.embedding.Embedder;
import io.relaymem.mcp.embedding.RetrievalTask;
import io.relaymem.mcp.embedding.RetrievalTask.Item;
import io.relaymem.mcp.embedding.UnsupportedTextException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Measures the tool {@code recall} with default settings, beside keywords and vectors alone. It takes locomo10.json. */
final class RecallStudy {
    private static final String NAMESPACE = "study";
    private static final int ORDER_COUNT = 300;
    private static final List<String> ORDER_STATES = List.of(
            "is waiting at customs", "was cancelled", "was delivered on Monday", "has been refunded", "is delayed");
    private static final List<String> ORDER_QUESTIONS =
            List.of("What happened to order %s?", "Where is %s?", "Was order %s cancelled?");

    private final McpAgent agent;
    private final RelaymemClient client;
    private final Embedder embedder;

    /** For each ranking and question: a correct first result, one among ten, and the share of the evidence among ten. */
    private final Map<String, List<double[]>> outcomes = new LinkedHashMap<>();

    private RecallStudy(McpAgent agent, RelaymemClient client) {
        this.agent = agent;
        this.client = client;
        embedder = Embedder.loadLocalModel(client.fetchDimension());
    }

    public static void main(String[] arguments) throws IOException {
        List<JsonNode> samples =
                MemoryTools.JSON.readTree(new File(arguments[0])).valueStream().toList();
        LocalCluster cluster = LocalCluster.start(
                Files.createTempDirectory("recall-study").resolve("cluster"),
                ClusterOptions.builder()
                        .nodeCount(3)
                        .basePort(FreePorts.findBasePort())
                        .build());
        try (McpAgent agent = McpAgent.connect(cluster, NAMESPACE);
                RelaymemClient client =
                        RelaymemClient.connect(cluster.getNode(1).formatRespAddress())) {
            RecallStudy study = new RecallStudy(agent, client);
            study.printResults("Order ids", List.of(createOrderTask()));
            study.printResults(
                    "LoCoMo facts",
                    samples.stream().map(RetrievalTask::readLocomoFacts).toList());
            study.printResults(
                    "LoCoMo turns",
                    samples.stream().map(RetrievalTask::readLocomoTurns).toList());
        } finally {
            cluster.destroy();
        }
    }

    private static RetrievalTask createOrderTask() {
        Random random = new Random(1);
        List<Item> documents = new ArrayList<>();
        List<Item> questions = new ArrayList<>();
        for (int number :
                random.ints(10_000, 100_000).distinct().limit(ORDER_COUNT).toArray()) {
            String id = "ORD-" + number;
            documents.add(
                    new Item("Order " + id + " " + ORDER_STATES.get(random.nextInt(ORDER_STATES.size())), Set.of(id)));
            questions.add(new Item(
                    ORDER_QUESTIONS.get(random.nextInt(ORDER_QUESTIONS.size())).formatted(id), Set.of(id)));
        }
        return new RetrievalTask(documents, questions);
    }

    private void printResults(String name, List<RetrievalTask> tasks) throws IOException {
        outcomes.clear();
        for (RetrievalTask task : tasks) {
            runTask(task);
        }
        outcomes.forEach((ranking, rows) -> System.out.printf(
                "%s, %d questions, %s: first %.1f, among ten %.1f, evidence among ten %.1f%n",
                name, rows.size(), ranking, computePercent(rows, 0), computePercent(rows, 1), computePercent(rows, 2)));
    }

    private static double computePercent(List<double[]> rows, int column) {
        return 100 * rows.stream().mapToDouble(row -> row[column]).average().orElseThrow();
    }

    private void runTask(RetrievalTask task) throws IOException {
        client.write(NAMESPACE, Change.forgetAll());
        for (int index = 0; index < task.documents().size(); index++) {
            String text = task.documents().get(index).text();
            var _ = agent.callTool("remember", Map.of("id", String.valueOf(index), "text", text));
        }
        for (Item question : task.questions()) {
            JsonNode result = agent.callTool("recall", Map.of("query", question.text()));
            recordOutcome("MCP", task, question, result.findValuesAsText("id"));
            recordOutcome("keywords", task, question, searchIds(Query.search(question.text())));
            recordOutcome("vectors", task, question, searchByVector(question.text()));
        }
    }

    private List<String> searchByVector(String text) {
        try {
            return searchIds(Query.search(embedder.embedText(text)));
        } catch (UnsupportedTextException _) {
            return List.of();
        }
    }

    private List<String> searchIds(Query query) {
        return client.recall(NAMESPACE, query).memories().stream()
                .map(Memory::id)
                .toList();
    }

    private void recordOutcome(String ranking, RetrievalTask task, Item question, List<String> ids) {
        List<Set<String>> labels = ids.stream()
                .map(id -> task.documents().get(Integer.parseInt(id)).labels())
                .toList();
        int firstRank = IntStream.range(0, labels.size())
                .filter(rank -> !Collections.disjoint(labels.get(rank), question.labels()))
                .findFirst()
                .orElse(-1);
        // Evidence that no document has, such as a turn without a fact, does not count.
        Set<String> evidence = task.documents().stream()
                .flatMap(document -> document.labels().stream())
                .filter(question.labels()::contains)
                .collect(Collectors.toSet());
        long foundCount = labels.stream()
                .flatMap(Set::stream)
                .filter(evidence::contains)
                .distinct()
                .count();
        outcomes.computeIfAbsent(ranking, _ -> new ArrayList<>())
                .add(new double[] {firstRank == 0 ? 1 : 0, firstRank >= 0 ? 1 : 0, (double) foundCount / evidence.size()
                });
    }
}
