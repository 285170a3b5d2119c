package io.relaymem.cli.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.check.Promise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A repeated request id returns its first result, whatever happened to the cluster in between. */
class RetryTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final JsonNode rememberRequest = MemoryRequests.createRemember("marker", "forgotten later");
    private final JsonNode forgetRequest = MemoryRequests.createForget("marker");
    private MemoryRequests requests;
    private JsonNode rememberResult;
    private JsonNode forgetResult;

    @Test
    void retryReturnsFirstResultAfterHandoffLeaderChangeSnapshotAndRestart() {
        LocalCluster cluster = fixture.startUnderLoad(
                ClusterOptions.builder().phase(Phase.SHADOW).snapshotTriggerBytes(32 << 10));
        requests = new MemoryRequests(cluster);
        rememberResult = requests.sendUntilSuccess(1, "remember", rememberRequest);
        forgetResult = requests.sendUntilSuccess(2, "forget", forgetRequest);
        assertThat(forgetResult.required("count").asInt()).isOne();

        fixture.runMigrationStep(MigrationStep.HANDOFF);
        assertRetriesHaveNoEffect();

        int leaderId = fixture.waitForLeader();
        fixture.killNodes(leaderId);
        fixture.waitForLeader();
        fixture.startNodes(leaderId);
        assertRetriesHaveNoEffect();

        Polling.waitUntil(
                "snapshots that cover both writes",
                ClusterFixture.TIMEOUT,
                () -> cluster.getStatuses().stream()
                        .allMatch(status ->
                                status.json().findPath("snapshot_index").asLong()
                                        >= forgetResult.required("index").asLong()));
        assertRetriesHaveNoEffect();

        fixture.killNodes(fixture.listAllNodes());
        fixture.startNodes(fixture.listAllNodes());
        assertRetriesHaveNoEffect();
        fixture.checkHistory(Promise.P6_MINORITY);
    }

    private void assertRetriesHaveNoEffect() {
        fixture.waitForWrites();
        for (int nodeId : fixture.listAllNodes()) {
            assertThat(requests.sendUntilSuccess(nodeId, "forget", forgetRequest))
                    .isEqualTo(forgetResult);
            assertThat(requests.sendUntilSuccess(nodeId, "remember", rememberRequest))
                    .isEqualTo(rememberResult);
        }
        requests.assertRecallOnEveryNode("marker");
        fixture.getLoad().retryEarlierWrites(40);
    }
}
