package io.relaymem.verification;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.cluster.LocalCluster;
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
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.IOSupplier;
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
        return runRecording(
                () -> {
                    progress.accept("Starting five nodes in " + directory);
                    try (LocalCluster cluster =
                            LocalCluster.start(clusterDirectory, clusterOptions, scenario.getLaunchOptions())) {
                        String failure = findFailure(() -> recordScenario(cluster, load, scenario));
                        saveLogs(cluster, "");
                        return failure;
                    }
                },
                () -> {
                    LocalCluster.findCluster(clusterDirectory).ifPresent(LocalCluster::destroy);
                    scenario.deleteFiles();
                },
                observer);
    }

    /** Runs {@code recording}, which writes the history and returns the result of {@link #findFailure}. {@code cleanup} always follows it. */
    public RunResult runRecording(
            IOSupplier<@Nullable String> recording, IORunnable cleanup, Consumer<HistoryRecord> observer)
            throws IOException {
        CountDownLatch destroyed = interruptOnShutdown();
        String failure;
        try {
            failure = recording.get();
        } finally {
            // The interrupt of a shutdown must not abort the wait for the nodes' exit.
            Thread.interrupted();
            cleanup.run();
            if (shuttingDown) {
                deleteEvidence();
            }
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

    /** Returns why {@code scenario} did not complete, or null. The history up to a failure is still worth checking. */
    public @Nullable String findFailure(Runnable scenario) {
        try {
            scenario.run();
            return null;
        } catch (ClusterException e) {
            if (shuttingDown) {
                throw e;
            }
            return e.getMessage();
        }
    }

    /** Keeps the nodes' statuses and logs, in files whose names start with {@code prefix}. */
    public void saveLogs(LocalCluster cluster, String prefix) throws IOException {
        List<String> statuses = cluster.getStatuses().stream()
                .map(status -> status.json().toString())
                .toList();
        evidenceFiles.add(Files.write(directory.resolve(prefix + "final-status.jsonl"), statuses));
        for (int nodeId : cluster.getNodeIds()) {
            saveLog(cluster.getLogFile(nodeId), prefix + "node-" + nodeId + ".log");
            saveLog(cluster.getConsoleFile(nodeId), prefix + "console-" + nodeId + ".log");
        }
    }

    /** A node that is being added may have no log yet. */
    private void saveLog(Path file, String name) throws IOException {
        if (Files.exists(file)) {
            evidenceFiles.add(Files.copy(file, directory.resolve(name)));
        }
    }

    private void recordScenario(LocalCluster cluster, WorkloadOptions load, Scenario scenario) {
        try (CheckedRun run = CheckedRun.start(cluster, load, getHistoryFile())) {
            scenario.runUnderLoad(cluster, run);
            progress.accept("Resolving unknown outcomes, reading everything back from every node, comparing digests");
            run.completeHistory();
            scenario.runAfterLoad(cluster, run);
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
