package io.relaymem.cli;

import static io.relaymem.cli.Commands.assertOneLineError;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.filter.Comparison;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.client.Change;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.Memory;
import io.relaymem.client.MemoryFilter;
import io.relaymem.client.NamespacePage;
import io.relaymem.client.Query;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalFleet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the data commands and the Java client's queries against a fleet of two clusters with tokens and TLS. */
@ShortWarmup
class DataCommandTest {
    private static final Path DIRECTORY = Path.of("target", "clusters", "fleet " + UUID.randomUUID());
    private static final String CONTROL_TEXT = "é😀\u001b[2J\u009b\u007f\n" + (char) 0x202E;

    private static LocalFleet fleet;
    private static RelaymemClient client;

    private Path file;

    @BeforeAll
    static void startFleet() {
        fleet = LocalFleet.start(
                DIRECTORY,
                2,
                ClusterOptions.builder()
                        .nodeCount(3)
                        .dimension(3)
                        .tokens(true)
                        .tls(true)
                        .basePort(FreePorts.findBasePort(2)),
                _ -> {});
        client = RelaymemClient.connect(ClientOptions.DEFAULTS.withCredentials(fleet.getCredentials()), getAddress());
    }

    @AfterAll
    static void stopFleet() {
        Optional.ofNullable(client).ifPresent(RelaymemClient::close);
        LocalFleet.open(DIRECTORY).destroy();
    }

    @BeforeEach
    void selectFile(@TempDir Path directory) {
        file = directory.resolve("memories.jsonl");
    }

    @Test
    void refusesTimesInOtherUnits() {
        assertThat(runOnFleet("remember", "units", "m", "t", "--created-at-ms", "1796986102373560")
                        .errorOutput())
                .contains("milliseconds since the Unix epoch", "looks like microseconds");
        assertThat(runOnFleet("forget", "units", "--filter", "{\"created_at_ms\":{\"gt\":1796986102}}")
                        .errorOutput())
                .contains("milliseconds since the Unix epoch", "looks like seconds");
    }

    @Test
    void javaClientPatchesMetadataAloneAndInABatch() {
        client.write("patch", Change.remember("m", "t").withMetadata("{\"a\":1,\"b\":2}"));

        client.write("patch", Change.update("m").withMetadataPatch("{\"c\":3}"));
        client.write("patch", Change.update("m").withMetadataPatch("{\"a\":null}"), Change.forget("other"));

        assertThat(client.get("patch", "m").orElseThrow().metadata()).isEqualTo("{\"b\":2,\"c\":3}");
    }

    @Test
    void javaClientRefreshesAloneAndInABatch() {
        long version = client.write("refresh", Change.remember("m", "t")).index();
        Change refresh = Change.refresh("m", Duration.ofHours(1)).ifVersion(version);

        assertThat(client.write("refresh", refresh).count()).isEqualTo(1);
        assertThat(client.write("refresh", refresh, Change.forget("other")).count())
                .isEqualTo(1);

        assertThat(client.get("refresh", "m").orElseThrow().version()).isEqualTo(version);
        client.write("refresh", Change.forgetAll());
    }

    @Test
    void remembersRecallsAndForgets() {
        runSuccessfully(
                "remember", "basic", "m1", CONTROL_TEXT, "--tag=a", "--metadata={\"n\":2}", "--vector=[1, 0, 0]");
        runSuccessfully("remember", "basic", "m2", "@second", "--vector=-1,0,0", "--ttl-ms=600000");

        assertThat(runSuccessfully("recall", "basic", "--vector=1,0,0", "--limit=1"))
                .isEqualTo("1.0000  m1  é😀\\u001B[2J\\u009B\\u007F\\u000A\\u202E  [a]  {\"n\":2}\n");
        assertThat(runSuccessfully("recall", "basic", "--query=seconds")).matches("0\\.\\d+  m2  @second\n");
        assertThat(runSuccessfully("recall", "basic", "--query=absent", "--vector=1,0,0"))
                .startsWith("0.3333  m1");
        assertThat(runSuccessfully("recall", "basic", "--count", "--filter={\"metadata\":{\"n\":{\"gt\":1}}}"))
                .isEqualTo("1\n");
        assertThat(runSuccessfully("recall", "basic", "m2", "--json"))
                .contains("\"text\":\"@second\"", "expires_at_ms");
        assertOneLineError(runOnFleet("remember", "basic", "m1", "other", "--if-version=0"), "if_version");
        assertThat(runOnFleet("recall", "basic", "a question").errorOutput()).contains("no memory has this ID");
        assertOneLineError(runOnFleet("forget", "basic"), "ID and --all");
        assertThat(runSuccessfully("forget", "basic", "m1", "--json")).contains("\"count\":1");
        assertThat(runSuccessfully("recall", "basic")).isEqualTo("m2  @second\n");
        runSuccessfully("forget", "basic", "--all");
        assertThat(runSuccessfully("namespaces", "--prefix=basic")).isEmpty();
    }

