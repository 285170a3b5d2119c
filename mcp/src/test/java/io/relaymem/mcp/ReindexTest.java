package io.relaymem.mcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.api.ErrorCode;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.mcp.MockEmbeddingEndpoint.Refusal;
import io.relaymem.mcp.embedding.Embedder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReindexTest extends SharedNamespaceFixture {
    private MockEmbeddingEndpoint endpoint;
    private Path outputFile;

    @BeforeEach
    void startEndpoint(@TempDir Path directory) throws IOException {
        endpoint = new MockEmbeddingEndpoint();
        outputFile = directory.resolve("output.txt");
    }

    @AfterEach
    void stopEndpoint() {
        endpoint.close();
    }

    @Test
    void skipsAndNamesRejectedTextsAndChangesNothingElse() throws Exception {
        try (McpAgent agent = McpAgent.connect(cluster, NAMESPACE, endpoint.listOptions())) {
            for (String id : List.of("oldest", "edited", "retagged", "replaced")) {
                agent.callTool("remember", "{'id':'" + id + "','text':'aaa'}");
            }
            applyChanges(
                    Change.update("edited").withText("zzz"),
                    Change.update("retagged").withTags("t"),
                    Change.update("replaced").withVector(createApplicationVector()),
                    Change.remember("plain", "bbb")
                            .withTags("t")
                            .withMetadata("{\"n\":1e400}")
                            .withTtl(Duration.ofHours(1)));
            applyChanges(Change.remember("rejected", MockEmbeddingEndpoint.REFUSED_TEXT));
            applyChanges(Change.remember("crashing", "crash"), Change.remember("zero", "123"));
            applyChanges(Change.remember("own", "ccc").withVector(createApplicationVector()));
            applyChanges(Change.remember("later", "ddd"));
            agent.callTool("remember", "{'id':'newest','text':'eee'}");
            List<Memory> before = listNewestMemories(1_000);
            endpoint.setInterceptor(text -> text.equals("crash") ? new Refusal(500, null) : null);

            assertThat(runReindex(0))
                    .contains("memories embedded: 4, skipped: 5", "the mock refuses")
                    .contains("\"rejected\"", "\"crashing\"", "\"zero\"", "\"own\"", "\"replaced\"");

            assertOnlyEmbeddingsChanged(before);
            assertThat(getMemory("oldest").version()).isEqualTo(before.getLast().version());
            assertThat(getMemory("own").vector()).isEqualTo(createApplicationVector());
            assertThat(getMemory("replaced").vector()).isEqualTo(createApplicationVector());
            assertThat(agent.recallTexts("{'query':'z'}")).hasSize(6).startsWith("zzz");
        }
        List<Memory> reindexed = listMemories();
        assertThat(runReindex(0)).contains("memories embedded: 0, skipped: 5");
        assertThat(listMemories()).usingRecursiveComparison().isEqualTo(reindexed);
        assertThat(runReindex(0, "--replace-vectors")).contains("memories embedded: 2, skipped: 3");
    }

    @Test
    void embedsATextWhoseEmbeddingHasChangedSinceAnEarlierRelease() {
        applyChanges(Change.remember("m1", "Lea can drive"));
        runReindexInProcess(_ -> {});
        applyChanges(Change.update("m1").withText("Léa can drive"));
        writePlainTextHash("m1");

        runReindexInProcess(_ -> {});

        Memory reindexed = getMemory("m1");
        assertThat(EmbeddingTags.hasVector(
                        reindexed, Embedder.loadLocalModel(64).embedText("Léa can drive")))
                .isTrue();
        runReindexInProcess(_ -> {});
        assertThat(getMemory("m1").version()).isEqualTo(reindexed.version());
    }

    @Test
    void obeysRetryAfterInSecondsAndAsADate() throws Exception {
        applyChanges(Change.remember("m1", "aaa"));
        List<Long> requestNanos = new CopyOnWriteArrayList<>();
        endpoint.setInterceptor(_ -> {
            requestNanos.add(System.nanoTime());
            return switch (requestNanos.size()) {
                case 1 -> new Refusal(429, "2");
                case 2 ->
                    new Refusal(
                            503,
                            DateTimeFormatter.RFC_1123_DATE_TIME.format(
                                    ZonedDateTime.now(ZoneOffset.UTC).plusSeconds(3)));
                default -> null;
            };
        });

        assertThat(runReindex(0)).contains("memories embedded: 1, skipped: 0");

        assertThat(requestNanos).hasSize(3);
        for (int i = 1; i < requestNanos.size(); i++) {
            assertThat(Duration.ofNanos(requestNanos.get(i) - requestNanos.get(i - 1)))
                    .isGreaterThanOrEqualTo(Duration.ofSeconds(2));
        }
    }

    @Test
    void keepsConcurrentChanges() throws Exception {
        applyChanges(Change.remember("changed", "aaa"), Change.remember("deleted", "bbb"));
        endpoint.setInterceptor(text -> {
            applyChanges(
                    text.equals("aaa")
                            ? Change.update("changed").withText("zzz").withTags("t")
                            : Change.forget("deleted"));
            return null;
        });

        assertThat(runReindex(0)).contains("memories embedded: 0, skipped: 2", "\"changed\"", "\"deleted\"");

        assertThat(listMemories()).map(Memory::text).containsExactly("zzz");
        assertThat(getMemory("changed").tags()).containsExactly("t");
        assertThat(getMemory("changed").vector()).isNull();
    }

    @Test
    void endpointOutageStopsTheRunAndKeepsItsProgressAndTheOrder() throws Exception {
        rememberInOrder(34);
        List<Memory> before = listNewestMemories(1_000);
        endpoint.setInterceptor(_ -> endpoint.batches.size() > 1 ? new Refusal(429, "86400") : null);

        assertThat(runReindex(1)).contains("stopped at id \"m32\"", "memories embedded: 32,", "retry after 86");

        assertThat(endpoint.batches).hasSize(2);
        assertOnlyEmbeddingsChanged(before);
        endpoint.setInterceptor(_ -> null);
        assertThat(runReindex(0)).contains("memories embedded: 2, skipped: 0");
    }

    @ParameterizedTest
    @CsvSource({"32, 4", "10, 22"})
    void sendsTextsInBatchesThatTheEndpointAcceptsAndKeepsTheListOrder(int maxBatchSize, int expectedRequestCount)
            throws Exception {
        applyChanges(IntStream.range(0, 100)
                .mapToObj(i -> Change.remember("m" + i, "a".repeat(i) + "b".repeat(100 - i)))
                .toArray(Change[]::new));
        List<String> expectedIds = listMemories().stream().map(Memory::id).toList();
        endpoint.maxBatchSize = maxBatchSize;

        assertThat(runReindex(0)).contains("memories embedded: 100, skipped: 0");

        assertThat(endpoint.batches).hasSize(expectedRequestCount);
        assertThat(listMemories()).map(Memory::id).isEqualTo(expectedIds);
        for (int i = 0; i < 100; i++) {
            assertThat(getMemory("m" + i).vector()).startsWith(i, 100 - i);
        }
    }

    @Test
    void killedRunChangesNoOrderAndTheNextOneContinues() throws Exception {
        rememberInOrder(300);
        List<Memory> before = listNewestMemories(1_000);
        Process process = startReindex();
        endpoint.setInterceptor(_ -> {
            if (endpoint.batches.size() == 3) {
                process.destroyForcibly().onExit().join();
            }
            return null;
        });
        waitForExit(process);

        assertOnlyEmbeddingsChanged(before);
        for (int limit : List.of(1, 10, 100)) {
            assertThat(listNewestMemories(limit)).map(Memory::id).isEqualTo(listIds(before.subList(0, limit)));
        }
        assertThat(runReindex(0)).contains("memories embedded: 236, skipped: 0");
        assertOnlyEmbeddingsChanged(before);
    }

    @Test
    void overlappingRunAndImportChangeNoOrderAndConcurrentWritesAreNewest() {
        rememberInOrder(600);
        List<Memory> before = listNewestMemories(1_000);
        List<String> expectedIds = new ArrayList<>(List.of("m590", "new"));
        listIds(before).stream().filter(id -> !id.equals("m590")).forEach(expectedIds::add);

        runReindexInProcess(_ -> {
            importMemories(before.subList(0, 100));
            applyChanges(Change.remember("new", "bbb"));
            runReindexInProcess(_ -> {});
            applyChanges(Change.update("m590").withTags("edited"));
        });

        assertThat(listNewestMemories(1_000)).map(Memory::id).isEqualTo(expectedIds);
        assertThat(listMemories()).allMatch(stored -> stored.vector() != null);
        try (RelaymemClient client = connectClient()) {
            assertThat(client.listNamespaces("", 10, null).names()).containsExactly(NAMESPACE);
        }
    }

    @Test
    void verificationReplacesOnlyTheVectorsThatTheModelNoLongerReturns() throws Exception {
        applyChanges(Change.remember("short", "aa"), Change.remember("long", "aabbbb"));
        endpoint.maxInputLength = 2;
        runReindex(0);
        endpoint.maxInputLength = MockEmbeddingEndpoint.MAX_INPUT_LENGTH;

        assertThat(runReindex(0)).contains("memories embedded: 0, skipped: 0");
        assertThat(runReindex(0, "--verify-vectors")).contains("memories embedded: 1, skipped: 0");

        assertThat(getMemory("long").vector()).startsWith(2, 4);
    }

    @Test
    void scanContinuesWhereAPageWithoutDuplicatesFails() {
        List<String> ids = IntStream.range(0, 1_000).mapToObj(i -> "m" + i).toList();
        Change[] changes = ids.stream().map(id -> Change.remember(id, "aaa")).toArray(Change[]::new);
        applyChanges(changes);
        applyChanges(changes);
        Set<String> visitedIds = new HashSet<>();
        try (RelaymemClient client = connectClient()) {
            Query secondPage = Query.list()
                    .withCursor(client.recall(NAMESPACE, Query.list()).cursor());

            new SemanticMemory(client, NAMESPACE, Embedder.loadLocalModel(64))
                    .visitMemories(Query.list(), Long.MAX_VALUE, stored -> {
                        if (visitedIds.isEmpty()) {
                            IntStream.range(0, 50).forEach(_ -> applyChanges(changes));
                        }
                        visitedIds.add(stored.id());
                    });

            assertThatThrownBy(() -> client.recall(NAMESPACE, secondPage))
                    .hasFieldOrPropertyWithValue("code", ErrorCode.VERSION_MISMATCH);
        }
        assertThat(visitedIds).containsExactlyInAnyOrderElementsOf(ids);
    }

    /** Writes memories whose times rise with their versions. */
    private void rememberInOrder(int memoryCount) {
        Instant startTime = Instant.now().minus(Duration.ofHours(1));
        for (int i = 0; i < memoryCount; i++) {
            applyChanges(Change.remember("m" + i, "aaa").withUpdatedAt(startTime.plusMillis(i)));
        }
    }

    /** Returns the memories of a recall without a query. */
    private List<Memory> listNewestMemories(int limit) {
        try (RelaymemClient client = connectClient()) {
            return client.recall(NAMESPACE, Query.listByTime().withLimit(limit).withAllFields())
                    .memories();
        }
    }

    private static List<String> listIds(List<Memory> memories) {
        return memories.stream().map(Memory::id).toList();
    }

    /** Like an import, gives each of {@code memories} a new version and keeps its update time. */
    private void importMemories(List<Memory> memories) {
        try (RelaymemClient client = connectClient()) {
            for (Memory stored : memories) {
                client.write(
                        NAMESPACE,
                        Change.update(stored.id()).withUpdatedAt(Objects.requireNonNull(stored.updatedAt())));
            }
        }
    }

    private RelaymemClient connectClient() {
        return RelaymemClient.connect("127.0.0.1:" + cluster.getNode(1).respPort());
    }

    private void runReindexInProcess(Consumer<String> progress) {
        try (RelaymemClient client = connectClient()) {
            new Reindexer(
                            new SemanticMemory(client, NAMESPACE, Embedder.loadLocalModel(64)),
                            new Reindexer.Options(false, false),
                            progress)
                    .reindexMemories();
        }
    }

    private void assertOnlyEmbeddingsChanged(List<Memory> before) {
        List<Memory> after = listNewestMemories(1_000);
        assertThat(after)
                .usingRecursiveComparison()
                .ignoringFields("version", "vector", "tags")
                .isEqualTo(before);
        assertThat(listApplicationTags(after)).isEqualTo(listApplicationTags(before));
    }

    private static List<List<String>> listApplicationTags(List<Memory> memories) {
        return memories.stream()
                .map(memory -> EmbeddingTags.removeReservedTags(memory.tags()))
                .toList();
    }

    private String runReindex(int expectedExitCode, String... options) throws IOException, InterruptedException {
        int exitCode = waitForExit(startReindex(options));
        String output = Files.readString(outputFile);
        assertThat(exitCode).as(output).isEqualTo(expectedExitCode);
        return output;
    }

    private Process startReindex(String... options) throws IOException {
        ProcessBuilder builder = new ProcessBuilder().redirectErrorStream(true).redirectOutput(outputFile.toFile());
        builder.command().addAll(McpAgent.createCommand(cluster, NAMESPACE, endpoint.listOptions()));
        builder.command().add("--reindex");
        builder.command().addAll(List.of(options));
        builder.environment().putAll(MockEmbeddingEndpoint.ENVIRONMENT);
        return builder.start();
    }

    private static int waitForExit(Process process) throws InterruptedException {
        try {
            assertThat(process.waitFor(McpAgent.TIMEOUT)).isTrue();
            return process.exitValue();
        } finally {
            process.destroyForcibly();
        }
    }
}
