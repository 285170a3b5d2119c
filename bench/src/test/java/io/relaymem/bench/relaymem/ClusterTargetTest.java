package io.relaymem.bench.relaymem;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.process.LaunchOptions;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cleanup of the benchmark's temporary cluster. */
class ClusterTargetTest {
    @Test
    void failedStartLeavesNoFiles(@TempDir Path parent) {
        ClusterOptions options = ClusterOptions.builder()
                .nodeCount(3)
                .basePort(FreePorts.findBasePort())
                .jvmOptions(List.of("-XX:+NoSuchOption"))
                .build();

        assertThatThrownBy(() -> ClusterTarget.startCluster(
                        parent.resolve("cluster"), options, LaunchOptions.DEFAULTS, ClientProtocol.RESP))
                .hasMessageContaining("NoSuchOption");

        assertThat(parent).isEmptyDirectory();
    }
}
