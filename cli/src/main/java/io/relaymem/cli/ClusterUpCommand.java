package io.relaymem.cli;

import io.relaymem.cluster.ClusterOptions;
import io.relaymem.cluster.ClusterStatus;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.consensus.view.Phase;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code relaymem cluster up}. An absent option is null, so that the defaults exist only in {@link ClusterOptions}. */
@Command(
        name = "up",
        description =
                "Creates a cluster, or starts an existing one with its original options. Returns when every node serves.",
        sortOptions = false)
final class ClusterUpCommand implements Runnable {
    @Mixin
    private DirectoryOption directory = new DirectoryOption();

    @Option(names = "--nodes", paramLabel = "COUNT", description = "3, 5 or 7 (default: 5).")
    private @Nullable Integer nodeCount;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of the cluster's 100 ports (default: 7400).")
    private @Nullable Integer basePort;

    @Option(
            names = "--hosts",
            paramLabel = "IP",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            description = "One local address for all nodes, or one for each (default: 127.0.0.1).")
    private @Nullable List<String> hosts;

    @Option(
            names = "--phase",
            paramLabel = "PHASE",
            description = "legacy, shadow, raft or finalized (default: legacy).")
    private @Nullable Phase phase;

    @Option(
            names = "--max-memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "The limit on each node's stored memories (default: 200m).")
    private @Nullable Long maxMemoryBytes;

    @Option(names = "--lease-ms", paramLabel = "MS", description = "The duration of a legacy lease (default: 1000).")
    private @Nullable Long leaseMs;

    @Option(names = "--dimension", paramLabel = "COUNT", description = "The length of every vector (default: 64).")
    private @Nullable Integer dimension;

    @Option(
            names = "--snapshot-trigger",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "Starts a snapshot whenever the log has grown by this much (default: by size and time).")
    private @Nullable Long snapshotTriggerBytes;

    @Option(
            names = "--io-threads",
            paramLabel = "COUNT",
            description = "Event loops of each node (default: one for every 8 cores).")
    private @Nullable Integer ioThreadCount;

    @Mixin
    private ReportOutput output = new ReportOutput();

    @Override
    public void run() {
        try (LocalCluster cluster = LocalCluster.start(directory.getPath(), applyOptions(ClusterOptions.builder()))) {
            if (!applyOptions(cluster.getOptions().toBuilder()).equals(cluster.getOptions())) {
                output.printWarning("the given options differ from those in "
                        + cluster.getDirectory().resolve("options.json") + "; an existing cluster keeps its own");
            }
            ClusterStatus status = cluster.getClusterStatus();
            output.printReport(status.toJson(), TextReports.formatCluster(status));
        }
    }

    private ClusterOptions applyOptions(ClusterOptions.Builder builder) {
        Optional.ofNullable(nodeCount).ifPresent(builder::nodeCount);
        Optional.ofNullable(basePort).ifPresent(builder::basePort);
        Optional.ofNullable(hosts).ifPresent(builder::hosts);
        Optional.ofNullable(phase).ifPresent(builder::phase);
        Optional.ofNullable(maxMemoryBytes).ifPresent(builder::maxMemoryBytes);
        Optional.ofNullable(leaseMs).ifPresent(builder::leaseMs);
        Optional.ofNullable(dimension).ifPresent(builder::dimension);
        Optional.ofNullable(snapshotTriggerBytes).ifPresent(builder::snapshotTriggerBytes);
        Optional.ofNullable(ioThreadCount).ifPresent(builder::ioThreadCount);
        return builder.build();
    }
}
