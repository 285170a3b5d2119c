package io.relaymem.cli.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.Concurrency;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.check.Promise;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** S1: a lease holder that resumes after the handoff, within its lease, acknowledges nothing under the legacy layer. */
class PausedLeaseHolderTest {
    private static final Duration PAUSE_DURATION = Duration.ofSeconds(8);
    private static final int PROBE_COUNT = 50;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void resumedHolderAcceptsNoLegacyWriteAndServesNoStaleRecall() throws InterruptedException {
        LocalCluster cluster = fixture.startUnderLoad(
                ClusterOptions.builder().phase(Phase.SHADOW).leaseMs(10_000));
        MemoryRequests requests = new MemoryRequests(cluster);
        requests.rememberText("marker", "before the pause");
        int holderId = fixture.waitForLeader();

        fixture.pauseNode(holderId);
        Instant resumeTime = Instant.now().plus(PAUSE_DURATION);
        fixture.getLoad().sendProbes(holderId, PROBE_COUNT);
        fixture.runMigrationStep(MigrationStep.HANDOFF);
        requests.rememberText("marker", "after the handoff");
        JsonNode fence =
                cluster.getAdmin(fixture.waitForLeader()).getStatus().json().required("fence");
        CompletableFuture<JsonNode> queuedWrite = sendAsynchronously(
                requests, holderId, "remember", MemoryRequests.createRemember("queued", "sent to the paused holder"));
        CompletableFuture<JsonNode> queuedRecall =
                sendAsynchronously(requests, holderId, "get", MemoryRequests.createGet("marker"));
        fixture.getLoad().sendProbes(holderId, PROBE_COUNT);
        assertThat(Instant.now()).as("the handoff must not wait for the lease").isBefore(resumeTime);
        Thread.sleep(Duration.between(Instant.now(), resumeTime));
        fixture.resumeNode(holderId);
        fixture.getLoad().sendProbes(holderId, PROBE_COUNT);

        assertThat(MemoryRequests.listTexts(queuedRecall.join())).containsExactly("after the handoff");
        assertThat(queuedWrite.join().required("epoch").asLong())
                .isGreaterThanOrEqualTo(fence.required("epoch").asLong());
        assertThat(queuedWrite.join().required("index").asLong())
                .isGreaterThan(fence.required("index").asLong());
        fixture.waitForWrites();
        fixture.checkHistory(Promise.P6_MINORITY);
    }

    private static CompletableFuture<JsonNode> sendAsynchronously(
            MemoryRequests requests, int nodeId, String operation, JsonNode request) {
        return Concurrency.callAsynchronously(() -> requests.sendUntilSuccess(nodeId, operation, request));
    }
}
