package io.relaymem.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cluster.ClusterFormatter;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.consensus.port.HardState;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.storage.DataDirectory;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.file.LocalDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore that ends without any cleanup, as after a signal, can be repeated. */
class InterruptedRestoreTest {
    @Test
    void diskAndClusterCanBeFormattedAgain(@TempDir Path root) {
        ClusterDirectory directory = new ClusterDirectory(root);
        ClusterFormatter formatter = new ClusterFormatter(
                directory,
                ClusterOptions.builder()
                        .nodeCount(3)
                        .basePort(FreePorts.findBasePort())
                        .build());
        assertThatThrownBy(() -> formatter.formatCluster(InterruptedRestoreTest::interruptRestore, 1L))
                .hasMessage("interrupted");
        StorageConfig storage = StorageConfigs.readFromFile(directory.getConfigFile(1));
        try {
            NodeStorage.format(new LocalDisk(), storage);
            assertThatThrownBy(() -> NodeStorage.format(new LocalDisk(), storage))
                    .hasMessageContaining("already holds");
        } finally {
            ClusterDirectory.deletePath(storage.witnessDirectory());
        }

        formatter.formatCluster();

        assertThat(directory.hasCluster()).isTrue();
        LocalCluster.open(root).destroy();
    }

    private static void interruptRestore(StorageConfig storage) {
        NodeStorage.formatDirectory(new LocalDisk(), storage, HardState.INITIAL, data -> {
            Files.createFile(data.resolve(DataDirectory.SNAPSHOT_MANIFEST));
            throw new IllegalStateException("interrupted");
        });
    }
}
