package io.relaymem.admin.local;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetNode;
import io.relaymem.config.PathChecks;
import io.relaymem.config.SlotRange;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The file layout of a local fleet: {@code fleet.json}, and one {@link ClusterDirectory} for each cluster. */
public record FleetDirectory(Path root) {
    public FleetDirectory {
        root = root.toAbsolutePath().normalize();
    }

    public static FleetDirectory ofCluster(ClusterDirectory cluster) {
        return new FleetDirectory(Objects.requireNonNull(cluster.root().getParent()));
    }

    /** Returns the entry of {@code cluster} in the map of the local fleet in its parent directory, if there is one. */
    public static Optional<FleetCluster> findEntry(ClusterDirectory cluster) {
        if (cluster.root().getParent() == null || !ofCluster(cluster).hasFleet()) {
            return Optional.empty();
        }
        FleetDirectory fleet = ofCluster(cluster);
        return fleet.readMap().clusters().stream()
                .filter(entry -> entry.getNode(1).dataDir() != null
                        && fleet.getCluster(entry.name()).equals(cluster))
                .findFirst();
    }

    /** Throws if a fleet lists {@code cluster}, but {@code options} give it another name or other slots. */
    public static void requireListedShare(ClusterDirectory cluster, ClusterOptions options) {
        FleetShare share = options.fleet();
        findEntry(cluster).ifPresent(entry -> {
            if (share == null
                    || !share.clusterName().equals(entry.name())
                    || !(share.slots().equals(entry.slots())
                            || ofCluster(cluster).readMap().hasMovableSlots())) {
                throw new ClusterException(
                        "%s lists %s as cluster %s with the slots %s, but it holds another cluster; move that one out of the fleet"
                                .formatted(
                                        ofCluster(cluster).getFleetFile(),
                                        cluster.root(),
                                        entry.name(),
                                        SlotRange.formatSlots(entry.slots())));
            }
        });
    }

    /** Returns the local fleet that {@code fleetFile} describes, if any. Prefers the directory of the original file, because the data directories in it are outdated after a move. */
    public static Optional<FleetDirectory> findDirectory(Path fleetFile) {
        FleetMap map = FleetMap.readFile(fleetFile);
        Path file = fleetFile.toAbsolutePath().normalize();
        return findDataDirectory(map).stream()
                .flatMap(dataDirectory -> Stream.concat(
                        Stream.of(new FleetDirectory(file.resolveSibling("")))
                                .filter(directory -> directory.getFleetFile().equals(file)),
                        Stream.of(new FleetDirectory(dataDirectory.resolve("../../..")))))
                .filter(directory -> map.clusters().stream()
                        .anyMatch(cluster -> directory.findClusterId(cluster).isPresent()))
                .findFirst();
    }

    public Path getFleetFile() {
        return root.resolve("fleet.json");
    }

    public ClusterDirectory getCluster(String name) {
        return new ClusterDirectory(root.resolve(name));
    }

    public boolean hasFleet() {
        return PathChecks.isPresent(getFleetFile());
    }

    public FleetMap readMap() {
        if (!hasFleet()) {
            throw new ClusterException(
                    root + " has no fleet (fleet.json is missing); create one with `relaymem fleet up`");
        }
        return FleetMap.readFile(getFleetFile());
    }

    /** Returns the accessible directories of the clusters, and throws if there is none. */
    public List<ClusterDirectory> listClusters() {
        FleetMap map = readMap();
        if (findDataDirectory(map).isEmpty()) {
            throw new ClusterException(root + " describes a fleet on separate machines; use --fleet " + getFleetFile());
        }
        List<ClusterDirectory> clusters = map.clusters().stream()
                .map(cluster -> getCluster(cluster.name()))
                .filter(ClusterDirectory::hasAccessibleCluster)
                .toList();
        if (clusters.isEmpty()) {
            requireAllDirectories();
        }
        return clusters;
    }

    public void requireAllDirectories() {
        List<String> names = readMap().clusters().stream()
                .map(FleetCluster::name)
                .filter(name -> !getCluster(name).hasCluster())
                .toList();
        if (!names.isEmpty()) {
            throw new ClusterException(("%s lacks the directory or options.json of %s; put it back or, if it is lost,"
                            + " run `relaymem cluster up --dir %s --restore BACKUP`")
                    .formatted(
                            root,
                            String.join(", ", names),
                            getCluster(names.getFirst()).root()));
        }
    }

    public Optional<String> findClusterId(FleetCluster cluster) {
        return getCluster(cluster.name())
                .findConfig(cluster.nodes().stream().map(FleetNode::id).toList())
                .map(config -> config.clusterId().toString());
    }

    /** The caller holds the lock. */
    public void writeMap(List<FleetCluster> clusters) {
        JsonFiles.replaceFile(getFleetFile(), FleetMap.of(clusters));
    }

    /** Copies one cluster's {@code cluster.json} into {@code fleet.json}. */
    public void updateCluster(FleetShare share) {
        updateMap(map ->
                map.withNodes(share.clusterName(), _ -> readCluster(share).nodes()));
    }

    public void updateMap(UnaryOperator<FleetMap> change) {
        runLocked(() -> JsonFiles.replaceFile(getFleetFile(), change.apply(readMap())));
    }

    public FleetCluster readCluster(FleetShare share) {
        List<FleetNode> nodes = getCluster(share.clusterName()).readFleetNodes();
        return new FleetCluster(share.clusterName(), share.slots(), nodes);
    }

    /** The holder of a cluster's lock may take this one, so {@code action} must not lock a cluster. */
    public void runLocked(Runnable action) {
        new ClusterDirectory(root).runLocked(action);
    }

    /** Only the map of a local fleet names data directories. */
    private static Optional<Path> findDataDirectory(FleetMap map) {
        return Optional.ofNullable(map.clusters().getFirst().getNode(1).dataDir());
    }
}