    @Test
    void exportThenImportKeepsContentAndOrder() throws IOException {
        List<String> namespaces = createNamespaces("copy/", 20);
        client.write(
                "copy/0",
                IntStream.range(0, 450)
                        .mapToObj(i -> Change.remember("b" + i, ""))
                        .toArray(Change[]::new));
        client.write(
                "copy/0",
                Change.remember("z", CONTROL_TEXT)
                        .withTags("b", "é")
                        .withVector(-0f, Float.MIN_VALUE, 1 / 3f)
                        .withMetadata("{\"z\":18446744073709551617,\"a\":[1.50,1e400,{}]}"));
        client.write("copy/1", Change.remember("expiring", "t").withTtl(Duration.ofHours(1)));
        client.write(
                "copy/2",
                Change.remember("m", "old").withCreatedAt(Instant.EPOCH).withUpdatedAt(Instant.ofEpochMilli(5)));
        List<Memory> expected = listMemories(namespaces);

        assertThat(runSuccessfully("export", file, "--prefix=copy/")).isEqualTo("memories exported: 472\n");
        assertThat(runSuccessfully("export", "--prefix=copy/"))
                .isEqualTo(Files.readString(file))
                .doesNotContain("\u001b", "\u009b");
        namespaces.forEach(namespace -> client.write(namespace, Change.forgetAll()));
        assertThat(runSuccessfully("import", file)).startsWith("memories imported: 472,");

        assertThat(listMemories(namespaces))
                .usingRecursiveComparison()
                .ignoringFields("version")
                .isEqualTo(expected);
    }

    @Test
    void importKeepsTheTimesOfALine() throws IOException {
        String times =
                "\"created_at_ms\":1577836800000,\"updated_at_ms\":1609459200000,\"expires_at_ms\":32503680000000";
        Files.writeString(file, "{\"id\":\"m1\",\"text\":\"tea\"," + times + "}");

        runSuccessfully("import", file, "--namespace=dated");

        assertThat(runSuccessfully("export", "--namespace=dated")).contains(times);
    }

    @Test
    void forgetsOnlyTheMatchesOfTagsAndAFilter() {
        for (int i = 0; i < 4; i++) {
            client.write(
                    "matching",
                    Change.remember("m" + i, "t").withTags("t" + i % 2).withMetadata("{\"n\":" + i + "}"));
        }

        assertOneLineError(
                runOnFleet("forget", "matching", "--all", "--filter={}"), "filter must not be null or empty");
        assertOneLineError(runOnFleet("forget", "matching", "--filter="), "filter must be a JSON object");
        assertOneLineError(runOnFleet("forget", "matching", "--tag="), "must not be empty");
        assertOneLineError(runOnFleet("forget", "matching", "m0", "--tag=t1"), "without an ID");
        assertThat(runSuccessfully("forget", "matching", "--tag=t0", "--filter={\"metadata\":{\"n\":{\"gt\":0}}}"))
                .startsWith("memories changed: 1 ");
        assertThat(client.write("matching", Change.forgetMatching(new MemoryFilter().withoutTags("t0")))
                        .count())
                .isEqualTo(2);
        assertThat(listMemories(List.of("matching"))).map(Memory::id).containsExactly("m0");
    }

    @Test
    void importOfOverASecondReportsProgress() throws IOException {
        Files.writeString(file, "{\"id\":\"m1\",\"text\":\"tea\"}\n".repeat(8));

        assertThat(runOnFleet("import", file, "--namespace=progress", "--rate=5")
                        .errorOutput())
                .containsPattern("import: [2-8] of 8 memories");
    }

