package io.relaymem.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.AdminResponse;
import io.relaymem.admin.local.ClusterNode;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.function.Uncheck;

/** The exit status and the output of a command. */
public record ProgramResult(int exitCode, String output, String errorOutput) {
    private static final long TIMEOUT_SECONDS = 120;

    /** Runs a program until it has exited and both of its output pipes are closed. */
    public static ProgramResult runProgram(ProcessBuilder builder) {
        try {
            Process process = builder.redirectInput(new File("/dev/null")).start();
            try {
                CompletableFuture<String> output = readAsynchronously(process.getInputStream());
                CompletableFuture<String> errorOutput = readAsynchronously(process.getErrorStream());
                CompletableFuture.allOf(output, errorOutput, process.onExit())
                        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join();
                return new ProgramResult(process.exitValue(), output.join(), errorOutput.join());
            } finally {
                process.destroyForcibly();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the output lines of {@code redis-cli}, which prints one value a line when it has no terminal. */
    public static List<String> runRedisCli(ClusterNode node, String... arguments) {
        List<String> command =
                new ArrayList<>(List.of("redis-cli", "-h", node.host(), "-p", Integer.toString(node.respPort())));
        command.addAll(List.of(arguments));
        return runProgram(new ProcessBuilder(command)).requireOutput().lines().toList();
    }

    public String requireOutput() {
        assertThat(exitCode)
                .as("exit status; output: %s%s", output, errorOutput)
                .isZero();
        return output;
    }

    public JsonNode requireJson() {
        return new AdminResponse(200, requireOutput()).parseJson();
    }

    private static CompletableFuture<String> readAsynchronously(InputStream stream) {
        return Concurrency.callAsynchronously(
                () -> new String(Uncheck.get(stream::readAllBytes), StandardCharsets.UTF_8));
    }
}
