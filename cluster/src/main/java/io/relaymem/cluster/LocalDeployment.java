package io.relaymem.cluster;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.local.ClusterDirectory;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.admin.local.FleetDirectory;
import io.relaymem.admin.local.FleetShare;
import io.relaymem.api.Credentials;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.move.FleetDeployment;
import io.relaymem.cluster.move.SlotMover;
import io.relaymem.cluster.zone.LocalZones;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A {@link LocalFleet} whose clusters change. Its nodes all read one fleet file. */
public final class LocalDeployment implements FleetDeployment {
    private final FleetDirectory directory;
    private final Credentials credentials;

    public LocalDeployment(LocalFleet fleet) {
        directory = fleet.getDirectory();
        credentials = fleet.getCredentials();
    }

    @Override
    public Path getFleetFile() {
        return directory.getFleetFile();
    }

    @Override
    public List<ClusterAdmin> listAdmins() {
        return LocalFleet.open(directory.root(), credentials).listAdmins();
    }

    @Override
    public void updateMap(UnaryOperator<FleetMap> change) {
        directory.updateMap(change);
    }

    /** The cluster gets the options and the zones of the first one, and the ports after the highest. */
    @Override
    public void startCluster(String name) {
        ClusterDirectory cluster = directory.getCluster(name);
        List<LocalCluster> others = LocalFleet.open(directory.root(), credentials).getClusters().stream()
                .filter(other -> !other.getOptions().getClusterName().equals(name))
                .toList();
        FleetShare share = new FleetShare(name, List.of(), others.size() + 1);
        cluster.runLocked(() -> {
            if (!cluster.hasCluster()) {
                int highestBasePort = others.stream()
                        .mapToInt(other -> other.getOptions().basePort())
                        .max()
                        .orElseThrow();
                ClusterOptions template = others.getFirst().getOptions();
                new ClusterFormatter(
                                cluster, template.forAddedCluster(share, highestBasePort + ClusterOptions.PORT_COUNT))
                        .formatCluster();
            } else if (!share.equals(cluster.readOptions().fleet())) {
                throw new ClusterException(
                        cluster.root() + " holds a cluster that this command did not create; move it away");
            }
        });
        updateMap(map -> map.findCluster(name).isPresent() ? map : map.withAddedCluster(directory.readCluster(share)));
        try (LocalCluster started = LocalCluster.start(cluster.root(), cluster.readOptions())) {
            LocalZones.copyZones(others.getFirst(), started, others.size());
        }
    }

    @Override
    public void distributeMap() {}

    @Override
    public void destroyCluster(FleetCluster cluster) {
        LocalCluster.findCluster(directory.getCluster(cluster.name()).root()).ifPresent(removed -> {
            removed.stop();
            removed.destroy();
        });
    }

    /**
     * Precedes the creation of the lost cluster in {@code path}, if a fleet whose slots have moved lists it. Afterwards no move from
     * it can complete, and the fleet file has the slots that it must own.
     */
    public static void prepareRecreation(Path path, Consumer<String> progress) {
        ClusterDirectory cluster = new ClusterDirectory(path);
        FleetDirectory.findEntry(cluster).ifPresent(lost -> {
            FleetDirectory fleet = FleetDirectory.ofCluster(cluster);
            FleetMap map = fleet.readMap();
            Predicate<String> isPresent = name -> fleet.getCluster(name).hasCluster();
            if (map.hasMovableSlots()
                    && map.clusters().stream().map(FleetCluster::name).anyMatch(isPresent)) {
                LocalDeployment deployment = new LocalDeployment(LocalFleet.open(fleet.root()));
                List<ClusterAdmin> others = deployment.listAdmins().stream()
                        .filter(other -> isPresent.test(other.getName()))
                        .toList();
                new SlotMover(deployment, others, progress).refuseIncomingMoves(lost.name()::equals);
            }
        });
    }
}