    @Test
    void repeatedImportCompletesAnInterruptedOneAndKeepsLaterChanges() throws IOException {
        String firstLine = "\uFEFF{\"id\":\"m1\",\"text\":\"first\"}\r\n";
        Files.writeString(file, firstLine);
        runSuccessfully("import", file, "--namespace=resumed");
        client.write("resumed", Change.update("m1").withText("changed"));
        Files.writeString(
                file,
                firstLine
                        + "\r\n \t\n{\"id\":\"m2\",\"text\":\"expired\",\"expires_at_ms\":1000000000000}\r\n\n{\"id\":\"m3\",\"text\":\"last\"}");

        assertThat(runSuccessfully("import", file, "--namespace=resumed", "--json"))
                .isEqualTo("{\"imported\":1,\"existing\":1,\"expired\":1}\n");
        assertThat(runSuccessfully("recall", "resumed")).isEqualTo("m3  last\nm1  changed\n");
        runSuccessfully("import", file, "--namespace=resumed", "--overwrite");
        assertThat(runSuccessfully("recall", "resumed")).isEqualTo("m3  last\nm1  first\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"namespace":"bad","id":"m","txet":"t"}                  | unknown field 'txet'
            {"id":"m","text":"t"}                                    | namespace is required
            {"namespace":"bad","id":"m","text":"t","vector":[1,2]}   | vector must have 3 dimensions
            {"namespace":"bad","id":"m","text":"t","if_version":1}   | if_version is not allowed
            {"namespace":"bad","id":"m","text":"é"}                  | not valid UTF-8
            {"namespace":"bad","id":"m",                             | not valid JSON
            [{"namespace":"bad"}]                                    | must be a JSON object, got an array
            """)
    void badLineIsNamedBeforeAnyWrite(String line, String expectedMessage) throws IOException {
        Files.writeString(
                file, "{\"namespace\":\"bad\",\"id\":\"m\",\"text\":\"t\"}\n".repeat(1_500) + "\n" + line, ISO_8859_1);

        assertOneLineError(runOnFleet("import", file), "line 1502: ", expectedMessage);
        assertThat(client.count("bad", Query.list()).count()).isZero();
    }

    @Test
    void unreadableFilesAreNamed() throws IOException {
        assertOneLineError(runOnFleet("import", file), file.toString());
        assertOneLineError(runOnFleet("import", file.getParent()), "must not be a directory");
        assertOneLineError(runOnFleet("export", file.resolve("child")), "existing directory");
        assertOneLineError(runOnFleet("import", Files.writeString(file, "{}", UTF_16)), "UTF-16");
        assertOneLineError(runOnFleet("import", Files.writeString(file, "x".repeat(5 << 20))), "line 1: ", "limit");
    }

    @Test
    void prefixTokenExportsOnlyItsPrefixAndAFailedExportKeepsTheFile() throws IOException {
        createNamespaces("tenant/", 4);
        Path tokenFile = Files.writeString(
                file.resolveSibling("token"),
                Commands.runCommand("token", "add", "--dir", DIRECTORY, "--name=reader", "--read=tenant/")
                        .output());
        Function<String, ProgramResult> export = prefix -> Commands.runCommand(
                "export",
                file,
                "--prefix",
                prefix,
                "--fleet",
                DIRECTORY.resolve("fleet.json"),
                "--token-file",
                tokenFile,
                "--ca-file",
                fleet.getClusters().getFirst().getSecurityDirectory().getCaFile());

        Polling.waitUntil(
                "the nodes load the token",
                ClusterFixture.TIMEOUT,
                () -> export.apply("tenant/").exitCode() == 0);

        assertOneLineError(export.apply(""), "token");
        assertThat(Files.readAllLines(file)).hasSize(4);
        assertThat(file.getParent()).isDirectoryNotContaining("glob:**.partial");
    }

    @Test
    void clientPagesThroughTheNamespacesOfAllClusters() {
        List<String> expected = createNamespaces("page/", 14).stream().sorted().toList();

        NamespacePage firstPage = client.listNamespaces("page/", 7, null);
        NamespacePage lastPage = client.listNamespaces("page/", 7, firstPage.cursor());

        assertThat(firstPage.names()).isEqualTo(expected.subList(0, 7));
        assertThat(lastPage).isEqualTo(new NamespacePage(expected.subList(7, 14), null));
        assertThat(client.listNamespaces("absent", 7, null).names()).isEmpty();
    }

    @Test
    void clientFiltersListsSearchesAndCounts() {
        long base = Long.MAX_VALUE - 100;
        client.write(
                "filtered",
                IntStream.range(0, 100)
                        .mapToObj(i -> Change.remember("m" + i, "t")
                                .withTags("t" + i % 3)
                                .withVector(10, (float) i, 0)
                                .withMetadata("{\"n\":" + (base + i) + ",\"o\":{\"s\":\"x\"}}"))
                        .toArray(Change[]::new));
        Instant createdAt = client.get("filtered", "m0").orElseThrow().createdAt();
        MemoryFilter filter = new MemoryFilter()
                .withAnyTag("t0", "t1")
                .withoutTags("t1")
                .whereCreated(Comparison.EQUAL, createdAt)
                .whereMetadata("n", Comparison.GREATER, base + 90)
                .whereMetadata("/o/s", Comparison.EQUAL, "x");

        assertThat(client.recall(
                                "filtered",
                                Query.search(1, 0, 0).withFilter(filter).withLimit(2))
                        .memories())
                .map(Memory::id)
                .containsExactly("m93", "m96");
        assertThat(client.recall("filtered", Query.list().withFilter(filter)).memories())
                .hasSize(3);
        assertThat(client.count("filtered", Query.list().withFilter(filter)).count())
                .isEqualTo(3);
        assertThat(client.count("filtered", Query.list().withFilter(filter.whereUpdated(Comparison.GREATER, createdAt)))
                        .count())
                .isZero();
    }

    private static List<String> createNamespaces(String prefix, int count) {
        List<String> namespaces =
                IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
        namespaces.forEach(namespace -> client.write(namespace, Change.remember("m", namespace)));
        return namespaces;
    }

    private static List<Memory> listMemories(List<String> namespaces) {
        return namespaces.stream()
                .flatMap(namespace ->
                        client.recall(namespace, Query.list().withLimit(1_000).withAllFields()).memories().stream())
                .toList();
    }

    private static String getAddress() {
        return "127.0.0.1:" + fleet.getClusters().getFirst().getNode(1).respPort();
    }

    private static String runSuccessfully(Object... arguments) {
        ProgramResult result = runOnFleet(arguments);
        assertThat(result.exitCode()).as(result.errorOutput()).isZero();
        return result.output();
    }

    private static ProgramResult runOnFleet(Object... arguments) {
        return Commands.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--dir", DIRECTORY))
                .toArray());
    }
}
