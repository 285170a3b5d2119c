package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cli.support.TmpfsDirectoryFactory;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.fault.NodeDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Data volumes move between hosts, or are missing at a start. Each witness directory stands for one host. */
@ShortWarmup
class MovedVolumeTest {
    @TempDir(factory = TmpfsDirectoryFactory.class)
    static Path hostsDirectory;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private LocalCluster cluster;
    private MemoryRequests requests;
    private Path firstHost;
    private Path secondHost;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = fixture.startCluster(ClusterOptions.builder().nodeCount(3).phase(Phase.RAFT));
        requests = new MemoryRequests(cluster);
        firstHost = Path.of(readConfig(1).required("witness_dir").asText());
        secondHost = hostsDirectory.resolve(firstHost.getFileName());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void copyOnTheFirstHostLosesNoWrite(boolean isCopiedBeforeTheMove) throws IOException {
        cluster.killNodes(2);
        cluster.getDisk(2).saveCopy();
        restartOnHost(secondHost, 2);
        cluster.waitUntilServing(ClusterFixture.TIMEOUT);
        if (!isCopiedBeforeTheMove) {
            cluster.pauseNode(2);
            cluster.getDisk(2).saveCopy();
            cluster.resumeNode(2);
        }
        cluster.killNodes(3);
        requests.rememberText("marker", "held by nodes 1 and 2");

        cluster.killNodes(1, 2);
        cluster.getDisk(2).restoreCopy();
        restartOnHost(firstHost, 2, 3);
        Polling.waitUntil("a leader, or the demotion of node 2", ClusterFixture.TIMEOUT, () -> {
            NodeStatus status = cluster.getAdmin(2).getStatus();
            return status.leader() != null || (status.appliedIndex() > 0 && !status.isDiskCurrent());
        });

        MemoryRequests.assertRetryableError(requests.sendOnce(3, "get", MemoryRequests.createGet("marker")));
        cluster.startNode(1);
        requests.assertRecallOnEveryNode("marker", "held by nodes 1 and 2");
    }

    @Test
    void intactVolumesOfAllNodesRecoverWithoutAnOperator() throws IOException {
        requests.rememberText("marker", "on the volumes");

        restartAllNodes(disk -> {
            disk.saveCopy();
            disk.wipe();
        });
        Polling.waitForValue(
                "three stale nodes",
                ClusterFixture.TIMEOUT,
                () -> cluster.getClusterStatus()
                        .findQuorumProblem()
                        .filter(problem -> problem.endsWith("node 1 is stale, node 2 is stale, node 3 is stale")));
        restartAllNodes(NodeDisk::restoreCopy);
        requests.assertRecallOnEveryNode("marker", "on the volumes");

        restartOnHost(secondHost, 1, 2, 3);
        cluster.waitUntilServing(ClusterFixture.TIMEOUT);
        Commands.runCommand("compact", "--dir", fixture.getDirectory()).requireOutput();
        restartOnHost(firstHost, 1, 2, 3);
        requests.assertRecallOnEveryNode("marker", "on the volumes");

        assertPersistentWitnessDirectoryIsRefused();
    }

    private void assertPersistentWitnessDirectoryIsRefused() {
        Path persistentDirectory = fixture.getDirectory().resolve("witness");

        assertThatThrownBy(() -> restartOnHost(persistentDirectory, 1)).hasMessageContaining("survives a reboot");
        Commands.assertOneLineError(
                Commands.runCommand("fleet", "init-node", "--config", cluster.getConfigFile(1)), "survives a reboot");
        assertThat(persistentDirectory).doesNotExist();
    }

    private void restartAllNodes(Consumer<NodeDisk> diskChange) {
        cluster.killNodes(1, 2, 3);
        cluster.getNodeIds().stream().map(cluster::getDisk).forEach(diskChange);
        cluster.startNodes(1, 2, 3);
    }

    private void restartOnHost(Path witnessDirectory, int... nodeIds) throws IOException {
        cluster.killNodes(nodeIds);
        for (int nodeId : nodeIds) {
            ObjectNode config = readConfig(nodeId).put("witness_dir", witnessDirectory.toString());
            new ObjectMapper().writeValue(cluster.getConfigFile(nodeId).toFile(), config);
        }
        cluster.startNodes(nodeIds);
    }

    private ObjectNode readConfig(int nodeId) throws IOException {
        return (ObjectNode)
                new ObjectMapper().readTree(cluster.getConfigFile(nodeId).toFile());
    }
}
