package io.relaymem.cluster;

import io.relaymem.api.Credentials;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.server.config.FleetMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Several {@link LocalCluster}s that divide the hash slots among them. All of its state is in its directory. */
public final class LocalFleet {
    /** A starting JVM needs a whole core, and more of them at once would cause elections in the running clusters. */
    private static final int CORES_PER_STARTING_CLUSTER = 4;

    private static final int STOP_CONCURRENCY = 20;

    private final FleetDirectory directory;
    private final List<LocalCluster> clusters;

    private LocalFleet(FleetDirectory directory, Credentials overrides) {
        this.directory = directory;
        FleetMap map = directory.readMap();
        if (findDataDirectory(map).isEmpty()) {
            throw new ClusterException(directory.root() + " describes a fleet on separate machines; use --fleet "
                    + directory.getFleetFile());
        }
        clusters = map.clusters().stream()
                .map(cluster ->
                        LocalCluster.open(directory.getCluster(cluster.name()).root(), overrides))
                .toList();
    }

    public static boolean isFleetDirectory(Path path) {
        return new FleetDirectory(path).hasFleet();
    }

    /** Attaches to an existing fleet without starting anything. */
    public static LocalFleet open(Path path) {
        return open(path, Credentials.NONE);
    }

    /** The token and the TLS context of {@code overrides}, where present, replace those of the directory. */
    public static LocalFleet open(Path path, Credentials overrides) {
        return new LocalFleet(new FleetDirectory(path), overrides);
    }

    /** Returns the local fleet in which the data directories of {@code map} lie, if there is one. */
    public static Optional<LocalFleet> findFleet(FleetMap map) {
        return findDataDirectory(map)
                .map(dataDirectory -> dataDirectory.resolve("../../.."))
                .filter(LocalFleet::isFleetDirectory)
                .map(LocalFleet::open);
    }

    /**
     * Starts all stopped nodes, and returns when every node serves. A cluster that fails to start does not prevent the
     * start of the others. If {@code path} has no fleet, one of {@code clusterCount} clusters is created.
     *
     * @param template the options of a new fleet's first cluster; this call modifies it
     * @param progress receives a line for each cluster that serves
     */
    public static LocalFleet start(
            Path path, int clusterCount, ClusterOptions.Builder template, Consumer<String> progress) {
        FleetDirectory directory = new FleetDirectory(path);
        directory.runLocked(() -> {
            if (!directory.hasFleet()) {
                formatFleet(directory, listClusterOptions(clusterCount, template));
            }
        });
        LocalFleet fleet = new LocalFleet(directory, Credentials.NONE);
        int concurrency = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_STARTING_CLUSTER);
        ParallelTasks.runAll(fleet.clusters, concurrency, cluster -> {
            startCluster(cluster);
            progress.accept(cluster.getOptions().getClusterName() + " is serving");
        });
        return fleet;
    }

    /** Returns the clusters in the order of {@link #readMap}. */
    public List<LocalCluster> getClusters() {
        return clusters;
    }

    public Credentials getCredentials() {
        return clusters.getFirst().getCredentials();
    }

    public List<ClusterAdmin> listAdmins() {
        return ClusterAdmin.listAdmins(readMap(), getCredentials());
    }

    public FleetMap readMap() {
        return directory.readMap();
    }

    /** Stops all nodes and keeps their files. */
    public void stop() {
        ParallelTasks.runAll(clusters, STOP_CONCURRENCY, LocalCluster::stop);
    }

    /** Stops all nodes, and deletes their witnesses and the fleet's directory with all that it holds. */
    public void destroy() {
        ParallelTasks.runAll(clusters, STOP_CONCURRENCY, LocalCluster::destroy);
        ClusterDirectory.deletePath(directory.root());
    }

    /** Only the map of a local fleet names data directories. */
    private static Optional<Path> findDataDirectory(FleetMap map) {
        return Optional.ofNullable(map.clusters().getFirst().getNode(1).dataDir());
    }

    private static void startCluster(LocalCluster cluster) {
        try {
            LocalCluster.start(cluster.getDirectory(), cluster.getOptions()).close();
        } catch (ClusterException e) {
            throw new ClusterException("cluster " + cluster.getOptions().getClusterName() + ": " + e.getMessage(), e);
        }
    }

    private static List<ClusterOptions> listClusterOptions(int clusterCount, ClusterOptions.Builder template) {
        int basePort = template.build().basePort();
        int maxClusterCount = (ClusterOptions.MAX_BASE_PORT - basePort) / ClusterOptions.PORT_COUNT + 1;
        if (clusterCount < 1 || clusterCount > maxClusterCount) {
            throw new ClusterException("clusters must be 1 to %d with base-port %d, got %d"
                    .formatted(maxClusterCount, basePort, clusterCount));
        }
        return IntStream.range(0, clusterCount)
                .mapToObj(index -> template.basePort(basePort + index * ClusterOptions.PORT_COUNT)
                        .fleet(FleetShare.createShare(index, clusterCount))
                        .build())
                .toList();
    }

    private static void formatFleet(FleetDirectory directory, List<ClusterOptions> clusterOptions) {
        if (new ClusterDirectory(directory.root()).hasCluster()) {
            throw new ClusterException(directory.root() + " holds a single cluster; use another directory for a fleet");
        }
        List<ClusterFormatter> formatters = new ArrayList<>();
        for (ClusterOptions options : clusterOptions) {
            ClusterDirectory cluster = directory.getCluster(options.getClusterName());
            // An interrupted creation may have left some of the clusters.
            if (!cluster.hasCluster()) {
                formatters.add(new ClusterFormatter(cluster, options));
            } else if (!cluster.readOptions().equals(options)) {
                throw new ClusterException(
                        cluster.root()
                                + " holds a cluster with other options, but fleet.json is missing; repeat the original command, or use another directory");
            }
        }
        formatters.forEach(ClusterFormatter::checkPreconditions);
        formatters.forEach(ClusterFormatter::formatCluster);
        directory.writeMap(clusterOptions.stream()
                .map(options -> directory.readCluster(Objects.requireNonNull(options.fleet())))
                .toList());
    }
}
