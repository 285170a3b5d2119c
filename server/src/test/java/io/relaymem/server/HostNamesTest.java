package io.relaymem.server;

import io.relaymem.config.NodeConfig;
import io.relaymem.config.PrivateFiles;
import io.relaymem.server.testing.Conditions;
import io.relaymem.server.testing.NodeProcesses;
import io.relaymem.server.testing.TestConfigs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two node processes whose names resolve through a hosts file. Node 2 dials node 1. */
class HostNamesTest {
    private final List<Process> processes = new ArrayList<>();

    @TempDir
    private Path directory;

    @AfterEach
    void stopProcesses() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void nodesWaitForTheirNamesAndFollowAMovedPeer() throws Exception {
        writeHosts("127.0.0.1 node2.test\n");
        List<NodeConfig> configs = TestConfigs.createConfigs(directory, 2, 10);
        ProcessBuilder first = prepareProcess(configs.get(0));
        processes.add(first.start());
        processes.add(prepareProcess(configs.get(1)).start());
        Conditions.waitUntil(
                "node 1 fails to resolve its name", () -> readLog(1).contains("cannot resolve host"));
        Conditions.waitUntil(
                "node 2 fails to resolve that name", () -> readLog(2).contains("Cannot resolve the peer host"));

        writeHosts("127.0.0.2 node1.test\n127.0.0.1 node2.test\n");
        Conditions.waitUntil("the nodes connect", () -> readLog(1).contains("Connected to node 2"));

        processes.getFirst().destroyForcibly().waitFor();
        writeHosts("127.0.0.3 node1.test\n127.0.0.1 node2.test\n");
        processes.add(first.start());
        Conditions.waitUntil("the nodes connect again", () -> readLog(1).contains("Connected to node 2"));
    }

    private ProcessBuilder prepareProcess(NodeConfig config) throws IOException {
        Path file = directory.resolve("node" + config.nodeId() + ".json");
        ProcessBuilder builder = NodeProcesses.prepareProcess(config, file);
        Files.writeString(
                file,
                Files.readString(file)
                        .replaceFirst("127[.]0[.]0[.]1", "node1.test")
                        .replace("127.0.0.1", "node2.test"));
        builder.command().add(1, "-Djdk.net.hosts.file=" + directory.resolve("hosts"));
        return builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve("log" + config.nodeId()).toFile());
    }

    private void writeHosts(String content) {
        PrivateFiles.writeText(directory.resolve("hosts"), content);
    }

    private String readLog(int nodeId) throws IOException {
        return Files.readString(directory.resolve("log" + nodeId));
    }
}
