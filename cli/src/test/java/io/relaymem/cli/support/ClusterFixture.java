package io.relaymem.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.check.CheckReport;
import io.relaymem.verification.check.HistoryChecker;
import io.relaymem.verification.check.Promise;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Gives a test five node processes under a recorded load, and records the faults that it injects. A failed test leaves
 * the nodes' files and the history under {@code target/clusters}.
 */
public final class ClusterFixture implements BeforeEachCallback, AfterEachCallback {
    /** Bounds every wait for progress. It is long because tests may share two cores with five JVMs. */
    public static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final int REQUESTS_PER_SECOND = 400;
    private static final int PROGRESS_WRITE_COUNT = 50;

    /** The name has a space, so that every test also covers quoting. */
    private final Path directory =
            Path.of("target", "clusters", "cluster " + UUID.randomUUID()).toAbsolutePath();

    /** Nodes are detached, so they would outlive an interrupted test run. */
    private final Thread shutdownHook = new Thread(this::stopNodes);

    private LocalCluster cluster;
    private CheckedRun load;

    /** Returns a directory on the build's disk, whose cluster is stopped after the test. */
    public Path getDirectory() {
        return directory;
    }

    /** Starts a cluster on free ports, without a load. */
    public LocalCluster startCluster(ClusterOptions.Builder options) {
        return LocalCluster.start(
                directory, options.basePort(FreePorts.findBasePort()).build());
    }

    public LocalCluster startUnderLoad(ClusterOptions.Builder options) {
        cluster = startCluster(options);
        load = CheckedRun.start(
                cluster, WorkloadOptions.atRate(REQUESTS_PER_SECOND).withSeed(1), getHistoryFile());
        waitForWrites();
        return cluster;
    }

    public CheckedRun getLoad() {
        return load;
    }

    /** Waits until the load has had further writes acknowledged. */
    public void waitForWrites() {
        load.waitForAcknowledgedWrites(PROGRESS_WRITE_COUNT, TIMEOUT);
    }

    public int waitForLeader() {
        cluster.waitUntilServing(TIMEOUT);
        return cluster.waitForLeader(TIMEOUT);
    }

    public int[] listOtherNodes(int excludedId) {
        return Arrays.stream(listAllNodes())
                .filter(nodeId -> nodeId != excludedId)
                .toArray();
    }

    public int[] listAllNodes() {
        return cluster.getNodeIds().stream().mapToInt(Integer::intValue).toArray();
    }

    public void runMigrationStep(MigrationStep step) {
        load.runMigrationStep(step, TIMEOUT);
    }

    public void killNodes(int... nodeIds) {
        recordEvents(EventKind.KILL, nodeIds);
        cluster.killNodes(nodeIds);
    }

    public void startNodes(int... nodeIds) {
        cluster.startNodes(nodeIds);
        recordEvents(EventKind.START, nodeIds);
    }

    public void pauseNode(int nodeId) {
        recordEvents(EventKind.PAUSE, nodeId);
        cluster.pauseNode(nodeId);
    }

    public void resumeNode(int nodeId) {
        cluster.resumeNode(nodeId);
        recordEvents(EventKind.RESUME, nodeId);
    }

    /** Ends the load. Fails on any violation, and if a promise other than {@code unexercised} has no evidence. */
    public void checkHistory(Promise... unexercised) {
        cluster.waitUntilServing(TIMEOUT);
        load.completeHistory();
        load.close();
        CheckReport report = HistoryChecker.checkFile(getHistoryFile());
        assertThat(report.hasPassed(Set.copyOf(List.of(unexercised))))
                .withFailMessage(report::formatText)
                .isTrue();
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    @Override
    public void afterEach(ExtensionContext context) throws IOException {
        try {
            Optional.ofNullable(load).ifPresent(CheckedRun::close);
        } finally {
            stopNodes();
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
        if (context.getExecutionException().isPresent()) {
            System.err.println("The logs and the history of the failed test are in " + directory);
        } else {
            LocalCluster.findCluster(directory).ifPresent(LocalCluster::destroy);
            FileUtils.deleteDirectory(directory.toFile());
        }
    }

    private void stopNodes() {
        Optional.ofNullable(cluster).ifPresent(LocalCluster::close);
        LocalCluster.findCluster(directory).ifPresent(LocalCluster::stop);
    }

    private Path getHistoryFile() {
        return directory.resolve("history.jsonl");
    }

    private void recordEvents(EventKind kind, int... nodeIds) {
        Arrays.stream(nodeIds).forEach(nodeId -> load.recordEvent(kind, nodeId));
    }
}
