package io.relaymem.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the commands that start no peer. */
class PeersMainTest {
    private static final String REPORT = """
            {"setup": {"target": "a<b", "offered_rate": %d, "workload": {"name": "steady"}},
             "total": {"recalls": {"p99_ms": %s}, "writes": null},
             "events": [{"at_seconds": 0.25, "description": "killed node 2"}],
             "timeline": [{"requests": {"start_second": 0, "goodput": 600, "recalls": {"p99_ms": 1}}}]}
            """;

    private final StringWriter output = new StringWriter();

    @TempDir
    Path directory;

    private int runCommand(String... arguments) {
        PrintWriter writer = new PrintWriter(output);
        return PeersMain.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    }

    private int plotReports(String kind, String reports) throws IOException {
        return runCommand(
                "plot",
                kind,
                Files.writeString(directory.resolve("reports.json"), reports).toString());
    }

    @Test
    void plotsLatencyOnLogarithmicAxesWithFailuresAtTheTop() throws IOException {
        assertThat(plotReports("latency", REPORT.formatted(100, "1") + REPORT.formatted(1000, "\"Infinity\"")))
                .isZero();
        assertThat(output.toString())
                .contains("points='0.0,210.0 310.0,0.0'", "a&lt;b")
                .doesNotContain("writes");
    }

    @Test
    void plotsEventsAtTheirTimes() throws IOException {
        assertThat(plotReports("timeline", REPORT.formatted(100, "1"))).isZero();
        assertThat(output.toString()).contains("M310.0 0v210' stroke='black'", "killed node 2", "points='620.0,0.0'");
    }

    @Test
    void rejectsLatencyPlotOfClosedLoopRuns() throws IOException {
        assertThat(plotReports("latency", REPORT.formatted(0, "1"))).isOne();
        assertThat(output.toString()).contains("only runs with --saturate");
    }

    @Test
    void rejectsLeaderFailureForPeerWithoutFailover() {
        assertThat(runCommand("redis", "--workload", "main-job")).isOne();
        assertThat(output.toString()).contains("kill_leader is not supported for Redis");
    }

    @Test
    void rejectsFollowerFailureIfWritesWaitForAllReplicas() {
        String events = "events=[{\"at_seconds\": 1, \"action\": \"kill_follower\"}]";

        assertThat(runCommand("valkey", "--replica-recalls", "--workload", "point", "--set", events))
                .isOne();
        assertThat(output.toString())
                .contains("kill_follower is not supported for Valkey", "writes while any replica is down");
    }
}
