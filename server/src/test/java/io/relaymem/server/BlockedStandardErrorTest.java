package io.relaymem.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.NodeConfigFile;
import io.relaymem.server.testing.Conditions;
import io.relaymem.server.testing.InProcessCluster;
import io.relaymem.server.testing.NodeProcesses;
import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node must end, so that its supervisor notices, even if nobody reads its standard error. */
class BlockedStandardErrorTest {
    @TempDir
    private Path directory;

    @Test
    void replacedMachineHalts() throws Exception {
        List<NodeConfig> configs = TestConfigs.createConfigs(directory, 2, 10);
        Path peerFile = directory.resolve("peer.json");
        NodeConfigFile.writeConfig(peerFile, configs.getLast());
        Files.writeString(
                peerFile, Files.readString(peerFile).replaceFirst("\"id\" : 1,", "\"id\" : 1, \"generation\" : 1,"));
        // First, because it moves the witness directory of both nodes to tmpfs.
        ProcessBuilder builder = prepareProcess(configs.getFirst());
        try (var _ = new InProcessCluster(List.of(NodeConfigFile.readConfig(peerFile)))) {
            assertThat(waitForExit(builder)).isEqualTo(78);
        }
    }

    @Test
    void failedStartExits() throws Exception {
        NodeConfig config = TestConfigs.createConfigs(directory, 1, 10).getFirst();
        NodeAddress address = config.getNode(1);
        try (var _ = new ServerSocket(address.peerPort(), 1, InetAddress.getLoopbackAddress())) {
            assertThat(waitForExit(prepareProcess(config))).isEqualTo(1);
        }
    }

    /** The process's standard error is filled once the JVM has printed its own warnings. */
    private ProcessBuilder prepareProcess(NodeConfig config) throws IOException {
        Path configFile = directory.resolve("node.json");
        ProcessBuilder builder = NodeProcesses.prepareProcess(config, configFile);
        // Opening the FIFO for writing returns when the node reads its configuration. dd ends when the pipe is full.
        String script = """
                mv "$0" "$0.content" && mkfifo "$0"
                (dd if=/dev/zero of=/dev/stdout bs=1 oflag=nonblock >&2 2>/dev/null; cat "$0.content" >&3) 3>"$0" &
                exec "$@"
                """;
        builder.command().addAll(0, List.of("sh", "-c", script, configFile.toString()));
        return builder.redirectOutput(ProcessBuilder.Redirect.DISCARD);
    }

    private static int waitForExit(ProcessBuilder builder) throws IOException, InterruptedException {
        Process process = builder.start();
        try {
            assertThat(process.waitFor(Conditions.TIMEOUT))
                    .as("the node has ended")
                    .isTrue();
            return process.exitValue();
        } finally {
            process.destroyForcibly();
        }
    }
}
