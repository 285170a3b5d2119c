package io.relaymem.cluster;

import io.relaymem.cluster.support.JsonFiles;
import io.relaymem.server.config.ConfigException;
import io.relaymem.server.config.FleetCluster;
import io.relaymem.server.config.FleetMap;
import io.relaymem.server.config.FleetNode;
import io.relaymem.server.config.PathChecks;
import io.relaymem.server.config.SlotRange;
import io.relaymem.server.security.RevocationFile;
import io.relaymem.server.security.Revocations;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The file layout of a local fleet: {@code fleet.json}, and one {@link ClusterDirectory} for each cluster. */
record FleetDirectory(Path root) {
    FleetDirectory {
        root = root.toAbsolutePath().normalize();
    }

    static FleetDirectory ofCluster(ClusterDirectory cluster) {
        return new FleetDirectory(Objects.requireNonNull(cluster.root().getParent()));
    }

    /** Returns the entry of {@code cluster} in the map of the local fleet in its parent directory, if there is one. */
    static Optional<FleetCluster> findEntry(ClusterDirectory cluster) {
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
    static void requireListedShare(ClusterDirectory cluster, ClusterOptions options) {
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

    Path getFleetFile() {
        return root.resolve("fleet.json");
    }

    ClusterDirectory getCluster(String name) {
        return new ClusterDirectory(root.resolve(name));
    }

    boolean hasFleet() {
        return PathChecks.isPresent(getFleetFile());
    }

    FleetMap readMap() {
        if (!hasFleet()) {
            throw new ClusterException(
                    root + " has no fleet (fleet.json is missing); create one with `relaymem fleet up`");
        }
        return FleetMap.readFile(getFleetFile());
    }

    /** Returns the revocations that the fleet's nodes have stored. */
    Revocations readRevocations() {
        Revocations revocations = Revocations.NONE;
        for (FleetCluster cluster : readMap().clusters()) {
            for (FleetNode node : cluster.nodes()) {
                try {
                    Path dataDirectory = getCluster(cluster.name()).getDataDirectory(node.id());
                    revocations = revocations.merge(new RevocationFile(dataDirectory).readRevocations());
                } catch (ConfigException _) {
                    // Every node stores every revocation, and this one reports its damaged file in its status.
                }
            }
        }
        return revocations;
    }

    /** The caller holds the lock. */
    void writeMap(List<FleetCluster> clusters) {
        JsonFiles.replaceFile(getFleetFile(), FleetMap.of(clusters));
    }

    /** Copies one cluster's {@code cluster.json} into {@code fleet.json}. */
    void updateCluster(FleetShare share) {
        updateMap(map ->
                map.withNodes(share.clusterName(), _ -> readCluster(share).nodes()));
    }

    void updateMap(UnaryOperator<FleetMap> change) {
        runLocked(() -> JsonFiles.replaceFile(getFleetFile(), change.apply(readMap())));
    }

    FleetCluster readCluster(FleetShare share) {
        List<FleetNode> nodes = getCluster(share.clusterName()).readFleetNodes();
        return new FleetCluster(share.clusterName(), share.slots(), nodes);
    }

    /** The holder of a cluster's lock may take this one, so {@code action} must not lock a cluster. */
    void runLocked(Runnable action) {
        new ClusterDirectory(root).runLocked(action);
    }
}
