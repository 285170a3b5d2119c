package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.cli.support.ProgramResult;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the {@code relaymem} script in a small project, with scripts in place of Maven and the JDK. */
class LauncherTest {
    @TempDir
    Path temporaryDirectory;

    private Path projectDirectory;
    private Path jdkDirectory;
    private Path launcherLink;

    @BeforeEach
    void createProject() throws IOException {
        projectDirectory = temporaryDirectory.resolve("a project");
        jdkDirectory = temporaryDirectory.resolve("a jdk");
        writeFile(projectDirectory.resolve("relaymem"), Files.readString(Path.of("../relaymem")));
        FileUtils.copyDirectoryToDirectory(new File("../scripts"), projectDirectory.toFile());
        writeFile(projectDirectory.resolve("pom.xml"), "");
        writeFile(projectDirectory.resolve("cli/pom.xml"), "");
        writeSource("first");
        writeFile(jdkDirectory.resolve("release"), "JAVA_VERSION=\"25.0.1\"\n");
        writeFile(jdkDirectory.resolve("bin/javac"), "");
        writeFile(jdkDirectory.resolve("bin/java"), """
                #!/bin/sh
                while [ "$1" != -jar ]; do shift; done
                shift
                printf '%s\\n' "$@"
                """);
        writeFile(jdkDirectory.resolve("bin/mvn"), """
                #!/bin/sh
                echo build | tee -a builds.txt
                echo "$*" | grep -o 'relaymem.revision=[^ ]*' | cut -d= -f2 >revision.txt
                grep -qv invalid cli/src/main/Source || exit
                for module in server cli tools; do
                  mkdir -p $module/target && cp cli/src/main/Source $module/target/relaymem-$module-1.jar
                  printf %s "$PWD/cli/target/relaymem-cli-1.jar" >$module/target/runtime-classpath
                done
                """);
        launcherLink =
                Files.createSymbolicLink(temporaryDirectory.resolve("link"), projectDirectory.resolve("relaymem"));
    }

    @Test
    void concurrentCommandsShareOneBuildAndKeepTheirArguments() {
        List<ProgramResult> results =
                IntStream.range(0, 4).parallel().mapToObj(_ -> runLauncher()).toList();

        assertThat(results)
                .allSatisfy(result ->
                        assertThat(result.requireOutput().lines().skip(1)).containsExactly("cluster", "two words"));
        assertThat(projectDirectory.resolve("builds.txt")).hasContent("build");
    }

    @Test
    void changedSourceGetsANewJarAndLeavesTheOldOne() throws IOException {
        Path firstJar = findLaunchedJar();
        writeSource("second");

        assertThat(findLaunchedJar()).hasContent("second");
        assertThat(firstJar).hasContent("first");
    }

    @Test
    void failedBuildDoesNotRunAnOutdatedJar() throws IOException {
        findLaunchedJar();
        writeSource("invalid");

        ProgramResult result = runLauncher();
        assertThat(result.exitCode()).isOne();
        assertThat(result.output()).isEmpty();
        assertThat(result.errorOutput()).contains("the build failed");
    }

    @Test
    void buildNamesItsCommitAlsoInASourceArchive() throws IOException {
        Path revisionFile = projectDirectory.resolve("revision.txt");
        findLaunchedJar();
        assertThat(revisionFile).content().matches("sources-\\p{XDigit}{8}\n");

        writeSource("committed");
        Files.copy(Path.of("../.gitattributes"), projectDirectory.resolve(".gitattributes"));
        String commit = runInProject("""
                git init -q && git add .gitattributes relaymem scripts pom.xml cli/pom.xml cli/src &&
                git -c user.name=test -c user.email=test@example.com commit -qm test && git rev-parse --short=8 HEAD""");
        findLaunchedJar();
        assertThat(revisionFile).hasContent(commit);

        writeSource("changed");
        findLaunchedJar();
        assertThat(revisionFile).content().startsWith(commit + ".sources-");

        runInProject("git archive -o sources.tar HEAD && rm -rf .git target revision.txt && tar -xf sources.tar");
        findLaunchedJar();
        assertThat(revisionFile).hasContent(commit);
    }

    @Test
    void eachCommandRunsFromItsOwnJar() throws IOException {
        writeFile(jdkDirectory.resolve("bin/java"), "#!/bin/sh\necho \"$*\" | sed 's|.*/relaymem-||'\n");
        String expectedNode = "server-1.jar io.relaymem.server.NodeMain --config pom.xml";

        assertThat(runCommand("node", "--config", "pom.xml")).isEqualTo(expectedNode);
        assertThat(runCommand("node", "--config=pom.xml")).isEqualTo(expectedNode);
        assertThat(runCommand("node", "--config", "--help")).isEqualTo("cli-1.jar node --config --help");
        assertThat(runCommand("fleet", "status")).isEqualTo("cli-1.jar fleet status");
        assertThat(runCommand("help", "fleet")).isEqualTo("tools-1.jar help fleet");
        assertThat(runCommand("chaos")).isEqualTo("tools-1.jar chaos");
    }

    @Test
    void missingLocaleIsReplacedByUtf8() throws IOException {
        writeFile(jdkDirectory.resolve("bin/java"), "#!/bin/sh\nlocale charmap\n");

        assertThat(runLauncher(Map.of("LC_ALL", "xx_XX.UTF-8")).requireOutput().strip())
                .isEqualTo("UTF-8");
    }

    @Test
    void jvmWarningsGoToStandardError() throws IOException {
        // The JVM warns that the young generation exceeds the heap.
        writeFile(
                jdkDirectory.resolve("bin/java"),
                "#!/bin/sh\nexec '%s/bin/java' -XX:+UseSerialGC -Xmx16m -Xmn32m $(echo \"$*\" | grep -o -- '-Xlog[^ ]*') -version\n"
                        .formatted(System.getProperty("java.home")));

        ProgramResult result = runLauncher();

        assertThat(result.output()).isEmpty();
        assertThat(result.errorOutput()).contains("[warning]");
    }

    private String runInProject(String script) {
        return ProgramResult.runProgram(new ProcessBuilder("sh", "-c", script).directory(projectDirectory.toFile()))
                .requireOutput()
                .strip();
    }

    private Path findLaunchedJar() {
        return Path.of(runLauncher().requireOutput().lines().findFirst().orElseThrow());
    }

    private ProgramResult runLauncher() {
        return runLauncher(Map.of());
    }

    private String runCommand(String... arguments) {
        return runLauncher(Map.of(), List.of(arguments)).requireOutput().strip();
    }

    private ProgramResult runLauncher(Map<String, String> environment) {
        return runLauncher(environment, List.of("cluster", "two words"));
    }

    private ProgramResult runLauncher(Map<String, String> environment, List<String> arguments) {
        ProcessBuilder builder = new ProcessBuilder("bash", launcherLink.toString());
        builder.command().addAll(arguments);
        builder.environment().put("JAVA_HOME", temporaryDirectory.toString());
        builder.environment().put("PATH", jdkDirectory.resolve("bin") + File.pathSeparator + System.getenv("PATH"));
        builder.environment().putAll(environment);
        return ProgramResult.runProgram(builder);
    }

    private void writeSource(String content) throws IOException {
        writeFile(projectDirectory.resolve("cli/src/main/Source"), content);
    }

    private static void writeFile(Path file, String content) throws IOException {
        Files.createDirectories(file.getParent());
        assertThat(Files.writeString(file, content).toFile().setExecutable(true))
                .isTrue();
    }
}
