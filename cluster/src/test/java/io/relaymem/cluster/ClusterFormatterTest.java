package io.relaymem.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFormatterTest {
    @Test
    void creationThatWasInterruptedBeforeItsLastStepCanBeRepeated(@TempDir Path root) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(root);
        ClusterOptions options = ClusterOptions.builder()
                .nodeCount(3)
                .basePort(FreePorts.findBasePort())
                .build();
        new ClusterFormatter(directory, options).formatCluster();
        Files.move(directory.getOptionsFile(), directory.getFormattingMarker());

        new ClusterFormatter(directory, options).formatCluster();

        assertThat(directory.readOptions()).isEqualTo(options);
        assertThat(directory.getFormattingMarker()).doesNotExist();
    }
}
