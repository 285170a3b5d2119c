package io.relaymem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cli.support.ProgramResult;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code fleet repair} on this machine. */
@ShortWarmup
class FleetRepairTest {
    @TempDir
    private Path directory;

    @AfterEach
    void destroyFleet() {
        LocalFleet.open(directory).destroy();
    }

    @Test
    void startsAMissingNodeButDeclaresNoDiskCurrent() {
        Commands.runCommand(
                        "fleet",
                        "up",
                        "--dir",
                        directory,
                        "--clusters=2",
                        "--nodes=3",
                        "--base-port",
                        FreePorts.findBasePort(2))
                .requireOutput();
        assertThat(runRepair("--json").requireJson().required("clusters")).isEmpty();
        LocalCluster rebooted = LocalFleet.open(directory).getCluster("c2");
        new MemoryRequests(rebooted).rememberText("m1", "likes tea");
        rebooted.killNodes(1, 2, 3);
        rebooted.getNodeIds().forEach(nodeId -> rebooted.getDisk(nodeId).removeWitness());
        rebooted.startNodes(1, 2);
        LocalCluster wiped = LocalFleet.open(directory).getCluster("c1");
        wiped.killNodes(1, 2);
        List.of(1, 2).forEach(nodeId -> wiped.getDisk(nodeId).wipe());
        wiped.startNodes(1);
        List<ClusterNode> formerNodes = rebooted.getNodes();

        assertThat(runRepair("--dry-run").requireOutput())
                .contains("c2: start node 3", "c1: start node 2", "2 of 2 clusters wait");
        assertThat(rebooted.getNodes()).isEqualTo(formerNodes);

        ProgramResult result = runRepair("--json");

        assertThat(result.exitCode()).isOne();
        assertThat(result.errorOutput())
                .contains(
                        "c2 accepts writes", "c1 still waits: put back the nodes' disks", "declare-current --endpoint")
                .endsWith("no node accepts writes in c1\n");
        new MemoryRequests(rebooted).assertRecallOnEveryNode("m1", "likes tea");
        assertThat(wiped.getStatuses()).hasSize(3).noneMatch(status -> status.acceptsWrites());
    }

    private ProgramResult runRepair(String option) {
        return Commands.runCommand("fleet", "repair", "--dir", directory, option);
    }
}
