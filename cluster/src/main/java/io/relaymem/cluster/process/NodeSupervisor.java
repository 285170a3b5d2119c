package io.relaymem.cluster.process;

import io.relaymem.admin.AdminClient;
import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.local.NodeProcess;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.Credentials;
import io.relaymem.cluster.ClusterStatus;
import io.relaymem.cluster.FreePorts;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Starts, finds and stops the processes of one cluster directory. It never restarts a node by itself. */
public final class NodeSupervisor {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration GRACEFUL_STOP_TIMEOUT = Duration.ofSeconds(10);
    private static final int REPORTED_LINE_COUNT = 3;

    private final ClusterDirectory directory;
    private final ClusterOptions options;
    private final Credentials credentials;
    private final LaunchOptions launch;
    private final Map<Integer, LaunchOptions> launchByNodeId = new ConcurrentHashMap<>();

    public NodeSupervisor(
            ClusterDirectory directory, ClusterOptions options, Credentials credentials, LaunchOptions launch) {
        this.directory = directory;
        this.options = options;
        this.credentials = credentials;
        this.launch = launch;
    }

    public void setLauncher(int nodeId, @Nullable Path launcher) {
        launchByNodeId.put(nodeId, new LaunchOptions(launcher, launch.nodeCpus()));
    }

    public ClusterStatus.ProcessState getState(ClusterNode node) {
        return directory
                .findProcess(node)
                .map(process ->
                        process.isPaused() ? ClusterStatus.ProcessState.PAUSED : ClusterStatus.ProcessState.RUNNING)
                .orElse(ClusterStatus.ProcessState.STOPPED);
    }

    /** Starts those of {@code nodeIds} that are stopped, and waits until they answer status requests. */
    public void startNodes(Collection<Integer> nodeIds) {
        Map<ClusterNode, Process> startedProcesses = new LinkedHashMap<>();
        directory.runLocked(() -> {
            List<ClusterNode> stoppedNodes = directory.readNodes().stream()
                    .filter(node -> nodeIds.contains(node.id())
                            && directory.findProcess(node).isEmpty())
                    .toList();
            stoppedNodes.forEach(FreePorts::requireFreePorts);
            stoppedNodes.forEach(node -> startedProcesses.put(node, spawnProcess(node)));
        });
        startedProcesses.forEach(this::waitForStatus);
    }

    /** Signals all nodes before it waits for any, so that they fail together. */
    public void killNodes(List<ClusterNode> nodes) {
        killProcesses(findProcesses(nodes));
    }

    /** Sends SIGTERM, and SIGKILL after a timeout. */
    public void stopNodes(Collection<Integer> nodeIds) {
        directory.runLocked(() -> {
            List<NodeProcess> processes = findProcesses(directory.readNodes().stream()
                    .filter(node -> nodeIds.contains(node.id()))
                    .toList());
            processes.forEach(NodeProcess::terminate);
            if (!Polling.pollUntil(
                    GRACEFUL_STOP_TIMEOUT, () -> processes.stream().allMatch(NodeProcess::hasExited))) {
                killProcesses(processes);
            }
        });
    }

    /** Describes the unexpected exit of a node by the last messages on its console. */
    public ClusterException createExitException(int nodeId) {
        Path consoleFile = directory.getConsoleFile(nodeId);
        try {
            List<String> messages = new String(Files.readAllBytes(consoleFile), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("\t") && !line.startsWith("WARNING"))
                    .toList();
            List<String> lastMessages =
                    messages.subList(Math.max(0, messages.size() - REPORTED_LINE_COUNT), messages.size());
            return new ClusterException("node %d exited: %s (see the logs in %s)"
                    .formatted(
                            nodeId,
                            messages.isEmpty() ? "no console output" : String.join("; ", lastMessages),
                            directory.getNodeDirectory(nodeId)));
        } catch (IOException e) {
            return ClusterException.fromIoFailure("read the output of exited node " + nodeId, e);
        }
    }

    private List<NodeProcess> findProcesses(List<ClusterNode> nodes) {
        return nodes.stream()
                .flatMap(node -> directory.findProcess(node).stream())
                .toList();
    }

    private static void killProcesses(List<NodeProcess> processes) {
        processes.forEach(NodeProcess::kill);
        processes.forEach(NodeProcess::waitForExit);
    }

    private Process spawnProcess(ClusterNode node) {
        try {
            Process process = NodeCommandLine.buildProcess(
                            options,
                            launchByNodeId.getOrDefault(node.id(), launch),
                            node.id(),
                            directory.getConfigFile(node.id()))
                    .directory(directory.getNodeDirectory(node.id()).toFile())
                    .redirectInput(new File("/dev/null"))
                    .redirectOutput(directory.getConsoleFile(node.id()).toFile())
                    .redirectErrorStream(true)
                    .start();
            recordProcess(node, process);
            // A command line is empty during exec, and the next holder of the lock must recognize the process.
            Polling.waitUntil(
                    "the JVM of node " + node.id(),
                    START_TIMEOUT,
                    () -> !process.isAlive()
                            || (process.info().command().orElse("").endsWith("/java")
                                    && directory
                                            .findProcess(node.withPid(process.pid()))
                                            .isPresent()));
            return process;
        } catch (IOException e) {
            throw ClusterException.fromIoFailure("start node " + node.id(), e);
        }
    }

    private void recordProcess(ClusterNode node, Process process) {
        try {
            directory.updateNode(node.id(), entry -> entry.withPid(process.pid()));
        } catch (RuntimeException e) {
            process.destroyForcibly();
            throw e;
        }
    }

    private void waitForStatus(ClusterNode node, Process process) {
        AdminClient admin = directory.createAdmin(node, credentials);
        Polling.waitUntil(
                "the status of node " + node.id() + "; see " + directory.getLogFile(node.id()),
                START_TIMEOUT,
                () -> !process.isAlive() || admin.hasStarted());
        if (!process.isAlive()) {
            throw createExitException(node.id());
        }
    }
}
