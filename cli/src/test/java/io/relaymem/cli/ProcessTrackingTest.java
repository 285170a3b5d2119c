package io.relaymem.cli;

import static io.relaymem.cli.Commands.assertOneLineError;
import static io.relaymem.cli.Commands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.support.FileLocks;
import io.relaymem.admin.support.Polling;
import io.relaymem.cli.support.ClusterFixture;
import io.relaymem.cli.support.ShortWarmup;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.upgrade.RestartOptions;
import io.relaymem.cluster.upgrade.RollingRestart;
import io.relaymem.config.SettingsChange;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The {@code cluster} commands after an interrupted or concurrent one. The tests share one cluster, and the last stops it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@ShortWarmup
class ProcessTrackingTest {
    private LocalCluster cluster;
    private Path directory;
    private Path link;

    @BeforeAll
    void startClusterThroughLink(@TempDir Path root) throws IOException {
        directory = Files.createDirectory(root.resolve("cluster"));
        link = Files.createSymbolicLink(root.resolve("link"), directory);
        runCommand("cluster", "up", "--dir", link, "--nodes=3", "--base-port", FreePorts.findBasePort())
                .requireOutput();
        cluster = LocalCluster.open(directory);
    }

    @AfterAll
    void destroyCluster() throws IOException {
        if (!Files.exists(link)) {
            Files.createSymbolicLink(link, directory);
        }
        cluster.destroy();
    }

    @Test
    @Order(1)
    void startAfterAnInterruptedFirstStartKeepsNodesAndSettings() throws IOException {
        long maxMemoryBytes = 400L << 20;
        Files.createFile(directory.resolve("initializing"));
        cluster.selectAdmin().changeSettings(new SettingsChange(maxMemoryBytes, null));
        cluster.killNodes(3);

        try (ServerSocket occupiedPort = new ServerSocket()) {
            occupiedPort.bind(cluster.getNode(3).getRespAddress());
            assertOneLineError(runCommand("cluster", "up", "--dir", link), "node 3");
        }
        assertThat(List.of(1, 2)).allMatch(cluster::isRunning);

        runCommand("cluster", "up", "--dir", link).requireOutput();
        assertThat(cluster.selectAdmin().getStatus().getMaxMemoryBytes()).isEqualTo(maxMemoryBytes);
    }

    @Test
    @Order(2)
    void secondRollingRestartWaitsForTheFirst() {
        runCommand("cluster", "up", "--dir", link).requireOutput();
        LocalCluster linked = LocalCluster.open(link);
        FutureTask<Void> secondRestart = new FutureTask<>(
                () -> RollingRestart.ofLocalCluster(linked, RestartOptions.DEFAULTS)
                        .restartNodes(_ -> {}),
                null);
        Thread secondThread = new Thread(secondRestart);

        assertThatThrownBy(() -> RollingRestart.ofLocalCluster(linked, RestartOptions.DEFAULTS)
                        .restartNodes(_ -> {
                            List<ClusterNode> nodes = cluster.getNodes();
                            secondThread.start();
                            Polling.waitUntil(
                                    "the second restart to wait or to restart a node",
                                    ClusterFixture.TIMEOUT,
                                    () -> isWaitingForFileLock(secondThread)
                                            || !cluster.getNodes().equals(nodes));
                            assertThat(cluster.getNodes()).isEqualTo(nodes);
                            // Ends both restarts.
                            cluster.killNodes(1, 2, 3);
                            throw new ClusterException("interrupted by the test");
                        }))
                .hasMessage("interrupted by the test");
        assertThatThrownBy(secondRestart::get).hasMessageContaining("needs all nodes");
    }

    @Test
    @Order(3)
    void downStopsNodesWithoutAStartPathOrARecordedProcessId() throws IOException {
        cluster.killNodes(1, 2, 3);
        LocalCluster.open(link).startNode(1);
        String manifest = Files.readString(directory.resolve("cluster.json"));
        cluster.startNode(2);
        List<ProcessHandle> processes = Stream.of(1, 2)
                .map(nodeId -> ProcessHandle.of(cluster.getNode(nodeId).pid()).orElseThrow())
                .toList();
        Files.writeString(directory.resolve("cluster.json"), manifest);
        Files.delete(link);

        try {
            runCommand("cluster", "down", "--dir", directory).requireOutput();
            assertThat(List.of(1, 2))
                    .allMatch(nodeId -> cluster.getAdmin(nodeId).findStatus().isEmpty());
        } finally {
            processes.forEach(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    @Order(4)
    void findsANodeWhoseConfigOptionHasAnEqualsSign() throws IOException, InterruptedException {
        cluster.killNodes(3);
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-agentlib:jdwp=transport=dt_socket,server=y,suspend=y,address=127.0.0.1:0",
                        Main.class.getName(),
                        "node",
                        "--config=" + cluster.getConfigFile(3))
                .start();
        try {
            // The JVM prints one line, and then waits for a debugger.
            assertThat(process.inputReader().readLine()).isNotNull();
            assertThat(cluster.isRunning(3)).isTrue();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private static boolean isWaitingForFileLock(Thread thread) {
        List<String> classNames = Stream.of(thread.getStackTrace())
                .map(StackTraceElement::getClassName)
                .toList();
        return Collections.indexOfSubList(classNames, List.of(ReentrantLock.class.getName(), FileLocks.class.getName()))
                >= 0;
    }
}
