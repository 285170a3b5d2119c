package io.relaymem.verification.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.support.Polling;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.FaultInjector;
import io.relaymem.verification.check.CheckReport;
import io.relaymem.verification.check.HistoryChecker;
import io.relaymem.verification.check.Promise;
import io.relaymem.verification.check.Verdict;
import io.relaymem.verification.workload.WorkloadOptions;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Probing Java clients on three real nodes, of which first a follower and then the leader keeps an outdated state. */
class ClientPartitionsTest {
    /** Longer than the clients' timeout, so that some recalls start and end within the partition. */
    private static final long MIN_PARTITION_MS = 2500;

    @Test
    void clientsReturnNoResultOfAnOutdatedNode(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        Path history = directory.resolve("history.jsonl");
        Path clusterDirectory = directory.resolve("cluster");
        ClusterOptions options = ClusterOptions.builder()
                .nodeCount(3)
                .basePort(FreePorts.findBasePort())
                .proxyPeers(true)
                .build();
        WorkloadOptions load = WorkloadOptions.atRate(500).withProbingClients(ClientPartitions.CLIENT_COUNT);
        try (LocalCluster cluster = LocalCluster.start(clusterDirectory, options);
                CheckedRun run = CheckedRun.start(cluster, load, history)) {
            run.waitForAcknowledgedWrites(200, CheckedRun.RECOVERY_TIMEOUT);
            isolateNode(cluster, run, 1 + run.getWorkload().getLeaderId() % 3);
            isolateNode(cluster, run, run.getWorkload().getLeaderId());
            run.completeHistory();
        } finally {
            LocalCluster.findCluster(clusterDirectory).ifPresent(LocalCluster::destroy);
        }

        CheckReport report = HistoryChecker.checkFile(history);

        assertThat(List.of(
                        Promise.P4_FRESH_RECALLS,
                        Promise.READ_AFTER_READ,
                        Promise.EXACT_RECALLS,
                        Promise.CLIENT_PARTITIONS))
                .as(report::formatText)
                .allMatch(promise -> report.getResult(promise).verdict() == Verdict.PASSED);
    }

    private static void isolateNode(LocalCluster cluster, CheckedRun run, int nodeId) {
        Runnable healPeers = new FaultInjector(cluster, run).isolateMinority(List.of(nodeId));
        Runnable healClients = new ClientPartitions(cluster.getNodeIds(), run).separateClients(List.of(nodeId), nodeId);
        Polling.sleepMillis(MIN_PARTITION_MS);
        run.waitForAcknowledgedWrites(50, CheckedRun.RECOVERY_TIMEOUT);
        healPeers.run();
        healClients.run();
        cluster.waitUntilServing(CheckedRun.RECOVERY_TIMEOUT);
        run.waitForAcknowledgedWrites(50, CheckedRun.RECOVERY_TIMEOUT);
    }
}
