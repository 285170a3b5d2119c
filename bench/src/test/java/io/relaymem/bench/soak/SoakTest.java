package io.relaymem.bench.soak;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.bench.check.CheckResult;
import io.relaymem.bench.measure.LatencySummary;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A very short soak on node processes, and the verdict on made-up cycles. */
class SoakTest {
    private static final NodeUsage LEVEL = new NodeUsage(400 << 20, 400 << 20, 100);

    @Test
    void restartsSamplesChecksAndHandsOff(@TempDir Path directory) throws IOException {
        LocalCluster cluster = LocalCluster.start(
                directory,
                ClusterOptions.builder()
                        .nodeCount(3)
                        .basePort(FreePorts.findBasePort())
                        .build());
        try {
            long sparedPid = cluster.getNode(3).pid();
            StringWriter output = new StringWriter();

            new CommandLine(new SoakCommand())
                    .setOut(new PrintWriter(output))
                    .execute(
                            "--dir=" + directory,
                            "--duration=3",
                            "--cycles=3",
                            "--rate=200",
                            "--namespaces=1",
                            "--json");

            JsonNode report = new ObjectMapper().readTree(output.toString());
            assertThat(report.findValuesAsText("event"))
                    .containsExactly(
                            "stopped the leader, node 2",
                            "killed a follower, node 1",
                            "wiped a follower, node 1",
                            "handed off to Raft");
            assertThat(report.findValuesAsText("correct")).containsOnly("true");
            for (String field : List.of("answer_count", "resident_bytes", "disk_bytes", "descriptor_count")) {
                assertThat(report.findValues(field)).as(field).isNotEmpty().allMatch(value -> value.asLong() > 0);
            }
            assertThat(cluster.getNode(3).pid()).isEqualTo(sparedPid);
        } finally {
            cluster.destroy();
        }
    }

    @Test
    void growthInTheFirstThirdPasses() {
        CycleReport level = createCycle(LEVEL, 4, 0);

        SoakReport report = SoakReport.evaluateCycles(List.of(createCycle(NodeUsage.NONE, 1, 0), level, level), level);

        assertThat(report.formatHeadline()).startsWith("soak: PASSED");
    }

    @Test
    void laterGrowthAndFailedRequestsAreNamed() {
        CycleReport level = createCycle(LEVEL, 4, 0);
        CycleReport grown = createCycle(new NodeUsage(480 << 20, 470 << 20, 120), 7, 0);

        SoakReport report = SoakReport.evaluateCycles(List.of(level, level, grown), createCycle(LEVEL, 4, 1));

        assertThat(report.problems())
                .containsExactly(
                        "2 requests failed",
                        "resident MiB grew from 400.0 to 480.0",
                        "MiB on disk grew from 400.0 to 470.0",
                        "file descriptors grew from 100.0 to 120.0",
                        "recall p99 in ms grew from 4.0 to 7.0",
                        "write p99 in ms grew from 4.0 to 7.0");
    }

    private static CycleReport createCycle(NodeUsage usage, double p99Ms, long failedCount) {
        LatencySummary latency =
                new LatencySummary(1_000, failedCount, 0, failedCount, 1, p99Ms, p99Ms, p99Ms, 0, p99Ms, 10);
        return new CycleReport(
                "restart", true, new CheckResult(1, 1, 1, 1, 0, List.of()), latency, latency, List.of(usage));
    }
}
