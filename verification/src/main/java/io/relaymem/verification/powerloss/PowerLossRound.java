package io.relaymem.verification.powerloss;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.FaultInjector;
import io.relaymem.verification.RunResult;
import io.relaymem.verification.check.HistoryChecker;
import io.relaymem.verification.check.Promise;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.history.HistoryWriter;
import io.relaymem.verification.workload.Workload;
import io.relaymem.verification.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.util.EnumSet;
import java.util.Set;

/** One run of the cluster between two power cuts. Closing it kills the nodes. */
final class PowerLossRound implements AutoCloseable {
    /** A round has no partition, may have no handoff, and may be cut at any time; the other promises need evidence. */
    private static final Set<Promise> MAY_LACK_EVIDENCE = Set.copyOf(EnumSet.complementOf(EnumSet.of(
            Promise.P1_DURABILITY, Promise.P2_SINGLE_AUTHORITY, Promise.P3_EXACTLY_ONCE, Promise.EQUAL_DIGESTS)));

    private final HistoryWriter writer;
    private final InterruptedHistory earlierRounds;
    private final LocalCluster cluster;
    private final CheckedRun run;

    /** Creates the cluster, or restarts it after a power cut. */
    PowerLossRound(RoundOptions options, WorkloadOptions load) throws IOException {
        if (options.historyFile
                .toAbsolutePath()
                .normalize()
                .startsWith(options.directory.toAbsolutePath().normalize())) {
            throw new IllegalArgumentException(
                    "--history " + options.historyFile + " must be outside --dir " + options.directory);
        }
        boolean exists = hasCluster(options);
        if (exists && !Files.exists(options.historyFile)) {
            throw new IllegalArgumentException("--dir " + options.directory + " holds a cluster, but --history "
                    + options.historyFile + " does not exist; use a new directory for a new test");
        }
        writer = HistoryWriter.openKillTolerant(options.historyFile);
        earlierRounds = InterruptedHistory.readFile(options.historyFile);
        earlierRounds.recordPowerLoss(writer);
        if (exists) {
            prepareRestart(options);
        } else if (hasEarlierRounds()) {
            throw new ClusterException("--history " + options.historyFile + " has earlier rounds, but --dir "
                    + options.directory + " holds no cluster");
        }
        cluster = startCluster(options);
        run = new CheckedRun(cluster, load, writer);
        run.recordEvent(EventKind.START, cluster.getNodeIds(), "");
    }

    /** A failed restart leaves the nodes running for an operator's recovery, but no node may outlive a round. */
    private static LocalCluster startCluster(RoundOptions options) {
        try {
            return LocalCluster.start(
                    options.directory,
                    ClusterOptions.builder()
                            .basePort(FreePorts.findBasePort())
                            .snapshotTriggerBytes(1 << 20)
                            .build());
        } catch (RuntimeException e) {
            LocalCluster.findCluster(options.directory).ifPresent(PowerLossRound::killAllNodes);
            throw e;
        }
    }

    private static boolean hasCluster(RoundOptions options) {
        return LocalCluster.findCluster(options.directory).isPresent();
    }

    private static void killAllNodes(LocalCluster cluster) {
        cluster.killNodes(
                cluster.getNodeIds().stream().mapToInt(Integer::intValue).toArray());
    }

    private static void prepareRestart(RoundOptions options) {
        try (LocalCluster stopped = LocalCluster.open(options.directory)) {
            killAllNodes(stopped);
            if (!options.keepsWitnesses) {
                stopped.getNodeIds().forEach(nodeId -> stopped.getDisk(nodeId).removeWitness());
            }
        }
    }

    boolean hasEarlierRounds() {
        return !earlierRounds.getNamespaces().isEmpty();
    }

    LocalCluster getCluster() {
        return cluster;
    }

    CheckedRun getRun() {
        return run;
    }

    /** Checks the whole history. The repeats also detect the loss of a write that a later one has overwritten. */
    RunResult verifyEarlierRounds() {
        Workload workload = run.getWorkload();
        workload.completeWrites(earlierRounds.getUnknownWrites());
        workload.readBack(earlierRounds.getNamespaces());
        workload.completeWrites(earlierRounds.getDecidedWrites());
        run.compareDigests();
        return RunResult.create(writer.readFile(HistoryChecker::checkFile), null, MAY_LACK_EVIDENCE);
    }

    @Override
    public void close() {
        try (cluster;
                run) {
            new FaultInjector(cluster, run).killNodes(cluster.getNodeIds());
        }
    }
}
