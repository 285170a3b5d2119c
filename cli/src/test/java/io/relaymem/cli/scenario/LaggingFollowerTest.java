package io.relaymem.cli.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.AdminResponse;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.client.Change;
import io.relaymem.client.ClientOptions;
import io.relaymem.client.RelaymemClient;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.check.Promise;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** S3: a follower that is 50,000 entries behind answers with fresh data or refuses. */
class LaggingFollowerTest {
    private static final int LAG_ENTRY_COUNT = 50_000;
    private static final int CONCURRENT_WRITE_COUNT = 500;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void followerFarBehindAnswersFreshOrRefuses() {
        LocalCluster cluster = fixture.startUnderLoad(
                ClusterOptions.builder().phase(Phase.RAFT).proxyPeers(true));
        MemoryRequests requests = new MemoryRequests(cluster);
        requests.rememberText("marker", "stale");
        requests.assertRecallOnEveryNode("marker", "stale");
        int leaderId = fixture.waitForLeader();
        int followerId = fixture.listOtherNodes(leaderId)[0];

        cluster.getNetwork().partition(Set.of(followerId));
        appendEntries(cluster.getNode(leaderId));
        long freshIndex =
                requests.rememberText("marker", "fresh").required("index").asLong();
        assertThat(freshIndex - cluster.getAdmin(followerId).getStatus().appliedIndex())
                .isGreaterThanOrEqualTo(LAG_ENTRY_COUNT);
        assertThat(countFreshAnswers(requests, followerId, freshIndex)).isZero();

        // The follower now reaches a quorum for its read barrier, but still receives no entries.
        Arrays.stream(fixture.listOtherNodes(leaderId))
                .forEach(nodeId -> cluster.getNetwork().unblockLink(followerId, nodeId));
        countFreshAnswers(requests, followerId, freshIndex);
        countFreshAnswers(requests, followerId, freshIndex);

        cluster.getNetwork().heal();
        Polling.waitUntil(
                "fresh answers from node " + followerId,
                ClusterFixture.TIMEOUT,
                () -> countFreshAnswers(requests, followerId, freshIndex) == 2);
        fixture.checkHistory(Promise.P6_MINORITY, Promise.P7_FENCE);
    }

    /** Recalls with and without {@code min_index}, and fails on any answer that is neither fresh nor a refusal. */
    private static int countFreshAnswers(MemoryRequests requests, int nodeId, long freshIndex) {
        int freshCount = 0;
        for (JsonNode request : List.of(
                MemoryRequests.createGet("marker"),
                MemoryRequests.createGet("marker").put("min_index", freshIndex))) {
            AdminResponse response = requests.sendOnce(nodeId, "get", request);
            if (response.statusCode() == 200) {
                assertThat(MemoryRequests.listTexts(response.parseJson()))
                        .as("%s", request)
                        .containsExactly("fresh");
                assertThat(response.parseJson().required("index").asLong()).isGreaterThanOrEqualTo(freshIndex);
                freshCount++;
            } else {
                MemoryRequests.assertRetryableError(response);
            }
        }
        return freshCount;
    }

    private static void appendEntries(ClusterNode leader) {
        try (RelaymemClient client = RelaymemClient.connect(
                ClientOptions.DEFAULTS.withTimeout(ClusterFixture.TIMEOUT), leader.formatRespAddress())) {
            for (int entryCount = 0; entryCount < LAG_ENTRY_COUNT; entryCount += CONCURRENT_WRITE_COUNT) {
                IntStream.range(0, CONCURRENT_WRITE_COUNT)
                        .mapToObj(index -> client.writeAsync("bulk-" + index, Change.remember("m", "bulk")))
                        .toList()
                        .forEach(CompletableFuture::join);
            }
        }
    }
}
