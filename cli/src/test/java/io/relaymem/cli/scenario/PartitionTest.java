package io.relaymem.cli.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.AdminResponse;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.check.Promise;
import io.relaymem.verification.history.EventKind;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Silent link failures, injected by the peer proxy. */
class PartitionTest {
    private static final Duration REPLY_LIMIT = Duration.ofSeconds(2);

    /** Several leases, and more than ten election timeouts. */
    private static final Duration BROKEN_LINK_DURATION = Duration.ofSeconds(5);

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @ParameterizedTest
    @EnumSource(names = {"SHADOW", "RAFT"})
    void minorityWithTheLeaderRefusesWritesAndRecalls(Phase phase) {
        LocalCluster cluster =
                fixture.startUnderLoad(ClusterOptions.builder().phase(phase).proxyPeers(true));
        MemoryRequests requests = new MemoryRequests(cluster);
        requests.rememberText("marker", "before the partition");
        int leaderId = fixture.waitForLeader();
        List<Integer> minority = List.of(leaderId, fixture.listOtherNodes(leaderId)[0]);

        cluster.getNetwork().partition(minority);
        fixture.getLoad().recordIsolation(Set.copyOf(minority));
        minority.forEach(nodeId -> assertRefusedInTime(
                requests, nodeId, "remember", MemoryRequests.createRemember("refused", "sent to the minority")));
        int majorityId = fixture.listOtherNodes(leaderId)[1];
        requests.sendUntilSuccess(
                majorityId, "remember", MemoryRequests.createRemember("marker", "during the partition"));
        minority.forEach(nodeId -> assertRefusedInTime(requests, nodeId, "get", MemoryRequests.createGet("marker")));
        assertThat(cluster.getAdmin(leaderId).getStatus().acceptsWrites()).isFalse();

        fixture.getLoad().recordEvent(EventKind.HEAL, 0);
        cluster.getNetwork().heal();
        requests.assertRecallOnEveryNode("marker", "during the partition");
        fixture.checkHistory(Promise.P7_FENCE);
    }

    @ParameterizedTest
    @EnumSource(names = {"SHADOW", "RAFT"})
    void brokenLinkToOneFollowerCausesNoRepeatedElections(Phase phase) throws InterruptedException {
        LocalCluster cluster =
                fixture.startUnderLoad(ClusterOptions.builder().phase(phase).proxyPeers(true));
        MemoryRequests requests = new MemoryRequests(cluster);
        int leaderId = fixture.waitForLeader();
        long initialEpoch = requests.rememberText("marker", "all links work")
                .required("epoch")
                .asLong();

        cluster.getNetwork().blockLink(leaderId, fixture.listOtherNodes(leaderId)[0]);
        Thread.sleep(BROKEN_LINK_DURATION);
        fixture.waitForWrites();
        cluster.getNetwork().heal();
        cluster.waitUntilServing(ClusterFixture.TIMEOUT);

        assertThat(requests.rememberText("marker", "the link works again")
                        .required("epoch")
                        .asLong())
                .isLessThanOrEqualTo(initialEpoch + 1);
        fixture.checkHistory(Promise.P6_MINORITY, Promise.P7_FENCE);
    }

    private static void assertRefusedInTime(MemoryRequests requests, int nodeId, String operation, JsonNode request) {
        long startNanos = System.nanoTime();
        AdminResponse response = requests.sendOnce(nodeId, operation, request);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .as("%s on node %d", operation, nodeId)
                .isLessThan(REPLY_LIMIT);
        MemoryRequests.assertRetryableError(response);
    }
}
