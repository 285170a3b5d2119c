package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.FakeClock;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes whose wall clocks libfaketime steps. The client's clock is correct. */
@ShortWarmup
class ClockStepTest {
    private static final Duration DAY = Duration.ofDays(1);
    private static final Duration LONG_TTL = Duration.ofHours(12);
    private static final Duration SHORT_TTL = Duration.ofSeconds(1);
    private static final long TOLERANCE_MS = 250;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @RegisterExtension
    final ClusterFixture restoredFixture = new ClusterFixture();

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private MemoryRequests requests;

    @Test
    void stepsEndNoTtlEvenIfAllProcessesRestart() {
        FakeClock clock = new FakeClock(directory.resolve("offset"), Duration.ZERO);
        startCluster(fixture, clock, "--nodes=3", "--base-port=" + FreePorts.findBasePort());
        JsonNode memory = rememberMemory("long", LONG_TTL);

        for (Duration offset : List.of(DAY, DAY.negated())) {
            clock.setOffset(offset);
            waitForClusterOffset(offset);
            assertTtlLastsAsAsked();
            requests.assertRecallOnEveryNode("long", "text");
        }
        assertThat(cluster.getAdmin(1).get("/metrics").body())
                .containsPattern("relaymem_clock_offset_seconds -86(399|400)\\.")
                .containsPattern("relaymem_cluster_clock_offset_seconds -86(399|400)\\.");

        cluster.killNodes(1, 2, 3);
        clock.setOffset(DAY);
        startCluster(fixture, clock);
        // The offset would also contain the downtime if that did not count as elapsed time.
        waitForClusterOffset(DAY);
        clock.setOffset(Duration.ZERO);
        waitForClusterOffset(Duration.ZERO);

        assertThat(getMemory("long")).isEqualTo(memory);
    }

    @Test
    void clusterCreatedADayAheadIsCorrectAfterACorrectionAndARestore() throws IOException {
        FakeClock clock = new FakeClock(directory.resolve("offset"), DAY);
        startCluster(fixture, clock, "--nodes=3", "--phase=raft", "--base-port=" + FreePorts.findBasePort());
        requests.rememberText("early", "text");

        clock.setOffset(Duration.ZERO);
        waitForClusterOffset(DAY.negated());
        JsonNode memory = rememberWithCorrectTimes("corrected");
        Path backup = directory.resolve("backup");
        String report = Commands.runCommand(
                        "backup", "create", "--dir", cluster.getDirectory(), "--file", backup, "--json")
                .requireOutput();
        assertThat(new ObjectMapper().readTree(report).required("timestamp_ms").asLong())
                .isBetween(memory.required("created_at_ms").asLong(), System.currentTimeMillis());
        cluster.killNodes(1, 2, 3);
        startCluster(
                restoredFixture,
                clock,
                "--nodes=3",
                "--phase=raft",
                "--restore=" + backup,
                "--base-port=" + FreePorts.findBasePort());

        rememberWithCorrectTimes("restored");
        assertTtlLastsAsAsked();
        assertThat(getMemory("corrected")).isEqualTo(memory);
    }

    /** {@code import} skips the lines that have expired by that time. */
    @Test
    void nodeWithoutAnAnchorStatesNoTime() {
        FakeClock clock = new FakeClock(directory.resolve("offset"), Duration.ZERO);
        startCluster(fixture, clock, "--nodes=3", "--base-port=" + FreePorts.findBasePort());
        cluster.killNodes(1, 2, 3);
        cluster.getDisk(1).removeWitness();

        cluster.startNode(1);

        Polling.waitUntil(
                "the end of loading",
                ClusterFixture.TIMEOUT,
                () -> !fetchStatus().requiredAt("/recovery/loading").asBoolean());
        assertThat(fetchStatus().requiredAt("/clock/time_ms").isNull()).isTrue();
        cluster.startNodes(2, 3);
        Polling.waitUntil(
                "a time",
                ClusterFixture.TIMEOUT,
                () -> fetchStatus().at("/clock/time_ms").isNumber());
    }

    private JsonNode fetchStatus() {
        return cluster.getAdmin(1).get("/v1/status").requireSuccess();
    }

    private void startCluster(ClusterFixture owner, FakeClock clock, String... options) {
        cluster = Commands.startCluster(clock.getEnvironment(), owner.getDirectory(), options);
        requests = new MemoryRequests(cluster);
    }

    private void waitForClusterOffset(Duration expected) {
        for (int nodeId : cluster.getNodeIds()) {
            Polling.waitUntil("the offset " + expected + " on node " + nodeId, ClusterFixture.TIMEOUT, () -> {
                JsonNode status = cluster.getAdmin(nodeId).get("/v1/status").requireSuccess();
                long offsetMs = status.requiredAt("/clock/cluster_offset_ms").asLong();
                return Math.abs(offsetMs - expected.toMillis()) <= TOLERANCE_MS;
            });
        }
    }

    private JsonNode rememberWithCorrectTimes(String id) {
        long startMs = System.currentTimeMillis();
        JsonNode memory = rememberMemory(id, LONG_TTL);
        long createdAtMs = memory.required("created_at_ms").asLong();
        assertThat(createdAtMs).isBetween(startMs, System.currentTimeMillis());
        assertThat(memory.required("updated_at_ms").asLong()).isEqualTo(createdAtMs);
        assertThat(memory.required("expires_at_ms").asLong()).isEqualTo(createdAtMs + LONG_TTL.toMillis());
        return memory;
    }

    private void assertTtlLastsAsAsked() {
        long startMs = System.currentTimeMillis();
        rememberMemory("short", SHORT_TTL);
        Polling.waitUntil(
                "the short TTL to end",
                ClusterFixture.TIMEOUT,
                () -> getMemory("short").isMissingNode());
        assertThat(System.currentTimeMillis() - startMs).isGreaterThanOrEqualTo(SHORT_TTL.toMillis() - TOLERANCE_MS);
    }

    private JsonNode rememberMemory(String id, Duration ttl) {
        requests.sendUntilSuccess(
                1, "remember", MemoryRequests.createRemember(id, "text").put("ttl_ms", ttl.toMillis()));
        return getMemory(id);
    }

    private JsonNode getMemory(String id) {
        return requests.sendUntilSuccess(2, "get", MemoryRequests.createGet(id)).at("/memories/0");
    }
}
