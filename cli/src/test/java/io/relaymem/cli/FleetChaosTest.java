package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.cli.support.ShortWarmup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The smallest run of {@code chaos fleet} that has each kind of fault, a move of all slots and a moved node. */
@ShortWarmup
class FleetChaosTest {
    @Test
    void fleetKeepsEveryPromiseWhileItChangesUnderFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException, InterruptedException {
        Path output = directory.resolve("output.json");
        Path progress = directory.resolve("progress.log");
        Process process = new ProcessBuilder(Commands.buildJavaCommand(
                        "chaos",
                        "fleet",
                        "--seed=1",
                        "--clusters=2",
                        "--nodes=3",
                        "--moved-nodes=1",
                        "--rate=400",
                        "--background-rate=100",
                        "--dir=" + directory.resolve("run"),
                        "--json"))
                .redirectOutput(output.toFile())
                .redirectError(progress.toFile())
                .start();
        try {
            assertThat(process.waitFor(10, TimeUnit.MINUTES))
                    .as("ends; see %s", progress)
                    .isTrue();
        } finally {
            // SIGTERM lets it remove its nodes.
            process.destroy();
        }

        assertThat(process.exitValue())
                .as(Files.readString(progress) + Files.readString(output))
                .isZero();
        JsonNode result = new ObjectMapper().readTree(output.toFile());
        assertThat(result.findValuesAsText("promise")).contains("P1_DURABILITY", "P4_FRESH_RECALLS", "FLEET_CHANGES");
        assertThat(result.findValuesAsText("verdict")).containsOnly("PASSED");
    }

    @Test
    void refusesImpossibleSizes() {
        Commands.assertOneLineError(
                Commands.runCommand("chaos", "fleet", "--clusters=1"), "--clusters must be 2 to 16");
        Commands.assertOneLineError(
                Commands.runCommand("chaos", "fleet", "--moved-nodes=6"), "--moved-nodes must be 0 to 5");
    }
}
