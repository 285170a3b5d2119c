package io.relaymem.cluster;

import io.relaymem.cluster.support.JsonFiles;
import io.relaymem.server.config.FleetCluster;
import io.relaymem.server.config.FleetMap;
import io.relaymem.server.config.FleetNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** The file layout of a local fleet: {@code fleet.json}, and one {@link ClusterDirectory} for each cluster. */
record FleetDirectory(Path root) {
    FleetDirectory {
        root = root.toAbsolutePath().normalize();
    }

    static FleetDirectory ofCluster(ClusterDirectory cluster) {
        return new FleetDirectory(Objects.requireNonNull(cluster.root().getParent()));
    }

    Path getFleetFile() {
        return root.resolve("fleet.json");
    }

    ClusterDirectory getCluster(String name) {
        return new ClusterDirectory(root.resolve(name));
    }

    boolean hasFleet() {
        return Files.exists(getFleetFile());
    }

    FleetMap readMap() {
        if (!hasFleet()) {
            throw new ClusterException(
                    root + " has no fleet (fleet.json is missing); create one with `relaymem fleet up`");
        }
        return FleetMap.readFile(getFleetFile());
    }

    /** The caller holds the lock. */
    void writeMap(List<FleetCluster> clusters) {
        JsonFiles.replaceFile(getFleetFile(), FleetMap.of(clusters));
    }

    /** Copies one cluster's {@code cluster.json} into {@code fleet.json}. */
    void updateCluster(FleetShare share) {
        runLocked(() -> writeMap(readMap().clusters().stream()
                .map(cluster -> cluster.name().equals(share.clusterName()) ? readCluster(share) : cluster)
                .toList()));
    }

    FleetCluster readCluster(FleetShare share) {
        List<FleetNode> nodes = getCluster(share.clusterName()).readNodes().stream()
                .map(node -> new FleetNode(
                        node.id(),
                        node.pid(),
                        node.host(),
                        node.respPort(),
                        node.httpPort(),
                        node.peerPort(),
                        node.dataDir()))
                .toList();
        return new FleetCluster(share.clusterName(), share.slots(), nodes);
    }

    /** The holder of a cluster's lock may take this one, so {@code action} must not lock a cluster. */
    void runLocked(Runnable action) {
        new ClusterDirectory(root).runLocked(action);
    }
}
