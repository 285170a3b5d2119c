package io.relaymem.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.config.NodeConfig;
import io.relaymem.server.testing.Conditions;
import io.relaymem.server.testing.NodeProcesses;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node process without the epoll transport and, on x86-64, without AVX. */
class LimitedHostTest {
    @Test
    void nodeAnswersAndNamesEachLimitation(@TempDir Path directory) throws Exception {
        NodeConfig config = TestConfigs.createConfigs(directory, 1, 10).getFirst();
        Path logFile = directory.resolve("log");
        ProcessBuilder builder = NodeProcesses.prepareProcess(config, directory.resolve("node.json"));
        builder.command()
                .addAll(
                        1,
                        List.of(
                                "-Dio.netty.transport.noNative=true",
                                "-XX:+IgnoreUnrecognizedVMOptions",
                                "-XX:UseAVX=0"));
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            Conditions.waitUntil(
                    "the node listens", () -> Files.readString(logFile).contains("listens on"));
            try (SocketClient client = new SocketClient(config.getNode(1).httpPort())) {
                assertThat(client.getPath("/health/live").status()).isEqualTo(200);
            }
            String log = Files.readString(logFile);
            assertThat(log).contains("this node uses NIO");
            assertThat(log.contains("lacks AVX2"))
                    .isEqualTo(System.getProperty("os.arch").equals("amd64"));
        } finally {
            process.destroyForcibly().waitFor();
        }
    }
}
