package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.Concurrency;
import io.relaymem.cli.support.JavaClientLoad;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.TmpfsDirectoryFactory;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Planned changes of leaders, processes and machines, on five node processes. The Java client sees no error. */
class MaintenanceCommandTest {
    private static final int EXIT_SUPERSEDED = 78;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @TempDir(factory = TmpfsDirectoryFactory.class)
    Path witnessDirectory;

    @Test
    void transfersAndARollingRestartFailNoRequest() throws IOException {
        // A client's request would time out long before this lease expired.
        LocalCluster cluster = fixture.startCluster(
                ClusterOptions.builder().phase(Phase.SHADOW).leaseMs(600_000));
        try (JavaClientLoad load = new JavaClientLoad(cluster)) {
            transferToNextNode(cluster, load);
            List<Long> formerPids =
                    cluster.getNodes().stream().map(ClusterNode::pid).toList();

            Commands.runCommand("cluster", "restart", "--dir", fixture.getDirectory())
                    .requireOutput();

            assertThat(cluster.getNodes()).extracting(ClusterNode::pid).doesNotContainAnyElementsOf(formerPids);
            cluster.migrate(MigrationStep.HANDOFF);
            int leaderId = transferToNextNode(cluster, load);
            Commands.runCommand("cluster", "stop-node", "--dir", fixture.getDirectory(), "--node", leaderId)
                    .requireOutput();
            load.waitForWrites();
            String log = Files.readString(cluster.getLogFile(leaderId));
            assertThat(log.substring(log.lastIndexOf("BECAME_LEADER"))).containsSubsequence("it resigned", "Drained");
            Commands.assertOneLineError(
                    Commands.runCommand("cluster", "restart", "--dir", fixture.getDirectory()),
                    "node " + leaderId + " is stopped");
        }
    }

    @Test
    void replacementsTakeOverAndTheOldMachinesStop() throws IOException {
        LocalCluster cluster = fixture.startCluster(ClusterOptions.builder().phase(Phase.RAFT));
        MemoryRequests requests = new MemoryRequests(cluster);
        requests.rememberText("marker", "written before the replacements");
        try (JavaClientLoad load = new JavaClientLoad(cluster)) {
            // All peers dial node 1, and node 5 dials all peers.
            List<Path> oldConfigFiles =
                    List.of(replaceMachine(cluster, 1, "127.0.0.2"), replaceMachine(cluster, 5, "127.0.0.3"));
            cluster.startNodes(1, 5);
            cluster.waitUntilServing(ClusterFixture.TIMEOUT);
            long epoch = cluster.getAdmin(1).transferLeadership(1).epoch();

            for (ProgramResult oldMachine : Concurrency.mapConcurrently(
                    oldConfigFiles, file -> Commands.runInNewProcess("node", "--config", file))) {
                assertThat(oldMachine.errorOutput()).contains("another machine has replaced this one");
                assertThat(oldMachine.exitCode()).isEqualTo(EXIT_SUPERSEDED);
            }
            load.waitForWrites();
            assertThat(ProgramResult.runRedisCli(cluster.getNode(2), "MEM.FORGET", "foo", "m", "REQID", "r"))
                    .contains("MOVED 12182 127.0.0.2:" + cluster.getNode(1).respPort());
            assertThat(cluster.getAdmin(2).getStatus().epoch()).isEqualTo(epoch);
        }
        requests.assertRecallOnEveryNode("marker", "written before the replacements");

        cluster.killNodes(1, 2, 3, 4, 5);
        cluster.startNode(2);
        Polling.waitUntil(
                "node 2 to load its data",
                ClusterFixture.TIMEOUT,
                () -> cluster.getAdmin(2).getStatus().phase() != Phase.UNKNOWN);
        assertThat(cluster.getAdmin(2).getStatus().json().findValuesAsText("host"))
                .containsExactly("127.0.0.2", "127.0.0.1", "127.0.0.1", "127.0.0.1", "127.0.0.3");
        assertReplacementNeedsConsentWithoutAQuorum(cluster.getNode(2));
    }

    private int transferToNextNode(LocalCluster cluster, JavaClientLoad load) {
        load.waitForWrites();
        int targetId = cluster.waitForLeader(ClusterFixture.TIMEOUT) % 5 + 1;
        JsonNode status = Commands.runCommand(
                        "leader", "transfer", "--dir", fixture.getDirectory(), "--to", targetId, "--json")
                .requireJson();
        assertThat(status.required("leader").asInt()).isEqualTo(targetId);
        load.waitForWrites();
        return targetId;
    }

    /** Returns the configuration file of the old machine, which keeps its intact disk and witness. */
    private Path replaceMachine(LocalCluster cluster, int nodeId, String host) throws IOException {
        cluster.killNodes(nodeId);
        Path oldDirectory = fixture.getDirectory().resolve("old-node" + nodeId);
        FileUtils.copyDirectory(fixture.getDirectory().resolve("node" + nodeId).toFile(), oldDirectory.toFile());
        Path configFile = oldDirectory.resolve("config.json");
        StorageConfig storage = StorageConfigs.readFromFile(configFile);
        FileUtils.moveFileToDirectory(storage.getWitnessFile().toFile(), witnessDirectory.toFile(), true);
        Files.writeString(
                configFile,
                Files.readString(configFile)
                        .replace(storage.witnessDirectory().toString(), witnessDirectory.toString()));
        cluster.getDisk(nodeId).wipe();

        Commands.runCommand(
                        "recover", "replace-node", "--dir", fixture.getDirectory(), "--node", nodeId, "--host", host)
                .requireOutput();
        return configFile;
    }

    private void assertReplacementNeedsConsentWithoutAQuorum(ClusterNode survivor) {
        Path configFile = fixture.getDirectory().resolve("node1/config.json");
        List<Object> command = new ArrayList<>(List.of(
                "recover",
                "replace-node",
                "--endpoint",
                survivor.formatHttpAddress(),
                "--config",
                configFile,
                "--host",
                "127.0.0.4"));
        Commands.assertOneLineError(Commands.runCommand(command.toArray()), "may hold the last copy");

        command.add("--accept-data-loss");
        Commands.runCommand(command.toArray()).requireOutput();
        assertThat(NodeConfigFile.readConfig(configFile).getNode(1))
                .extracting(NodeAddress::host, NodeAddress::generation)
                .containsExactly("127.0.0.4", 2);
    }
}
