package io.relaymem.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.server.config.StorageConfigs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The failure paths of {@link LocalCluster}. The tests of the {@code cli} module cover running clusters. */
class LocalClusterTest {
    @TempDir
    Path directory;

    @Test
    void nodeThatExitsAtStartIsReportedAndDestroyKeepsForeignFiles() throws IOException {
        Path foreignFile = Files.createFile(directory.resolve("notes.txt"));
        ClusterOptions options = ClusterOptions.builder()
                .nodeCount(3)
                .basePort(FreePorts.findBasePort())
                .jvmOptions(List.of("-XX:+NoSuchOption"))
                .build();

        assertThatThrownBy(() -> LocalCluster.start(directory, options))
                .isInstanceOf(ClusterException.class)
                .hasMessageContainingAll("node 1 exited", "NoSuchOption");

        Path witnessDirectory = StorageConfigs.readFromFile(new ClusterDirectory(directory).getConfigFile(1))
                .witnessDirectory();
        assertThat(witnessDirectory).isNotEmptyDirectory();
        LocalCluster.open(directory).destroy();
        assertThat(witnessDirectory).doesNotExist();
        assertThat(directory.toFile().listFiles()).containsExactly(foreignFile.toFile());
    }
}
