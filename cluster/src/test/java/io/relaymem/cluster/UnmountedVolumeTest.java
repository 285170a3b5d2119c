package io.relaymem.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cluster.security.TokenFileEditor;
import io.relaymem.cluster.security.TokenRevoker;
import io.relaymem.cluster.security.TokenScope;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.server.Node;
import io.relaymem.server.security.TokenEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A revocation on a stopped cluster. The data directory of node 1 is the mount point of a volume that is not mounted. */
class UnmountedVolumeTest {
    private LocalCluster cluster;

    @BeforeEach
    void createClusterAndUnmountVolume(@TempDir Path root) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(root.resolve("cluster"));
        ClusterOptions options = ClusterOptions.builder()
                .nodeCount(3)
                .tokens(true)
                .basePort(FreePorts.findBasePort())
                .build();
        new ClusterFormatter(directory, options).formatCluster();
        cluster = LocalCluster.open(directory.root());
        Files.move(directory.getDataDirectory(1), root.resolve("volume"));
        Files.createDirectory(directory.getDataDirectory(1));
    }

    @AfterEach
    void destroyCluster() {
        cluster.destroy();
    }

    @Test
    void emptyMountPointConfirmsNoRevocation() {
        assertRevocationFailsForNode1();
    }

    @Test
    @ExpectedToFail(value = "Any WAL manifest counts as the volume's", withExceptions = AssertionError.class)
    void mountPointWithFilesOfAnEarlierStartConfirmsNoRevocation() {
        try (Node node = new Node(NodeConfigFile.readConfig(cluster.getConfigFile(1)), Throwable::printStackTrace)) {
            node.connectPeers();
            node.loadData();
        }

        assertRevocationFailsForNode1();
    }

    private void assertRevocationFailsForNode1() {
        Path tokensFile = cluster.getSecurityDirectory().getTokensFile();
        new TokenFileEditor(tokensFile)
                .addToken(new TokenEntry("agent", TokenEntry.hashToken("agent"), false, List.of(), List.of()));
        List<TokenScope.Member> nodes = cluster.getNodes().stream()
                .map(node -> new TokenScope.Member("c1", node.id(), node.host(), node.httpPort(), cluster))
                .toList();
        TokenScope scope = new TokenScope(nodes, cluster.getCredentials(), true);

        assertThatThrownBy(() -> TokenRevoker.revokeToken(tokensFile, "agent", scope))
                .hasMessageContainingAll("may still accept", "c1 node 1");
    }
}
