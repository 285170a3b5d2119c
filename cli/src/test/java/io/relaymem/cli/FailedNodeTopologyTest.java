package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.AdminClient;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cluster.LocalCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

/** Some Redis clients fail to start unless they can connect to every node that {@code CLUSTER SLOTS} lists. */
class FailedNodeTopologyTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void failedFollowerIsOmittedUntilItAcceptsClients() {
        try (LocalCluster cluster =
                fixture.startCluster(ClusterOptions.builder().nodeCount(3))) {
            int leaderId = cluster.waitForLeader(ClusterFixture.TIMEOUT);
            ClusterNode follower = cluster.getNode(leaderId % 3 + 1);
            try (Jedis leader = new Jedis("127.0.0.1", cluster.getNode(leaderId).respPort())) {
                cluster.killNodes(follower.id());
                Polling.waitUntil("two listed nodes", ClusterFixture.TIMEOUT, () -> countListedNodes(leader) == 2);
                assertThat(leader.clusterNodes())
                        .containsPattern(":" + follower.respPort() + "@\\d+ slave,fail .* disconnected");

                CompletableFuture<?> start = CompletableFuture.runAsync(() -> cluster.startNode(follower.id()));
                Polling.waitUntil("three listed nodes", ClusterFixture.TIMEOUT, () -> countListedNodes(leader) == 3);
                assertThat(new AdminClient(follower.host(), follower.httpPort(), Credentials.NONE).findStatus())
                        .isPresent();
                start.join();
            }
        }
    }

    private static int countListedNodes(Jedis connection) {
        List<?> ranges = (List<?>) connection.sendCommand(Protocol.Command.CLUSTER, "SLOTS");
        return ((List<?>) ranges.getFirst()).size() - 2;
    }
}
