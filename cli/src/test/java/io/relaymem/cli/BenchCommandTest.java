package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.bench.delay.DelayedNetwork;
import io.relaymem.cli.support.ProgramResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The options of {@code relaymem bench} that start other processes. */
class BenchCommandTest {
    @Test
    @Timeout(600)
    void measuresAnotherBuildWithADelay(@TempDir Path buildDirectory) throws IOException {
        Path launcher = buildDirectory.resolve("relaymem");
        Path commandLog = buildDirectory.resolve("commands");
        String javaCommand = String.join("' '", DelayedNetwork.buildJavaCommand(Main.class, List.of()));
        Files.writeString(
                launcher, "#!/bin/sh\necho \"$1\" >>'" + commandLog + "'\nexec '" + javaCommand + "' \"$@\"\n");
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        List<String> arguments = List.of(
                "bench",
                "--build=" + buildDirectory,
                "--round-trip-ms=10",
                "--workload=steady",
                "--rate=200",
                "--duration=2",
                "--json",
                "--set=warmup_seconds=0",
                "--set=namespaces=[{\"count\":5,\"memories\":20,\"traffic_weight\":1}]");

        JsonNode report = runBenchmark(arguments, buildDirectory);

        assertThat(report.at("/replicas").asText()).isEqualTo("EQUAL");
        assertThat(Files.readAllLines(commandLog)).containsExactly("cluster", "node", "node", "node", "node", "node");
        assertThat(report.at("/network/round_trip/min_ms").asDouble()).isGreaterThanOrEqualTo(10);
        // A write crosses the network between the client and the leader, and between the nodes.
        assertThat(report.at("/total/writes/p50_ms").asDouble()).isGreaterThanOrEqualTo(20);
        assertThat(report.at("/network/recall_round_trips/p50").asDouble())
                .isEqualTo(report.at("/total/recalls/p50_ms").asDouble()
                        / report.at("/network/round_trip/p50_ms").asDouble());
    }

    @Test
    @Timeout(600)
    void reportsPacketsAndLocalityWhileAZoneFails(@TempDir Path directory) throws IOException {
        JsonNode report = runBenchmark(
                List.of(
                        "bench",
                        "--workload=fleet-share",
                        "--rate=200",
                        "--json",
                        "--node-cpus=0",
                        "--set=duration_seconds=4",
                        "--set=warmup_seconds=0",
                        "--set=phase=raft",
                        "--set=client=plain",
                        "--set=plain_client_count=3",
                        "--set=events=[{\"at_seconds\":3,\"action\":\"kill_follower_zone\"}]",
                        "--set=namespaces=[{\"count\":5,\"memories\":20,\"traffic_weight\":1}]"),
                directory);

        assertThat(report.at("/events/0/description").asText())
                .matches("killed a zone of followers, nodes \\[(1, 4|2, 5)]");
        assertThat(report.at("/network/round_trip/min_ms").asDouble()).isGreaterThanOrEqualTo(1.5);
        assertThat(report.at("/results_in_client_zone").asDouble()).isGreaterThan(0.5);
        assertThat(report.at("/packets/zones/client_packets_per_request").asDouble())
                .isStrictlyBetween(
                        1.0, report.at("/packets/packets_per_request").asDouble());
    }

    private static JsonNode runBenchmark(List<String> arguments, Path directory) throws IOException {
        Path errorFile = directory.resolve("errors");
        Process process = new ProcessBuilder(DelayedNetwork.buildJavaCommand(Main.class, arguments))
                .redirectError(errorFile.toFile())
                .start();
        JsonNode report = JsonFiles.MAPPER.readTree(process.getInputStream().readAllBytes());

        assertThat(process.onExit().join().exitValue())
                .as(Files.readString(errorFile))
                .isZero();
        return report;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --round-trip-ms=-1             | --round-trip-ms must be from 0 to 100
            --round-trip-ms=NaN            | --round-trip-ms must be from 0 to 100
            --round-trip-ms=2 --dir=absent | cannot be applied to a running cluster
            --build=absent --dir=absent    | cannot be applied to a running cluster
            --build=absent                 | has no executable relaymem
            --node-cpus=10000              | --node-cpus must be from 0 to
            --start-at=1                   | --start-at must be from
            """)
    void rejectsInvalidOptions(String options, String expectedError) {
        ProgramResult result =
                Commands.runCommand((Object[]) ("bench --workload=steady --rate=1 " + options).split(" ", -1));

        assertThat(result.exitCode()).isNotZero();
        assertThat(result.errorOutput()).contains(expectedError);
    }
}
