package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.reflect.ClassPath;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the contents of the archive outside the checkout, through a symbolic link, with no Java on PATH. */
class DistributionTest {
    private static Path installation;
    private static Path programDirectory;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @BeforeAll
    static void installDistribution(@TempDir Path directory) throws IOException {
        Path distribution = Path.of("../target/distribution");
        assertThat(distribution)
                .as("the directory that ./relaymem test assembles")
                .isDirectory();
        installation = directory.toRealPath().resolve("an installation");
        programDirectory = Files.createDirectory(directory.resolve("bin"));
        String script = """
                cp -a "$1" "$2"
                ln -s "$2/bin/relaymem" $(type -P bash dirname readlink setsid taskset sh mktemp mv rm tail) "$3"
                """;
        ProgramResult.runProgram(new ProcessBuilder(
                        "bash",
                        "-ec",
                        script,
                        "bash",
                        distribution.toString(),
                        installation.toString(),
                        programDirectory.toString()))
                .requireOutput();
    }

    @Test
    void bundledRuntimeServesASecuredCluster() throws IOException {
        Path directory = fixture.getDirectory();
        String classArchive = runInstalledCommand("class-archive").strip();
        runInstalledCommand(
                "cluster",
                "up",
                "--dir",
                directory,
                "--nodes",
                3,
                "--tls",
                "--tokens",
                "--base-port",
                FreePorts.findBasePort());
        runInstalledCommand("remember", "--dir", directory, "u1", "m1", "likes café");

        assertThat(runInstalledCommand("recall", "--dir", directory, "u1")).contains("likes café");
        LocalCluster cluster = LocalCluster.open(directory);
        assertThat(cluster.getAdmin(1).get("/metrics").body()).contains("relaymem_memories");
        assertThat(ProcessHandle.of(cluster.getNode(1).pid())
                        .flatMap(process -> process.info().command()))
                .contains(installation.resolve("runtime/bin/java").toString());
        assertThat(classArchive).startsWith(installation.toString());
        assertThat(Path.of("/proc/" + cluster.getNode(1).pid() + "/maps"))
                .content()
                .contains(classArchive);
        assertThat(Files.readString(Path.of("/proc/" + cluster.getNode(1).pid() + "/cmdline")))
                .contains("\0-cp\0" + findJar("server") + "\0");
    }

    @ParameterizedTest
    @CsvSource({
        "server, api config consensus engine server storage, picocli org.bouncycastle ai.onnxruntime",
        "cli, admin api cli client cluster config consensus engine server storage, ai.onnxruntime",
        "mcp, admin api client config mcp, org.bouncycastle io.prometheus it.unimi.dsi"
    })
    void classPathHoldsOnlyTheExpectedModules(String module, String expectedModules, String forbiddenPackages)
            throws IOException {
        try (var loader = new URLClassLoader(new URL[] {findJar(module).toUri().toURL()}, null)) {
            // Like the JVM, this follows the Class-Path of each manifest.
            List<String> classNames = ClassPath.from(loader).getTopLevelClasses().stream()
                    .map(ClassPath.ClassInfo::getName)
                    .toList();

            assertThat(classNames.stream()
                            .filter(name -> name.startsWith("io.relaymem."))
                            .map(name -> name.split("\\.", -1)[2])
                            .distinct())
                    .containsExactlyInAnyOrder(expectedModules.split(" "));
            assertThat(forbiddenPackages.split(" "))
                    .noneMatch(prefix -> classNames.stream().anyMatch(name -> name.startsWith(prefix + ".")));
        }
    }

    /** The JVM ignores a missing library, as it would be if Maven chose different versions for two modules. */
    @ParameterizedTest
    @ValueSource(strings = {"server", "cli", "tools"})
    void librariesOfTheManifestExist(String module) throws IOException {
        try (var jar = new JarFile(findJar(module).toFile())) {
            assertThat(jar.getManifest()
                            .getMainAttributes()
                            .getValue("Class-Path")
                            .split(" "))
                    .allSatisfy(name ->
                            assertThat(installation.resolve("lib", name)).isRegularFile());
        }
    }

    @Test
    void helpAndCompletionIncludeTheTestTools() {
        String help = runInstalledCommand("--help");
        String completion = runInstalledCommand("completion");

        assertThat(List.of(
                        "demo",
                        "bench",
                        "bench-operations",
                        "soak",
                        "chaos",
                        "power-loss",
                        "check-history",
                        "simulate",
                        "cluster"))
                .allSatisfy(command -> {
                    assertThat(help).contains("\n  " + command + " ");
                    assertThat(completion).containsPattern("local commands=\"(.* )?" + command + " ");
                });
        assertThat(runInstalledCommand("help", "chaos")).contains("Usage: relaymem chaos");
    }

    @Test
    void versionHasAChangelogEntry() {
        String version = runInstalledCommand("--version").strip().replace("relaymem ", "");

        assertThat(installation.resolve("CHANGELOG.md")).content().contains("## " + version + " ");
    }

    @Test
    void mcpServerAndAlertRulesAreIncluded() {
        assertThat(installation.resolve("monitoring/alerts.yml")).isNotEmptyFile();
        assertThat(runInstalledCommand("mcp", "--help")).contains("Usage: relaymem mcp");
    }

    @Test
    void relativeLinksOfTheDocumentationResolve() throws IOException {
        Pattern relativeLink = Pattern.compile("]\\(([\\w./-]+)[#)]");
        List<Path> pages = new ArrayList<>(List.of(installation.resolve("README.md")));
        try (Stream<Path> files = Files.walk(installation.resolve("docs"))) {
            files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
        }
        List<Path> targets = new ArrayList<>();
        for (Path page : pages) {
            relativeLink
                    .matcher(Files.readString(page))
                    .results()
                    .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
        }

        assertThat(targets).isNotEmpty().allMatch(Files::exists);
    }

    private static Path findJar(String module) throws IOException {
        try (var jars = Files.newDirectoryStream(installation.resolve("lib"), "relaymem-" + module + "-*.jar")) {
            return Iterables.getOnlyElement(jars);
        }
    }

    private static String runInstalledCommand(Object... arguments) {
        ProcessBuilder builder = new ProcessBuilder(
                        programDirectory.resolve("relaymem").toString())
                .directory(programDirectory.toFile());
        Arrays.stream(arguments).map(Object::toString).forEach(builder.command()::add);
        builder.environment().clear();
        builder.environment().put("PATH", programDirectory.toString());
        builder.environment().put("JAVA_HOME", "/nonexistent");
        return ProgramResult.runProgram(builder).requireOutput();
    }
}
