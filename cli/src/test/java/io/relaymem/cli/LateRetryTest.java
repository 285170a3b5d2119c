package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.RequestIds;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.FakeClock;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes refuse a retry whose result is evicted. The retention passes while their machines seem to be off. */
@ShortWarmup
class LateRetryTest {
    private static final Duration DOWNTIME = Duration.ofDays(30);

    /** More than the 117 results that one partition keeps at a max-memory of 1 MiB. */
    private static final int EVICTING_WRITE_COUNT = 130;

    /** Enough fingerprints for a snapshot to store them as a run, which the nodes then read from their disks. */
    private static final int FILLER_ID_COUNT = 48;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @RegisterExtension
    final ClusterFixture restoredFixture = new ClusterFixture();

    private final ObjectNode uuidRemember = MemoryRequests.createRemember("forgotten", "tea");
    private final ObjectNode plainRemember = uuidRemember.deepCopy().put("request_id", "r1");
    private final ObjectNode forgetAll =
            uuidRemember.deepCopy().retain("namespace").put("request_id", "r2");
    private FakeClock clock;
    private LocalCluster cluster;
    private MemoryRequests requests;

    @Test
    void retryHasNoEffectAfterAHandoffARebootAndARestore(@TempDir Path directory) {
        clock = new FakeClock(directory.resolve("offset"), Duration.ZERO);
        startCluster(
                fixture, "--nodes=3", "--phase=shadow", "--max-memory=1m", "--base-port=" + FreePorts.findBasePort());
        requests.sendUntilSuccess(1, "remember", plainRemember);
        requests.sendUntilSuccess(1, "remember", uuidRemember);
        requests.sendUntilSuccess(1, "forget-all", forgetAll);
        for (int number = 0; number < FILLER_ID_COUNT; number++) {
            requests.sendUntilSuccess(
                    1, "forget", MemoryRequests.createForget("absent").put("request_id", "filler" + number));
        }
        requests.rememberText("newer", "coffee");
        cluster.migrate(MigrationStep.HANDOFF);

        cluster.stop();
        cluster.getNodeIds().forEach(nodeId -> cluster.getDisk(nodeId).removeWitness());
        clock.setOffset(DOWNTIME);
        startCluster(fixture);
        for (int count = 0; count < EVICTING_WRITE_COUNT; count++) {
            String requestId = RequestIds.generateId(
                    System.currentTimeMillis() + DOWNTIME.toMillis(), ThreadLocalRandom.current());
            requests.sendUntilSuccess(
                    1, "forget", MemoryRequests.createForget("absent").put("request_id", requestId));
        }
        assertRetriesAreExpired();

        Commands.runCommand("compact", "--dir", cluster.getDirectory()).requireOutput();
        assertRetriesAreExpired();

        Path backup = directory.resolve("backup");
        Commands.runCommand("backup", "create", "--dir", cluster.getDirectory(), "--file", backup)
                .requireOutput();
        cluster.killNodes(1, 2, 3);
        startCluster(
                restoredFixture,
                "--nodes=3",
                "--phase=raft",
                "--restore=" + backup,
                "--base-port=" + FreePorts.findBasePort());
        assertRetriesAreExpired();
    }

    private void assertRetriesAreExpired() {
        assertExpired("remember", plainRemember, "was used by an earlier write");
        assertExpired("forget-all", forgetAll, "was used by an earlier write");
        assertExpired("remember", uuidRemember, "s behind the cluster's");
        requests.assertRecallOnEveryNode("forgotten");
        requests.assertRecallOnEveryNode("newer", "coffee");
        JsonNode status = cluster.getAdmin(1).get("/v1/status").requireSuccess();
        assertThat(status.requiredAt("/request_ids/fingerprints").asLong()).isEqualTo(2 + FILLER_ID_COUNT);
        assertThat(cluster.getAdmin(1).get("/metrics").body())
                .contains("relaymem_request_id_fingerprints 50", "relaymem_request_id_fingerprint_bytes 0");
    }

    private void assertExpired(String operation, JsonNode request, String expectedMessagePart) {
        JsonNode reply = Polling.waitForValue(
                "a final reply to " + request,
                ClusterFixture.TIMEOUT,
                () -> Optional.of(requests.sendOnce(1, operation, request).parseJson())
                        .filter(candidate -> !candidate.at("/error/retryable").asBoolean()));
        assertThat(reply.at("/error/code").asText()).as("%s", reply).isEqualTo("REQUEST_ID_EXPIRED");
        assertThat(reply.at("/error/message").asText()).contains(expectedMessagePart);
    }

    private void startCluster(ClusterFixture owner, String... options) {
        cluster = Commands.startCluster(clock.getEnvironment(), owner.getDirectory(), options);
        requests = new MemoryRequests(cluster);
    }
}
