package io.relaymem.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.server.testing.Conditions;
import io.relaymem.server.testing.NodeProcesses;
import io.relaymem.server.testing.SocketClient;
import io.relaymem.server.testing.TestConfigs;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node whose log cannot be written keeps answering. A full pipe blocks the write as a stalled disk does. */
class BlockedLogTest {
    private static final int NEARLY_FULL_PIPE_BYTES = 56 << 10;

    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void killProcesses() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void answersWhileItsLogIsBlockedAndWritesTheLineLater(@TempDir Path directory) throws Exception {
        NodeConfig config = TestConfigs.createConfigs(directory, 1, 10).getFirst();
        NodeAddress address = config.getNode(1);
        Process node = NodeProcesses.prepareProcess(config, directory.resolve("node.json"))
                .start();
        processes.add(node);
        waitForLogLine(node, "listens on");

        Process pipeFiller = new ProcessBuilder("yes")
                .redirectOutput(new File("/proc/" + node.pid() + "/fd/2"))
                .start();
        processes.add(pipeFiller);
        Conditions.waitUntil("the pipe is full", () -> node.getErrorStream().available() >= NEARLY_FULL_PIPE_BYTES);

        try (SocketClient invalidPeer = new SocketClient(address.peerPort());
                SocketClient client = new SocketClient(address.respPort())) {
            // The replica's loop logs a warning for this.
            invalidPeer.sendText("x".repeat(200));
            invalidPeer.readRemainingBytes();
            Conditions.waitUntil(
                    "a write is acknowledged",
                    () -> client.callInline("MEM.REMEMBER u m REQID 1 TEXT t") instanceof List);
        }

        pipeFiller.destroy();
        waitForLogLine(node, "Closed the peer connection");
    }

    private static void waitForLogLine(Process node, String expectedPart) {
        assertThat(CompletableFuture.supplyAsync(
                        () -> node.errorReader().lines().anyMatch(line -> line.contains(expectedPart))))
                .succeedsWithin(Conditions.TIMEOUT)
                .isEqualTo(true);
    }
}
