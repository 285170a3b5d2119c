package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.JavaClientLoad;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.server.zone.Zones;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the members of a local fleet's only cluster, which has tokens, TLS and zones, under a client's checked writes. */
class MembershipCommandTest {
    @TempDir
    private Path directory;

    private LocalCluster cluster;

    @AfterEach
    void destroyFleet() {
        LocalFleet.open(directory).destroy();
    }

    @Test
    void clusterGrowsMovesANodeAndShrinksWhileItServes() {
        Commands.runCommand(
                        "fleet",
                        "up",
                        "--dir",
                        directory,
                        "--clusters=1",
                        "--nodes=3",
                        "--tokens",
                        "--tls",
                        "--zones=a,b,c",
                        "--base-port",
                        FreePorts.findBasePort())
                .requireOutput();
        cluster = LocalCluster.open(directory.resolve("c1"));
        Commands.assertOneLineError(runCluster("add-node"), "only in the phases raft and finalized");
        cluster.migrate(MigrationStep.START);
        cluster.migrate(MigrationStep.HANDOFF);
        Commands.assertOneLineError(runCluster("move-node", "--node=9"), "one of the members [1, 2, 3]");

        try (JavaClientLoad load = new JavaClientLoad(cluster)) {
            Commands.interruptAtNodeStart("cluster", "add-node", "--dir", cluster.getDirectory());
            Commands.assertOneLineError(runCluster("move-node", "--node=1"), "the addition of node 4");
            assertThat(runCluster("add-node").errorOutput()).contains("4 voters tolerate no more failures than 3");
            assertMembers(Map.of(1, "a", 2, "b", 3, "c", 4, "a"));

            Polling.retryAdminCall(
                    ClusterFixture.TIMEOUT, () -> cluster.getAdmin(2).transferLeadership(2));
            runCluster("move-node", "--node=2").requireOutput();
            assertMembers(Map.of(1, "a", 3, "c", 4, "a", 5, "b"));
            load.waitForWrites();

            cluster.killNodes(1);
            runCluster("remove-node", "--node=1").requireOutput();
            runCluster("remove-node", "--node=1").requireOutput();
            assertMembers(Map.of(3, "c", 4, "a", 5, "b"));
            load.waitForWrites();
        }

        assertThat(cluster.getDirectory().resolve("node1")).doesNotExist();
        Commands.runCommand("token", "add", "--dir", directory, "--name=t").requireOutput();
        Commands.runCommand("token", "revoke", "--dir", directory, "--name=t").requireOutput();
        runCluster("set", "--max-memory=100m").requireOutput();
        runCluster("restart").requireOutput();
        runCluster("add-node").requireOutput();
        assertMembers(Map.of(1, "c", 3, "c", 4, "a", 5, "b"));
        assertThat(cluster.checkDigests().hasDifference()).isFalse();
    }

    private void assertMembers(Map<Integer, String> expectedZonesByNodeId) {
        List<Integer> expectedIds =
                expectedZonesByNodeId.keySet().stream().sorted().toList();
        Polling.waitUntil(
                "a fleet without problems",
                ClusterFixture.TIMEOUT,
                () -> Commands.runCommand("fleet", "status", "--dir", directory)
                        .output()
                        .matches("(?s).* %d/%<d .* 0 with problems.*".formatted(expectedIds.size())));
        NodeStatus status =
                cluster.getAdmin(cluster.waitForLeader(ClusterFixture.TIMEOUT)).getStatus();

        assertThat(status.json().get("membership"))
                .hasToString("{\"voters\":%s,\"learners\":[],\"excluded\":[]}"
                        .formatted(expectedIds)
                        .replace(" ", ""));
        assertThat(cluster.getNodeIds()).isEqualTo(expectedIds);
        assertThat(Zones.parseStatus(status.json()).zonesByNodeId()).isEqualTo(expectedZonesByNodeId);
    }

    private ProgramResult runCluster(String command, String... options) {
        return Commands.runCommand(
                Stream.concat(Stream.of("cluster", command, "--dir=" + cluster.getDirectory()), Stream.of(options))
                        .toArray());
    }
}
