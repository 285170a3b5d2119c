package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@ShortWarmup
class LastQuorumNodeTest {
    private static final String WARNING = "is needed for the quorum: if its machine reboots";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void onlyTheStopThatEndsTheQuorumWarnsOfAReboot() {
        try (LocalCluster cluster =
                fixture.startCluster(ClusterOptions.builder().nodeCount(3))) {
            assertThat(stopNode(1)).doesNotContain(WARNING);
            Polling.waitUntil(
                    "a warning in the status",
                    ClusterFixture.TIMEOUT,
                    () -> cluster.getAdmin(2).getStatus().json().toString().contains(WARNING));

            assertThat(stopNode(2)).contains(WARNING);
            assertThat(cluster.getLogFile(2)).content().contains(WARNING);
        }
    }

    private String stopNode(int nodeId) {
        return Commands.runCommand("cluster", "stop-node", "--dir", fixture.getDirectory(), "--node", nodeId)
                .toString();
    }
}
