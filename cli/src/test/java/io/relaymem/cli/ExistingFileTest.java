package io.relaymem.cli;

import static io.relaymem.cli.Commands.assertOneLineError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.security.SecurityDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mistyped argument does not cost the content of an existing file. */
@ShortWarmup
class ExistingFileTest {
    private static LocalCluster cluster;

    @TempDir
    private Path directory;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(
                Path.of("target", "clusters", UUID.randomUUID().toString()),
                ClusterOptions.builder()
                        .nodeCount(3)
                        .basePort(FreePorts.findBasePort())
                        .build());
        runOnCluster("remember", "u1", "m1", "tea").requireOutput();
        runOnCluster("remember", "u2", "m1", "coffee").requireOutput();
    }

    @AfterAll
    static void stopCluster() {
        cluster.destroy();
    }

    @ParameterizedTest
    @ValueSource(strings = {"--namespace=TYPO", "--prefix=TYPO", "--namespace=u1", "--prefix=u2"})
    void exportKeepsAnExportOfOtherNamespaces(String selection) throws IOException {
        Path file = directory.resolve("existing.jsonl");
        runOnCluster("export", file).requireOutput();
        String content = Files.readString(file);

        assertOneLineError(runOnCluster("export", file, selection), "omits its namespace", "--overwrite");

        assertThat(file).hasContent(content);
        runOnCluster("export", file, selection, "--overwrite").requireOutput();
        assertThat(file).hasContent(runOnCluster("export", selection).output());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "notes",
                "[1]",
                "null",
                "\0\0ÿþ",
                "{\"namespace\":\"u1\",\"id\":\"m\",\"text\":\"for an import\"}"
            })
    void exportKeepsAFileThatIsNoExport(String content) throws IOException {
        byte[] bytes = content.getBytes(StandardCharsets.ISO_8859_1);
        Path file = Files.write(directory.resolve("other"), bytes);

        assertOneLineError(runOnCluster("export", file), "not an export");

        assertThat(file).hasBinaryContent(bytes);
    }

    @Test
    void exportReplacesItsPredecessorUnlessAllOfItsNamespacesAreGone() throws IOException {
        Path file = Files.createFile(directory.resolve("daily.jsonl"));
        runOnCluster("remember", "daily/1", "m1", "tea", "--metadata={\"n\":1e400}")
                .requireOutput();
        runOnCluster("remember", "daily/2", "m1", "tea").requireOutput();
        runOnCluster("export", file, "--prefix=daily/").requireOutput();
        runOnCluster("forget", "daily/1", "--all").requireOutput();
        runOnCluster("export", file, "--prefix=daily/").requireOutput();
        runOnCluster("forget", "daily/2", "--all").requireOutput();

        assertOneLineError(runOnCluster("export", file, "--prefix=daily/"), "none of its namespaces");
        assertOneLineError(runOnCluster("export", file), "none of its namespaces");

        assertThat(file).content().hasLineCount(1).contains("daily/2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"created_at_ms", "version"})
    void exportKeepsAnotherClustersExportOfTheSameNamespace(String differingField) throws IOException {
        String content = runOnCluster("export", "--namespace=u1")
                .output()
                .replaceAll(differingField + "\":\\d+", differingField + "\":1000000");
        Path file = Files.writeString(directory.resolve("other.jsonl"), content);

        assertOneLineError(runOnCluster("export", file), "from this cluster");
        assertThat(file).hasContent(content);
    }

    @Test
    void exportKeepsAnotherClustersExportWhoseVersionsAnImportHasReproduced() throws IOException {
        Path file = directory.resolve("source.jsonl");
        String attribute = "user:relaymem.cluster_ids";
        runOnCluster("export", file, "--namespace=u1").requireOutput();
        String recordedIds = new String((byte[]) Files.getAttribute(file, attribute), StandardCharsets.UTF_8);
        String idPrefix = cluster.getStatuses().getFirst().getClusterId().substring(0, 8);
        assertThat(recordedIds).isEqualTo("0=" + idPrefix);

        Files.setAttribute(
                file, attribute, recordedIds.replace(idPrefix, "other").getBytes(StandardCharsets.UTF_8));

        assertOneLineError(runOnCluster("export", file), "another cluster");
    }

    /** Equal lines are what a cluster has whose import reproduced the versions of the file. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exportKeepsACopyWhoseLinesItPartlyHolds(boolean isCopiedOntoOwnExport) throws IOException {
        Path file = directory.resolve("copy.jsonl");
        if (isCopiedOntoOwnExport) {
            runOnCluster("export", file, "--namespace=u1").requireOutput();
        }
        String line = runOnCluster("export", "--namespace=u1").output();
        String content = line + line.replace("m1", "absent");
        Files.writeString(file, content);

        assertOneLineError(runOnCluster("export", file, "--namespace=u1"), "from this cluster", "--overwrite");

        assertThat(file).hasContent(content);
        runOnCluster("export", file, "--namespace=u1", "--overwrite").requireOutput();
        runOnCluster("export", file, "--namespace=u1").requireOutput();
    }

    @Test
    void exportReplacesItsPredecessorAfterEveryMemoryWasRewritten() {
        Path file = directory.resolve("profile.jsonl");
        for (String text : new String[] {"first", "second"}) {
            runOnCluster("remember", "profile", "m1", text).requireOutput();
            runOnCluster("export", file, "--namespace=profile").requireOutput();
        }

        assertThat(file).content().contains("second");
    }

    @Test
    void exportReplacesItsPredecessorWithALongNumber() throws IOException {
        Path file = directory.resolve("number.jsonl");
        String line = "{'namespace':'number','id':'m1','text':'tea','metadata':{'n':" + "1".repeat(5_000) + "}}";
        runOnCluster("import", Files.writeString(directory.resolve("input.jsonl"), line.replace('\'', '"')))
                .requireOutput();
        runOnCluster("export", file, "--namespace=number").requireOutput();

        assertThat(runOnCluster("export", file, "--namespace=number").requireOutput())
                .contains("exported: 1");
    }

    @Test
    void certificateKeepsTheFilesOfAnotherAuthority() throws IOException {
        issueCertificate("first", "node1").requireOutput();
        issueCertificate("first", "node1").requireOutput();
        issueCertificate("second", "node2").requireOutput();
        String certificate = Files.readString(directory.resolve("first/ca.pem"));
        String key = Files.readString(directory.resolve("first/ca.key"));

        assertOneLineError(issueCertificate("frist", "node1"), "is missing");
        assertOneLineError(issueCertificate("second", "first"), "another certificate authority");
        assertThat(directory.resolve("node1/ca.pem")).hasContent(certificate);
        assertThat(directory.resolve("first/ca.pem")).hasContent(certificate);

        Files.delete(directory.resolve("first/ca.pem"));
        assertOneLineError(issueCertificate("first", "node3"), "ca.key exists");
        assertThat(directory.resolve("first/ca.key")).hasContent(key);
    }

    @Test
    void newTokensFileKeepsAnExistingOperatorToken() throws IOException {
        SecurityDirectory security = new SecurityDirectory(directory);
        Files.writeString(security.getOperatorTokenFile(), "token");

        assertThatThrownBy(security::createTokens).hasMessageContaining("operator.token exists");

        assertThat(security.getOperatorTokenFile()).hasContent("token");
    }

    @Test
    void chaosKeepsAFileThatIsNoReport() throws IOException {
        Path file = Files.writeString(directory.resolve("index.html"), "<title>other</title>");

        assertOneLineError(Commands.runCommand("chaos", "--duration=1", "--report", file), "not an earlier report");

        assertThat(file).hasContent("<title>other</title>");
    }

    private ProgramResult issueCertificate(String authorityName, String outputName) {
        return Commands.runCommand(
                "certificate",
                "--hosts=localhost",
                "--ca-dir",
                directory.resolve(authorityName),
                "--output",
                directory.resolve(outputName));
    }

    private static ProgramResult runOnCluster(Object... arguments) {
        return Commands.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--dir", cluster.getDirectory()))
                .toArray());
    }
}
