package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.fault.NodeDisk;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The operator's procedure for a cluster in which too few disks qualify for a quorum. */
@ShortWarmup
class RecoverCommandTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @ParameterizedTest
    @EnumSource(names = {"LEGACY", "RAFT"})
    void declareCurrentRestoresAQuorumAfterThreeDisksAreLost(Phase phase) {
        Path directory = fixture.getDirectory();
        LocalCluster cluster = fixture.startCluster(ClusterOptions.builder().phase(phase));
        MemoryRequests requests = new MemoryRequests(cluster);
        cluster.killNodes(1, 2);
        requests.rememberText("marker", "durable on nodes 3 to 5");
        cluster.killNodes(3);
        Stream.of(1, 2, 3).map(cluster::getDisk).forEach(NodeDisk::wipe);
        cluster.startNodes(1, 2, 3);
        Polling.waitUntil(
                "every node to report the missing quorum",
                ClusterFixture.TIMEOUT,
                () -> cluster.getStatuses().stream()
                                .filter(status -> status.findQuorumProblem().isPresent() && !status.acceptsWrites())
                                .count()
                        == 5);
        assertThat(Commands.runCommand("cluster", "status", "--dir", directory).requireOutput())
                .startsWith("no node accepts writes: ")
                .contains("stale");

        Commands.assertOneLineError(
                Commands.runCommand("recover", "declare-current", "--dir", directory, "--node", 1),
                "may be lost",
                "--accept-data-loss");
        assertThat(cluster.getAdmin(1).getStatus().getDiskStatus()).isEqualTo("stale");

        Commands.runCommand("recover", "declare-current", "--dir", directory, "--node", 1, "--accept-data-loss")
                .requireOutput();
        cluster.waitUntilServing(ClusterFixture.TIMEOUT);
        requests.assertRecallOnEveryNode("marker", "durable on nodes 3 to 5");
    }
}
