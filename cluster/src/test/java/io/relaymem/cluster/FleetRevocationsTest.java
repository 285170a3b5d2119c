package io.relaymem.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.local.FleetDirectory;
import io.relaymem.server.security.RevocationFile;
import io.relaymem.server.security.Revocations;
import io.relaymem.server.security.TokenEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that takes the place of a lost one in a local fleet, with or without a backup. */
class FleetRevocationsTest {
    private static final Revocations REVOCATIONS = Revocations.ofHashes(List.of(TokenEntry.hashToken("revoked")));

    @Test
    void newClusterGetsTheRevocationsOfTheOthers(@TempDir Path root) throws IOException {
        FleetDirectory fleet = new FleetDirectory(root);
        LocalFleet.formatFleet(
                fleet,
                LocalFleet.listClusterOptions(
                        2, ClusterOptions.builder().nodeCount(3).tokens(true).basePort(FreePorts.findBasePort(2))));
        ClusterDirectory surviving = fleet.getCluster("c1");
        ClusterDirectory lost = fleet.getCluster("c2");
        List<Integer> nodeIds = List.of(1, 2, 3);
        try {
            Files.writeString(new RevocationFile(surviving.getDataDirectory(1)).getPath(), "damaged");
            new RevocationFile(surviving.getDataDirectory(3)).writeRevocations(REVOCATIONS);
            ClusterRemover.deleteCluster(lost, nodeIds);

            new ClusterFormatter(
                            lost, LocalFleet.createDefaultOptions(lost.root()).build())
                    .formatCluster();

            assertThat(nodeIds)
                    .map(nodeId -> new RevocationFile(lost.getDataDirectory(nodeId)).readRevocations())
                    .containsOnly(REVOCATIONS);
        } finally {
            List.of(surviving, lost).forEach(cluster -> ClusterRemover.deleteCluster(cluster, nodeIds));
        }
    }
}
