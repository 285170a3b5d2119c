package io.relaymem.cli;

import static io.relaymem.cli.Commands.assertOneLineError;
import static io.relaymem.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.NodeStatus;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.MemoryRequests;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code --vector-type}, and the documented conversion of existing memories. Only this test warms up a node with a compact type. */
class VectorTypeCommandTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void storesTheTypeInForceAndConvertsByExportAndImport(@TempDir Path files) {
        Path directory = fixture.getDirectory();
        assertOneLineError(
                runCommand("cluster", "up", "--dir", directory, "--vector-type=int4"), "float32, float16 or int8");
        runCommand(
                        "cluster",
                        "up",
                        "--dir",
                        directory,
                        "--nodes=3",
                        "--dimension=2",
                        "--vector-type=float16",
                        "--base-port",
                        FreePorts.findBasePort())
                .requireOutput();
        LocalCluster cluster = LocalCluster.open(directory);
        runCommand("remember", "--dir", directory, MemoryRequests.NAMESPACE, "m", "text", "--vector=127,0.7")
                .requireOutput();
        assertVectorOverBothProtocols(cluster, "[127.0,0.7001953]");

        assertThat(runCommand("cluster", "set", "--dir", directory, "--vector-type=int8")
                        .requireOutput())
                .contains("vector-type int8");
        assertVectorOverBothProtocols(cluster, "[127.0,0.7001953]");
        runCommand("export", "--dir", directory, files.resolve("all.jsonl")).requireOutput();
        runCommand("import", "--dir", directory, "--overwrite", files.resolve("all.jsonl"))
                .requireOutput();
        cluster.killNodes(1, 2, 3);
        runCommand("cluster", "up", "--dir", directory).requireOutput();

        assertVectorOverBothProtocols(cluster, "[127.0,1.0]");
        assertThat(cluster.getStatuses()).extracting(NodeStatus::getVectorType).containsOnly("int8");
    }

    private static void assertVectorOverBothProtocols(LocalCluster cluster, String expectedJson) {
        assertThat(runCommand(
                                "recall",
                                "--dir",
                                cluster.getDirectory(),
                                MemoryRequests.NAMESPACE,
                                "--vector=1,0",
                                "--json")
                        .requireOutput()
                        .replaceAll("\\s", ""))
                .contains("\"vector\":" + expectedJson);
        for (int nodeId : cluster.getNodeIds()) {
            assertThat(new MemoryRequests(cluster)
                            .sendUntilSuccess(
                                    nodeId, "get", MemoryRequests.createGet("m").put("with_vector", true))
                            .at("/memories/0/vector"))
                    .hasToString(expectedJson);
        }
    }
}
