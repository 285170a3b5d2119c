package io.relaymem.cli;

import static io.relaymem.cli.Commands.assertOneLineError;
import static io.relaymem.cli.Commands.runCommand;
import static io.relaymem.cli.support.ClusterFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import io.relaymem.bench.relaymem.RemoteTarget;
import io.relaymem.bench.spi.ReplicaComparison;
import io.relaymem.cli.support.FsyncBreakpoint;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cli.support.StateCorruption;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A digest difference on real processes, through the commands that an operator uses. */
@ShortWarmup
class DigestDifferenceTest {
    @TempDir
    private Path directory;

    @AfterEach
    void destroyFleet() {
        LocalFleet.open(directory).destroy();
    }

    @Test
    void differenceBlocksTheHandoffUntilTheDiskIsReplaced() {
        ClusterOptions.Builder options = ClusterOptions.builder()
                .nodeCount(3)
                .basePort(FreePorts.findBasePort())
                .phase(Phase.SHADOW)
                .jvmOptions(FsyncBreakpoint.JVM_OPTIONS);
        LocalCluster cluster =
                LocalFleet.start(directory, 1, options, _ -> {}).getClusters().getFirst();
        StateCorruption.corruptState(cluster, 3);
        assertOneLineError(runCommand("migrate", "check", "--dir", cluster.getDirectory()), "nodes: [3]");
        assertThat(new RemoteTarget(cluster.getNode(1).getRespAddress(), cluster.getCredentials(), null)
                        .compareReplicas())
                .isEqualTo(ReplicaComparison.DIFFERENT);

        Polling.waitUntil(
                "the quarantine of node 3",
                TIMEOUT,
                () -> !cluster.getAdmin(3).getStatus().servesRecalls());
        assertThat(cluster.getAdmin(3).getStatus().json().get("warnings").toString())
                .contains("quarantined");
        assertOneLineError(
                runCommand("recover", "declare-current", "--dir", cluster.getDirectory(), "--node", 3),
                "is quarantined");
        // The snapshots cover the check, so no node repeats it after the restart.
        runCommand("compact", "--dir", cluster.getDirectory()).requireOutput();
        cluster.killNodes(1, 2, 3);
        cluster.startNodes(1, 2);
        cluster.waitUntilServing(TIMEOUT);
        cluster.migrate(MigrationStep.ABORT);
        int raftLeaderId = cluster.migrate(MigrationStep.START)
                .json()
                .at("/layers/raft/leader")
                .asInt();
        AdminClient leaseHolder = cluster.getAdmin(3 - raftLeaderId);
        JsonNode leaders =
                leaseHolder.transferLeadership(3 - raftLeaderId).json().get("layers");

        assertOneLineError(
                runCommand("migrate", "handoff", "--dir", cluster.getDirectory()), "MIGRATION_BLOCKED", "nodes [3]");
        assertOneLineError(runCommand("migrate", "check", "--dir", cluster.getDirectory()), "nodes: [3]");
        assertOneLineError(
                runCommand("fleet", "migrate", "--dir", directory, "--min-tolerated-failures=0", "--dry-run"),
                "digests differ");
        assertThat(leaseHolder.getStatus().json().get("layers")).isEqualTo(leaders);

        cluster.getDisk(3).wipe();
        cluster.startNode(3);
        Polling.waitUntil(
                "the check of the new disk",
                TIMEOUT,
                () -> leaseHolder
                        .getStatus()
                        .json()
                        .get("digest_difference_index")
                        .isNull());
        assertThat(leaseHolder.migrate(MigrationStep.HANDOFF).phase()).isEqualTo(Phase.RAFT);
    }
}
