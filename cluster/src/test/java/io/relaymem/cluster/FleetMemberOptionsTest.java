package io.relaymem.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.local.FleetDirectory;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The default options of a cluster that replaces a member of a local fleet. */
class FleetMemberOptionsTest {
    @Test
    void memberOnOneHostMayHaveAnotherNodeCount(@TempDir Path root) {
        FleetDirectory fleet = new FleetDirectory(root);
        LocalFleet.formatFleet(
                fleet,
                LocalFleet.listClusterOptions(
                        1,
                        ClusterOptions.builder()
                                .nodeCount(3)
                                .hosts(List.of("127.0.0.2"))
                                .basePort(FreePorts.findBasePort())));
        ClusterDirectory member = fleet.getCluster("c1");
        ClusterRemover.deleteCluster(member, List.of(1, 2, 3));

        ClusterOptions options =
                LocalFleet.createDefaultOptions(member.root()).nodeCount(5).build();

        assertThat(options.hosts()).containsExactly("127.0.0.2");
    }
}
