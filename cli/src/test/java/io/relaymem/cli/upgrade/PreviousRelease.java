package io.relaymem.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.relaymem.admin.support.FileLocks;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.support.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;

/** A built source tree of the release from which this build upgrades without stopping. */
public record PreviousRelease(Path directory) {
    static final String COMMIT = "1da26b19";

    private static final String DIRECTORY_VARIABLE = "RELAYMEM_PREVIOUS_RELEASE";
    private static final Path CACHE_DIRECTORY = Path.of("../target/releases").toAbsolutePath();

    /** Builds the release once, from the git history unless its sources are given. Skips the test if neither exists. */
    public static PreviousRelease buildRelease() {
        String givenDirectory = System.getenv(DIRECTORY_VARIABLE);
        PreviousRelease release = new PreviousRelease(
                givenDirectory == null
                        ? CACHE_DIRECTORY.resolve(COMMIT)
                        : Path.of("..").resolve(givenDirectory).toAbsolutePath());
        Uncheck.run(() -> FileLocks.runLocked(CACHE_DIRECTORY.resolve("lock"), () -> {
            if (givenDirectory == null && !Files.exists(release.directory)) {
                extractSources(release.directory);
            }
            Programs.runProgram(List.of(release.getLauncher().toString(), "--version"));
        }));
        return release;
    }

    Path findJar() {
        var jars = FileUtils.listFiles(directory.resolve("target/jars").toFile(), new String[] {"jar"}, false).stream()
                .filter(file -> file.getName().startsWith("relaymem-cli-"))
                .toList();
        assertThat(jars).as("the jar of the release in %s", directory).hasSize(1);
        return jars.getFirst().toPath();
    }

    /** Runs the release's {@code relaymem}. Arguments are converted with {@code toString}. */
    public ProgramResult runCommand(Object... arguments) {
        ProcessBuilder builder = new ProcessBuilder(getLauncher().toString());
        Arrays.stream(arguments).map(Object::toString).forEach(builder.command()::add);
        return ProgramResult.runProgram(builder);
    }

    private Path getLauncher() {
        return directory.resolve("relaymem");
    }

    private static void extractSources(Path directory) {
        assumeTrue(
                ProgramResult.runProgram(new ProcessBuilder("sh", "-c", "git -C .. cat-file -e " + COMMIT))
                                .exitCode()
                        == 0,
                "the git history lacks release %s; set %s to a directory with its sources"
                        .formatted(COMMIT, DIRECTORY_VARIABLE));
        String script = """
                rm -rf "$1.partial" && mkdir "$1.partial" &&
                git -C .. archive "$2" | tar -x -C "$1.partial" && mv "$1.partial" "$1"
                """;
        Programs.runProgram(List.of("bash", "-o", "pipefail", "-c", script, "bash", directory.toString(), COMMIT));
    }
}
