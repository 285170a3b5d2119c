package io.relaymem.cluster;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.local.FleetDirectory;
import io.relaymem.admin.local.FleetShare;
import io.relaymem.api.Credentials;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.security.SecurityDirectory;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetNode;
import io.relaymem.config.PathChecks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Several {@link LocalCluster}s that divide the hash slots among them. All of its state is in its directory. */
public final class LocalFleet {
    /** A starting JVM needs a whole core, and more of them at once would cause elections in the running clusters. */
    private static final int CORES_PER_STARTING_CLUSTER = 4;

    private static final int STOP_CONCURRENCY = 20;

    /** The expected id of a cluster without a readable configuration. No node reports it. */
    private static final String UNREADABLE_CLUSTER_ID = "the id in a config.json that cannot be read";

    private final FleetDirectory directory;
    private final List<LocalCluster> clusters;

    private LocalFleet(FleetDirectory directory, Credentials overrides) {
        this.directory = directory;
        clusters = directory.listClusters().stream()
                .map(cluster -> LocalCluster.open(cluster.root(), overrides))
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

    /** Returns the local fleet that {@code fleetFile}, which may be a copy, describes, if there is one. */
    public static Optional<LocalFleet> findFleet(Path fleetFile, Credentials overrides) {
        return FleetDirectory.findDirectory(fleetFile).map(directory -> open(directory.root(), overrides));
    }

    /**
     * Returns the default options of a new cluster in {@code path}. If a local fleet lists that directory, they have its
     * slots and addresses, the security of the fleet, and the settings of another of its clusters.
     */
    public static ClusterOptions.Builder createDefaultOptions(Path path) {
        ClusterOptions.Builder options = ClusterOptions.builder();
        ClusterDirectory directory = new ClusterDirectory(path);
        FleetDirectory.findEntry(directory).ifPresent(cluster -> {
            FleetDirectory fleet = FleetDirectory.ofCluster(directory);
            SecurityDirectory security = SecurityDirectory.resolveIn(fleet.root());
            List<FleetCluster> entries = fleet.readMap().clusters();
            // A new cluster has an odd number of nodes, whatever members the lost one had.
            int nodeCount = cluster.listMembers().size() | 1;
            List<String> hosts = Stream.generate(cluster::listMembers)
                    .flatMap(List::stream)
                    .limit(nodeCount)
                    .map(FleetNode::host)
                    .toList();
            options.fleet(new FleetShare(cluster.name(), cluster.slots(), entries.size()))
                    .nodeCount(nodeCount)
                    .basePort(cluster.getNode(1).respPort() - 1)
                    .hosts(Set.copyOf(hosts).size() == 1 ? hosts.subList(0, 1) : hosts)
                    .tokens(PathChecks.isPresent(security.getTokensFile()))
                    .tls(PathChecks.isPresent(security.getCaFile()));
            entries.stream()
                    .map(entry -> fleet.getCluster(entry.name()))
                    .filter(ClusterDirectory::hasAccessibleCluster)
                    .findFirst()
                    .map(ClusterDirectory::readOptions)
                    .ifPresent(other -> options.dimension(other.dimension())
                            .vectorType(other.vectorType())
                            .maxMemoryBytes(other.maxMemoryBytes()));
        });
        return options;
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
        ClusterOptions requestedOptions = template.build();
        ParallelTasks.runAll(fleet.clusters, computeStartConcurrency(), cluster -> {
            startCluster(cluster, requestedOptions);
            progress.accept(cluster.getOptions().getClusterName() + " is serving");
        });
        fleet.requireAllDirectories();
        ParallelTasks.runAll(
                fleet.clusters,
                ClusterAdmin.QUERY_CONCURRENCY,
                cluster -> cluster.waitForConfirmedSlots()
                        .ifPresent(
                                problem -> progress.accept(cluster.getOptions().getClusterName() + ": " + problem)));
        return fleet;
    }

    /** Returns how many clusters may start nodes at once on this machine. */
    public static int computeStartConcurrency() {
        return Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_STARTING_CLUSTER);
    }

    /** Returns the clusters whose directories exist, in the order of {@link #readMap}. */
    public List<LocalCluster> getClusters() {
        return clusters;
    }

    /** Throws, with their names, if the directories of any clusters are absent. */
    public void requireAllDirectories() {
        directory.requireAllDirectories();
    }

    public LocalCluster getCluster(String name) {
        return LocalCluster.open(directory.getCluster(name).root(), getCredentials());
    }

    public Credentials getCredentials() {
        return clusters.getFirst().getCredentials();
    }

    public List<ClusterAdmin> listAdmins() {
        return createAdmins(directory, readMap(), getCredentials());
    }

    /** Returns the clusters of {@code fleetFile}, with the cluster ids of its local fleet if this user can read those. */
    public static List<ClusterAdmin> listAdmins(Path fleetFile, Credentials credentials) {
        FleetMap map = FleetMap.readFile(fleetFile);
        return FleetDirectory.findDirectory(fleetFile)
                .map(directory -> createAdmins(directory, map, credentials))
                .orElseGet(() -> ClusterAdmin.listAdmins(map, credentials));
    }

    FleetDirectory getDirectory() {
        return directory;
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

    private static List<ClusterAdmin> createAdmins(FleetDirectory directory, FleetMap map, Credentials credentials) {
        return map.clusters().stream()
                .map(cluster -> new ClusterAdmin(
                        cluster,
                        directory.findClusterId(cluster).orElse(UNREADABLE_CLUSTER_ID),
                        credentials,
                        map.hasMovableSlots()))
                .toList();
    }

    private static void startCluster(LocalCluster cluster, ClusterOptions requestedOptions) {
        try {
            LocalCluster.start(cluster.getDirectory(), requestedOptions).close();
        } catch (ClusterException e) {
            throw new ClusterException("cluster " + cluster.getOptions().getClusterName() + ": " + e.getMessage(), e);
        }
    }

    static List<ClusterOptions> listClusterOptions(int clusterCount, ClusterOptions.Builder template) {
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

    static void formatFleet(FleetDirectory directory, List<ClusterOptions> clusterOptions) {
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
