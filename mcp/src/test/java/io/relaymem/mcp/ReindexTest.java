package io.relaymem.mcp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.relaymem.api.ErrorCode;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.support.Polling;
import io.relaymem.mcp.MockEmbeddingEndpoint.Refusal;
import io.relaymem.mcp.embedding.Embedder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReindexTest extends SharedNamespaceFixture {
    private MockEmbeddingEndpoint endpoint;
    private Path outputFile;
    private Map<String, String> environment;

    @BeforeEach
    void startEndpoint(@TempDir Path directory) throws IOException {
        endpoint = new MockEmbeddingEndpoint();
        outputFile = directory.resolve("output.txt");
        environment = Map.of();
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
            List<Memory> before = listMemories();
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
        applyChanges(Change.remember("a", "aaa"), Change.remember("b", "bbb"), Change.remember("c", "ccc"));
        List<Memory> before = listMemories();
        AtomicInteger requestCount = new AtomicInteger();
        endpoint.setInterceptor(_ -> requestCount.incrementAndGet() > 1 ? new Refusal(429, "86400") : null);

        assertThat(runReindex(1)).contains("stopped at id \"b\"", "memories embedded: 1,", "retry after 86");

        assertThat(requestCount).hasValue(2);
        assertOnlyEmbeddingsChanged(before);
        endpoint.setInterceptor(_ -> null);
        assertThat(runReindex(0)).contains("memories embedded: 2, skipped: 0");
    }

    @Test
    void terminationDuringTheWritesKeepsTheOrder() throws Exception {
        applyChanges(IntStream.range(0, 300)
                .mapToObj(i -> Change.remember("m" + i, "aaa"))
                .toArray(Change[]::new));
        List<Memory> before = listMemories();
        Process process = startReindex();
        try {
            Polling.waitUntil(
                    "the first write",
                    McpAgent.TIMEOUT,
                    () -> getMemory(before.getLast().id()).vector() != null);
        } finally {
            process.destroy();
            waitForExit(process);
        }

        assertOnlyEmbeddingsChanged(before);
    }

    @Test
    void nextRunRestoresTheOrderAfterAnAbortedRewrite() throws Exception {
        applyChanges(IntStream.range(0, 501)
                .mapToObj(i -> Change.remember("m" + i, "aaa"))
                .toArray(Change[]::new));
        List<Memory> before = listMemories();
        assertThatThrownBy(() -> runReindexInProcess(message -> {
                    if (message.contains("writing 501 ")) {
                        throw new CancellationException();
                    }
                }))
                .isInstanceOf(CancellationException.class);

        runReindex(0);

        assertOnlyEmbeddingsChanged(before);
    }

    @Test
    void memoriesThatAreWrittenDuringTheRewriteStayNewest() {
        applyChanges(Change.remember("a", "aaa"), Change.remember("b", "bbb"), Change.remember("c", "ccc"));
        AtomicInteger roundCount = new AtomicInteger();

        runReindexInProcess(message -> {
            if (message.contains("writing 1 ") && roundCount.incrementAndGet() <= 2) {
                applyChanges(Change.remember("new" + roundCount, "ddd"));
                applyChanges(Change.update(roundCount.get() == 1 ? "b" : "c").withText("edited"));
            }
        });

        assertThat(listMemories()).map(Memory::id).containsExactly("c", "new2", "b", "new1", "a");
    }

    @Test
    void runStopsBesideAFasterWriter() {
        applyChanges(Change.remember("old", "aaa"));
        AtomicInteger messageCount = new AtomicInteger();

        assertThatThrownBy(() -> runReindexInProcess(_ -> {
                    assertThat(messageCount.incrementAndGet())
                            .as("progress messages")
                            .isOne();
                    for (String prefix : List.of("a", "b")) {
                        applyChanges(IntStream.range(0, 600)
                                .mapToObj(i -> Change.remember(prefix + i, "bbb"))
                                .toArray(Change[]::new));
                    }
                }))
                .hasMessageContaining("other clients write faster");
    }

    @Test
    void overlappingRunWaitsForTheWritesOfTheFirst() {
        applyChanges(IntStream.range(0, 501)
                .mapToObj(i -> Change.remember("m" + i, "aaa"))
                .toArray(Change[]::new));
        List<Memory> before = listMemories();
        Thread second = Thread.ofPlatform().unstarted(() -> runReindexInProcess(_ -> {}));

        runReindexInProcess(message -> {
            if (message.contains("writing 501 ")) {
                second.start();
                Polling.waitUntil(
                        "the second run's end, or its wait for the lock",
                        McpAgent.TIMEOUT,
                        () -> !second.isAlive()
                                || Arrays.toString(second.getStackTrace()).contains("RewriteLock.acquireLock"));
                applyChanges(Change.remember("new", "bbb"));
            }
        });
        Uninterruptibles.joinUninterruptibly(second);

        assertThat(listMemories().getFirst().id()).isEqualTo("new");
        applyChanges(Change.forget("new"));
        assertOnlyEmbeddingsChanged(before);
    }

    @Test
    void runOnAnotherMachineRestoresTheOrder() throws Exception {
        applyChanges(Change.remember("old", "aaa"));
        AtomicInteger roundCount = new AtomicInteger();
        try {
            runReindexInProcess(message -> {
                if (roundCount.incrementAndGet() > 1) {
                    throw new CancellationException();
                }
                applyChanges(Change.remember("new", "bbb"));
            });
        } catch (CancellationException _) {
            environment = Map.of("XDG_STATE_HOME", outputFile.getParent().toString());
        }

        waitForExit(startReindex());

        assertThat(listMemories()).map(Memory::id).containsExactly("new", "old");
    }

    @Test
    void runWhoseLockExpiredChangesNoOrderAfterAnotherRun() {
        applyChanges(IntStream.range(0, 5)
                .mapToObj(i -> Change.remember("m" + i, "aaa"))
                .toArray(Change[]::new));
        List<Memory> before = listMemories();
        AtomicInteger messageCount = new AtomicInteger();
        String stateNamespace = RewritePlanStore.deriveStateNamespace(NAMESPACE);
        try (RelaymemClient client = connectClient()) {
            runReindexInProcess(_ -> {
                if (messageCount.incrementAndGet() == 1) {
                    // Forgetting the memories with a TTL has the effect of their expiry.
                    client.recall(stateNamespace, Query.list().withAllFields()).memories().stream()
                            .filter(stored -> stored.expiresAt() != null)
                            .forEach(stored -> client.write(stateNamespace, Change.forget(stored.id())));
                    runReindexInProcess(_ -> {});
                }
            });

            assertOnlyEmbeddingsChanged(before);
            assertThat(listMemories()).allMatch(stored -> stored.vector() != null);
            assertThat(client.count(stateNamespace, Query.list()).count()).isZero();
        }
    }

    @Test
    void planOfManyChunksReplacesThePreviousOneInANamespaceWithTheLongestName() {
        String namespace = "😀".repeat(64);
        try (RelaymemClient client = connectClient()) {
            RewritePlanStore store = new RewritePlanStore(new RequestRetrier(client, _ -> {}), namespace);
            store.getLock().acquireLock();
            for (int positionCount : List.of(40_000, 1)) {
                RewritePlan plan = new RewritePlan(
                        positionCount,
                        IntStream.range(0, positionCount)
                                .mapToObj(i -> new RewritePlan.Position("é" + UUID.randomUUID(), i, i))
                                .toList());
                store.savePlan(plan);
                assertThat(store.readPlan()).isEqualTo(plan);
            }
            store.deletePlan();
            store.getLock().releaseLock();

            assertThat(client.listNamespaces("😀", 1, null).names()).isEmpty();
        }
    }

    @Test
    void planIsIgnoredAfterAnImportHasChangedItsVersions() {
        RewritePlan plan = new RewritePlan(1, List.of(new RewritePlan.Position("m1", 1, 1)));
        String stateNamespace = RewritePlanStore.deriveStateNamespace("imported");
        try (RelaymemClient client = connectClient()) {
            RewritePlanStore store = new RewritePlanStore(new RequestRetrier(client, _ -> {}), "imported");
            store.getLock().acquireLock();
            store.savePlan(plan);
            assertThat(store.readPlan()).isEqualTo(plan);

            client.recall(stateNamespace, Query.list())
                    .memories()
                    .reversed()
                    .forEach(stored -> client.write(stateNamespace, Change.update(stored.id())));

            assertThat(store.readPlan()).isEqualTo(RewritePlan.NONE);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 504", "501, 504", "501, 10"})
    void nextRunKeepsTheOrderOfAnImportAfterAnAbortedRewrite(int abortedWriteNumber, int importedCount) {
        assertImportedOrderIsKept(501, abortedWriteNumber, importedCount);
    }

    @Test
    @ExpectedToFail(
            value = "The import's only write to a planned memory counts as the aborted run's last write",
            withExceptions = AssertionError.class)
    void nextRunKeepsTheOrderOfAnImportOfOnePlannedMemory() {
        assertImportedOrderIsKept(2, 1, 4);
    }

    private void assertImportedOrderIsKept(int unembeddedCount, int abortedWriteNumber, int importedCount) {
        List<Memory> original = createPartlyEmbeddedMemories(unembeddedCount);
        assertThatThrownBy(() -> runReindexInProcess(message -> {
                    if (message.contains("writing " + abortedWriteNumber + " ")) {
                        throw new CancellationException();
                    }
                }))
                .isInstanceOf(CancellationException.class);
        importMemories(original.subList(0, importedCount));

        runReindexInProcess(_ -> {});

        List<String> expectedIds =
                new ArrayList<>(original.stream().map(Memory::id).toList());
        Collections.rotate(expectedIds, -importedCount);
        assertThat(listMemories().reversed()).map(Memory::id).containsExactlyElementsOf(expectedIds);
    }

    @Test
    void runKeepsThePositionOfOneMemoryImportedDuringItsRewrite() {
        List<Memory> original = createPartlyEmbeddedMemories(3);
        Memory imported = original.get(original.size() - 2);
        AtomicInteger messageCount = new AtomicInteger();

        runReindexInProcess(_ -> {
            if (messageCount.incrementAndGet() == 1) {
                importMemories(List.of(imported));
            }
        });

        List<String> expectedIds =
                new ArrayList<>(original.stream().map(Memory::id).toList());
        Collections.swap(expectedIds, original.size() - 2, original.size() - 1);
        assertThat(listMemories().reversed()).map(Memory::id).containsExactlyElementsOf(expectedIds);
    }

    @Test
    void runKeepsTheOrderOfAnImportDuringItsRewrite() {
        List<Memory> original = createPartlyEmbeddedMemories(3);
        AtomicInteger messageCount = new AtomicInteger();

        runReindexInProcess(_ -> {
            if (messageCount.incrementAndGet() == 1) {
                importMemories(original);
            }
        });

        assertOnlyEmbeddingsChanged(original.reversed());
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

    /** Returns three embedded memories and {@code unembeddedCount} newer ones, oldest first. */
    private List<Memory> createPartlyEmbeddedMemories(int unembeddedCount) {
        applyChanges(Change.remember("a", "aaa"), Change.remember("b", "bbb"), Change.remember("c", "ccc"));
        runReindexInProcess(_ -> {});
        applyChanges(IntStream.range(0, unembeddedCount)
                .mapToObj(i -> Change.remember("m" + i, "aaa"))
                .toArray(Change[]::new));
        return listMemories().reversed();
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
            new Reindexer(new SemanticMemory(client, NAMESPACE, Embedder.loadLocalModel(64)), false, progress)
                    .reindexMemories();
        }
    }

    private void assertOnlyEmbeddingsChanged(List<Memory> before) {
        List<Memory> after = listMemories();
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
        builder.environment().putAll(environment);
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
