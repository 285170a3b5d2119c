package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.server.warmup.NodeWarmup;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs {@code relaymem} commands. Arguments are converted with {@code toString}. */
final class Commands {
    private Commands() {}

    static ProgramResult runCommand(Object... arguments) {
        StringWriter output = new StringWriter();
        StringWriter errorOutput = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errorOutput))
                .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
        return new ProgramResult(exitCode, output.toString(), errorOutput.toString());
    }

    static ProgramResult runInNewProcess(Object... arguments) {
        return runWithEnvironment(Map.of(), arguments);
    }

    /** Pipes the output through {@code cat}, which exits only if no node has inherited the pipe. */
    static ProgramResult runWithEnvironment(Map<String, String> environment, Object... arguments) {
        ProcessBuilder builder = new ProcessBuilder("bash", "-o", "pipefail", "-c", "\"$@\" | cat", "bash");
        builder.command().addAll(buildJavaCommand(arguments));
        builder.environment().putAll(environment);
        return ProgramResult.runProgram(builder);
    }

    /** Runs {@code cluster up}. The nodes inherit {@code environment}. */
    static LocalCluster startCluster(Map<String, String> environment, Path directory, String... options) {
        Object[] arguments = Stream.concat(Stream.of("cluster", "up", "--dir=" + directory), Arrays.stream(options))
                .toArray();
        runWithEnvironment(environment, arguments).requireOutput();
        return LocalCluster.open(directory);
    }

    /** Runs {@code fleet configure}. */
    static ProgramResult configureFleet(Path hostsFile, Path outputDirectory, String... options) {
        return runCommand(Stream.concat(
                        Stream.of("fleet", "configure", "--hosts", hostsFile, "--output", outputDirectory),
                        Arrays.stream(options))
                .toArray());
    }

    /** Runs a command in a new process, and kills that shortly after it has printed a line that starts with {@code expectedLine}. */
    static void killCommandAt(String expectedLine, Object... arguments) throws IOException {
        Process process = new ProcessBuilder(buildJavaCommand(arguments))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            assertThat(process.inputReader().lines().anyMatch(line -> line.startsWith(expectedLine)))
                    .isTrue();
            Polling.sleepMillis(300);
        } finally {
            process.destroyForcibly().onExit().join();
        }
    }

    /** Runs a command that fails midway, because no node that it starts can run. */
    static void interruptAtNodeStart(Object... arguments) {
        assertThat(runWithEnvironment(Map.of("RELAYMEM_NODE_JVM_OPTIONS", "-XX:+NoSuchOption"), arguments)
                        .errorOutput())
                .contains("exited");
    }

    static List<String> buildJavaCommand(Object... arguments) {
        Stream<Object> prefix = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-XX:TieredStopAtLevel=1",
                "-D" + NodeWarmup.MODE_PROPERTY + "=" + System.getProperty(NodeWarmup.MODE_PROPERTY, "full"),
                "--add-modules=jdk.incubator.vector",
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName());
        return Stream.concat(prefix, Arrays.stream(arguments))
                .map(Object::toString)
                .toList();
    }

    static void assertOneLineError(ProgramResult result, String... expectedParts) {
        assertThat(result.exitCode())
                .as("exit status; output: %s", result.output())
                .isNotZero();
        assertThat(result.errorOutput())
                .startsWith("relaymem: ")
                .hasLineCount(1)
                .contains(expectedParts);
    }
}
