package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.FakeClock;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.client.Change;
import io.relaymem.client.Memory;
import io.relaymem.client.Query;
import io.relaymem.client.Recall;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Expiry times, and reruns of an import that stopped because the cluster was full. */
class ImportCommandTest {
    private static final String NAMESPACE = "u1";

    private static LocalCluster cluster;
    private static RelaymemClient client;

    private Path file;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(
                Path.of("target", "clusters", UUID.randomUUID().toString()),
                ClusterOptions.builder()
                        .nodeCount(3)
                        .basePort(FreePorts.findBasePort())
                        .build());
        client = RelaymemClient.connect("127.0.0.1:" + cluster.getNode(1).respPort());
    }

    @AfterAll
    static void stopCluster() {
        Optional.ofNullable(client).ifPresent(RelaymemClient::close);
        cluster.destroy();
    }

    @BeforeEach
    void resetState(@TempDir Path directory) {
        file = directory.resolve("memories.jsonl");
        client.write(NAMESPACE, Change.forgetAll());
    }

    @ParameterizedTest
    @ValueSource(longs = {4_000_000_000L, 4_000_000_000_000_000L})
    void expiryTimeInAnotherUnitIsRefused(long time) throws IOException {
        Files.writeString(file, formatLine("m1", "tea", ",\"expires_at_ms\":" + time));

        Commands.assertOneLineError(runOnCluster("import", file), "line 1: expires_at_ms");
    }

    @Test
    void wholeNumberInFloatingPointFormIsAccepted() throws IOException {
        Files.writeString(file, formatLine("m1", "tea", ",\"ttl_ms\":86400000.0"));
        runOnCluster("import", file).requireOutput();

        Files.writeString(file, formatLine("m1", "tea", ",\"ttl_ms\":1.5"));
        Commands.assertOneLineError(runOnCluster("import", file), "line 1: ttl_ms");
    }

    @Test
    void clockOfTheImporterExpiresNothing() throws IOException {
        Files.writeString(
                file, formatLine("m1", "tea", ",\"expires_at_ms\":" + (System.currentTimeMillis() + 200_000)));

        Commands.runWithEnvironment(
                        new FakeClock(file.resolveSibling("clock"), Duration.ofMinutes(4)).getEnvironment(),
                        "import",
                        file,
                        "--dir",
                        cluster.getDirectory())
                .requireOutput();

        assertThat(listIds()).containsExactly("m1");
    }

    @Test
    void rateLimitsTheWrites() throws IOException {
        Files.writeString(
                file, formatLine("m1", "tea", "") + formatLine("m2", "tea", "") + formatLine("m3", "tea", ""));

        runOnCluster("import", file, "--rate=1").requireOutput();

        assertThat(client.get(NAMESPACE, "m3").orElseThrow().createdAt())
                .isAfter(client.get(NAMESPACE, "m1").orElseThrow().createdAt().plusMillis(500));
    }

    @Test
    void expiredLastLineSupersedesAnEarlierOne() throws IOException {
        Files.writeString(
                file, formatLine("m1", "old", "") + formatLine("m1", "new", ",\"expires_at_ms\":1000000000000"));

        runOnCluster("import", file, "--overwrite").requireOutput();

        assertThat(listIds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--json", "--overwrite"})
    void rerunKeepsTheOrderAndRevivesNothing(String option) throws IOException {
        List<String> ids = writeLargeFile();
        runUntilFull(() -> runOnCluster("import", file, option));
        List<String> storedIds = listIds();
        // These are in a finished window, before the failed line in its window, and with --overwrite after that line.
        List<String> forgottenIds = List.of("m0", "m1001", storedIds.getLast());
        assertThat(storedIds).containsAll(forgottenIds);
        forgottenIds.forEach(id -> client.write(NAMESPACE, Change.forget(id)));

        String summary = runOnCluster("import", file, option, "--resume").requireOutput();

        int importedCount = Integer.parseInt(summary.replaceFirst("(?s)\\D*(\\d+).*", "$1"));
        assertThat(importedCount).as(summary).isLessThanOrEqualTo(ids.size() - ids.indexOf("m1001") - 1);
        assertThat(listIds())
                .isEqualTo(ids.stream().filter(id -> !forgottenIds.contains(id)).toList());
        assertThat(file.getParent()).isDirectoryNotContaining("glob:**.checkpoint");
        runOnCluster("import", file, option).requireOutput();
        assertThat(listIds()).containsAll(forgottenIds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newImportAfterAFailedOneKeepsTheOrder(boolean hasCheckpoint) throws IOException {
        if (!hasCheckpoint) {
            Files.createFile(file.resolveSibling("state"));
        }
        List<String> ids = writeLargeFile();
        runUntilFull(this::importFromPipe);

        importFromPipe().requireOutput();

        assertThat(listIds()).isEqualTo(ids);
    }

    @Test
    void rerunFromAPipeRevivesNothing() throws IOException {
        List<String> ids = writeLargeFile();
        runUntilFull(this::importFromPipe);
        client.write(NAMESPACE, Change.forget("m0"));

        importFromPipe("--resume").requireOutput();

        assertThat(client.get(NAMESPACE, "m0")).isEmpty();
        assertThat(listIds()).isEqualTo(ids.subList(1, ids.size()));
    }

    @Test
    void pipeWithOverwriteStoresItsTextAfterAFailedImportOfTheSameLines() throws IOException {
        writeLargeFile();
        runUntilFull(() -> importFromPipe("--overwrite"));
        client.write(NAMESPACE, Change.remember("m0", "stored in between"));

        importFromPipe("--overwrite").requireOutput();

        assertThat(client.get(NAMESPACE, "m0").map(Memory::text)).contains("x".repeat(20));
    }

    @Test
    void pipeWithABadLineStoresNothing() throws IOException {
        // The repeated id would make a streaming import send the first two lines before it parses the bad one.
        String goodLines = formatLine("m0", "a", "") + formatLine("m1", "b", "").repeat(2);
        Files.writeString(file, goodLines + formatLine("m2", "c", ",\"txet\":1"));

        assertThat(importFromPipe().errorOutput()).contains("line 4");

        assertThat(listIds()).isEmpty();
    }

    @Test
    void pipeWithOtherLinesDoesNotResume() throws IOException {
        List<String> ids = writeLargeFile();
        runUntilFull(this::importFromPipe);
        client.write(NAMESPACE, Change.forgetAll());
        Files.writeString(file, Files.readString(file).replace("\"m1\"", "\"n1\""));

        assertThat(importFromPipe("--resume").errorOutput()).contains("has no checkpoint");
        assertThat(listIds()).isEmpty();
        importFromPipe().requireOutput();

        assertThat(listIds()).hasSameSizeAs(ids).startsWith("m0", "n1");
    }

    @Test
    void rerunKeepsAnUpdateOfALineThatHasExpiredSince() throws IOException {
        long expiresAtMs = System.currentTimeMillis() + 8_000;
        Files.writeString(file, formatLine("plan", "trial", ",\"expires_at_ms\":" + expiresAtMs));
        for (int i = 0; i < 25; i++) {
            Files.writeString(file, formatLine("m" + i, "x".repeat(60_000), ""), StandardOpenOption.APPEND);
        }
        runUntilFull(() -> runOnCluster("import", file, "--overwrite"));
        client.write(NAMESPACE, Change.remember("plan", "permanent"));
        Polling.waitUntil(
                "the line's expiry time",
                Duration.ofSeconds(60),
                () -> client.fetchStatus().at("/clock/time_ms").asLong() > expiresAtMs + 1_000);

        runOnCluster("import", file, "--overwrite", "--resume").requireOutput();

        assertThat(client.get(NAMESPACE, "plan").map(Memory::text)).contains("permanent");
    }

    @Test
    void exportOfManyLargeNamespacesFitsASmallHeap() throws IOException {
        Change[] changes = IntStream.range(0, 60)
                .mapToObj(i -> Change.remember("m" + i, "\u20ac" + "x".repeat(60_000)))
                .toArray(Change[]::new);
        List<String> namespaces =
                IntStream.range(0, 17).mapToObj(i -> "large/" + i).toList();
        namespaces.forEach(namespace -> client.write(namespace, changes));
        try {
            Commands.runWithEnvironment(
                            Map.of("JAVA_TOOL_OPTIONS", "-Xmx96m"),
                            "export",
                            file,
                            "--prefix=large/",
                            "--dir",
                            cluster.getDirectory())
                    .requireOutput();
        } finally {
            namespaces.forEach(namespace -> client.write(namespace, Change.forgetAll()));
        }

        try (Stream<String> lines = Files.lines(file)) {
            assertThat(lines.count()).isEqualTo(17 * 60);
        }
    }

    private ProgramResult importFromPipe(String... options) {
        List<String> command = new ArrayList<>(List.of("bash", "-c", "cat \"$0\" | \"$@\"", file.toString()));
        command.addAll(Commands.buildJavaCommand("import", "-", "--dir", cluster.getDirectory()));
        command.addAll(List.of(options));
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("XDG_STATE_HOME", file.resolveSibling("state").toString());
        return ProgramResult.runProgram(builder);
    }

    private List<String> writeLargeFile() throws IOException {
        List<String> ids = new ArrayList<>();
        StringBuilder content = new StringBuilder();
        for (int i = 0; i < 1_600; i++) {
            ids.add("m" + i);
            content.append(formatLine(ids.getLast(), "x".repeat(i >= 1_000 && i % 4 == 0 ? 20_000 : 20), ""));
        }
        Files.writeString(file, content);
        return ids;
    }

    private static void runUntilFull(Supplier<ProgramResult> importer) {
        runOnCluster("cluster", "set", "--max-memory=1m").requireOutput();
        ProgramResult result = importer.get();
        runOnCluster("cluster", "set", "--max-memory=200m").requireOutput();
        assertThat(result.errorOutput()).contains("MEMORY_FULL");
    }

    private static String formatLine(String id, String text, String otherFields) {
        return "{\"namespace\":\"%s\",\"id\":\"%s\",\"text\":\"%s\"%s}\n".formatted(NAMESPACE, id, text, otherFields);
    }

    /** Returns the ids, oldest first. */
    private static List<String> listIds() {
        List<String> ids = new ArrayList<>();
        String cursor = null;
        do {
            Recall page = client.recall(NAMESPACE, Query.list().withLimit(100).withCursor(cursor));
            page.memories().forEach(memory -> ids.add(memory.id()));
            cursor = page.cursor();
        } while (cursor != null);
        return ids.reversed();
    }

    private static ProgramResult runOnCluster(Object... arguments) {
        return Commands.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--dir", cluster.getDirectory()))
                .toArray());
    }
}
