package io.relaymem.verification;

import io.relaymem.cluster.ClusterException;
import io.relaymem.cluster.ClusterOptions;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.support.Polling;
import io.relaymem.verification.check.HistoryChecker;
import io.relaymem.verification.history.HistoryRecord;
import io.relaymem.verification.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a scenario on a new cluster under recorded load, and checks the history. The cluster is destroyed at the end,
 * also on Ctrl-C; the history and the nodes' logs stay in the directory until {@link #deleteEvidence} is called.
 */
public final class ScenarioRunner {
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 45;

    private final Path directory;
    private final Path clusterDirectory;
    private final Consumer<String> progress;
    private final List<Path> evidenceFiles = new ArrayList<>();
    private volatile boolean shuttingDown;

    /** Uses {@code directory}, which must be empty or absent, and reports each step to {@code progress}. */
    public ScenarioRunner(Path directory, Consumer<String> progress) throws IOException {
        this.directory = Files.createDirectories(directory).toAbsolutePath();
        this.progress = progress;
        clusterDirectory = this.directory.resolve("cluster");
        try (Stream<Path> entries = Files.list(directory)) {
            if (entries.findAny().isPresent()) {
                throw new IllegalArgumentException("directory " + directory + " must be empty or absent");
            }
        }
        evidenceFiles.add(getHistoryFile());
    }

    public Path getHistoryFile() {
        return directory.resolve("history.jsonl");
    }

    /** Runs {@code scenario}, which must repair its faults, and gives each history record to {@code observer}. */
    public RunResult runScenario(
            ClusterOptions clusterOptions, WorkloadOptions load, Scenario scenario, Consumer<HistoryRecord> observer)
            throws IOException {
        CountDownLatch destroyed = interruptOnShutdown();
        String failure;
        try {
            progress.accept("Starting five nodes in " + directory);
            try (LocalCluster cluster =
                    LocalCluster.start(clusterDirectory, clusterOptions, scenario.getLaunchOptions())) {
                failure = recordScenario(cluster, load, scenario);
                saveLogs(cluster);
            }
        } finally {
            destroyCluster(scenario);
            destroyed.countDown();
        }
        progress.accept("Checking the recorded history");
        return RunResult.create(HistoryChecker.checkFile(getHistoryFile(), observer), failure, Set.of());
    }

    /** Deletes the history and the logs, and the directory if it is then empty. */
    public void deleteEvidence() throws IOException {
        for (Path file : evidenceFiles) {
            Files.deleteIfExists(file);
        }
        try (Stream<Path> entries = Files.list(directory)) {
            if (entries.findAny().isEmpty()) {
                Files.delete(directory);
            }
        }
    }

    /** Returns why the scenario did not complete, or null. The history up to a failure is still worth checking. */
    private @Nullable String recordScenario(LocalCluster cluster, WorkloadOptions load, Scenario scenario) {
        try (CheckedRun run = CheckedRun.start(cluster, load, getHistoryFile())) {
            scenario.runUnderLoad(cluster, run);
            progress.accept("Resolving unknown outcomes, reading everything back from every node, comparing digests");
            run.completeHistory();
            scenario.runAfterLoad(cluster, run);
            return null;
        } catch (ClusterException e) {
            if (shuttingDown) {
                throw e;
            }
            return e.getMessage();
        }
    }

    private void saveLogs(LocalCluster cluster) throws IOException {
        List<String> statuses = cluster.getStatuses().stream()
                .map(status -> status.json().toString())
                .toList();
        evidenceFiles.add(Files.write(directory.resolve("final-status.jsonl"), statuses));
        for (int nodeId : cluster.getNodeIds()) {
            evidenceFiles.add(Files.copy(cluster.getLogFile(nodeId), directory.resolve("node-" + nodeId + ".log")));
            evidenceFiles.add(
                    Files.copy(cluster.getConsoleFile(nodeId), directory.resolve("console-" + nodeId + ".log")));
        }
    }

    private void destroyCluster(Scenario scenario) throws IOException {
        // The interrupt of a shutdown must not abort the wait for the nodes' exit.
        Thread.interrupted();
        LocalCluster.findCluster(clusterDirectory).ifPresent(LocalCluster::destroy);
        scenario.deleteFiles();
        if (shuttingDown) {
            deleteEvidence();
        }
    }

    /** The calling thread does the cleanup itself; a hook that did could race with the start of a node. */
    private CountDownLatch interruptOnShutdown() {
        CountDownLatch destroyed = new CountDownLatch(1);
        Thread caller = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            if (destroyed.getCount() > 0) {
                shuttingDown = true;
                caller.interrupt();
                Polling.waitUntil(
                        "the nodes to stop",
                        Duration.ofSeconds(SHUTDOWN_TIMEOUT_SECONDS),
                        () -> destroyed.getCount() == 0);
            }
        }));
        return destroyed;
    }
}
