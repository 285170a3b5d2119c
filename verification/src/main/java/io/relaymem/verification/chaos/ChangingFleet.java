package io.relaymem.verification.chaos;

import io.relaymem.admin.local.ClusterNode;
import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.api.Credentials;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.LocalFleet;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.zone.LocalZones;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;

/**
 * The names and addresses of a local fleet that grows from half of {@code clusterCount} clusters to all. Each zone has one loopback
 * address, and the clients have 127.0.0.1. It needs a network namespace of its own, because its ports are fixed.
 */
record ChangingFleet(Path directory, int clusterCount) {
    static final int INITIAL_NODE_COUNT = 3;
    static final int IDS_PER_CLUSTER = 7;
    static final List<String> ZONES = List.of("a", "b", "c");
    static final List<String> ZONE_HOSTS = List.of("127.0.1.1", "127.0.2.1", "127.0.3.1");
    static final String CLIENT_HOST = "127.0.0.1";

    private static final int BASE_PORT = 10_000;

    /** Far above the data, because MEMORY_FULL would keep an unknown outcome from being resolved. */
    private static final long MAX_MEMORY_BYTES = 1L << 30;

    static String formatName(int clusterNumber) {
        return "c" + clusterNumber;
    }

    static String getZone(int nodeId) {
        return ZONES.get((nodeId - 1) % ZONES.size());
    }

    int getInitialClusterCount() {
        return clusterCount / 2;
    }

    void start() {
        LocalFleet fleet = LocalFleet.start(directory, getInitialClusterCount(), createOptions(BASE_PORT), _ -> {});
        LocalZones.assignZones(fleet.getClusters(), ZONES, _ -> {});
    }

    /** Returns every node that the fleet can have, numbered from 1. */
    List<ClusterNode> listPossibleNodes() {
        List<ClusterNode> nodes = new ArrayList<>();
        for (int index = 0; index < clusterCount; index++) {
            ClusterOptions options =
                    createOptions(BASE_PORT + index * ClusterOptions.PORT_COUNT).build();
            for (int nodeId = 1; nodeId <= IDS_PER_CLUSTER; nodeId++) {
                ClusterNode node = options.createNode(nodeId, directory);
                nodes.add(new ClusterNode(
                        nodes.size() + 1,
                        0,
                        node.host(),
                        node.respPort(),
                        node.httpPort(),
                        node.peerPort(),
                        directory));
            }
        }
        return nodes;
    }

    /** Returns the ids that {@link #listPossibleNodes} gives to the nodes in the fleet file. */
    List<List<Integer>> readNodeIds() {
        return readMap().clusters().stream()
                .map(cluster -> cluster.listMembers().stream()
                        .map(ChangingFleet::computeFleetId)
                        .toList())
                .toList();
    }

    List<ClusterAdmin> listAdmins() {
        return ClusterAdmin.listAdmins(readMap(), Credentials.NONE);
    }

    LocalCluster openCluster(String name) {
        return LocalCluster.open(directory.resolve(name));
    }

    /** Returns the clusters that have files, listed or not. */
    List<LocalCluster> findClusters() {
        return IntStream.rangeClosed(1, clusterCount)
                .mapToObj(number -> LocalCluster.findCluster(directory.resolve(formatName(number))))
                .flatMap(Optional::stream)
                .toList();
    }

    void destroy() throws IOException {
        findClusters().forEach(LocalCluster::destroy);
        FileUtils.deleteDirectory(directory.toFile());
    }

    private FleetMap readMap() {
        return FleetMap.readFile(directory.resolve("fleet.json"));
    }

    private static int computeFleetId(FleetNode node) {
        return (node.respPort() - BASE_PORT) / ClusterOptions.PORT_COUNT * IDS_PER_CLUSTER + node.id();
    }

    private static ClusterOptions.Builder createOptions(int basePort) {
        return ClusterOptions.builder()
                .nodeCount(INITIAL_NODE_COUNT)
                .basePort(basePort)
                .hosts(ZONE_HOSTS)
                .phase(Phase.RAFT)
                .maxMemoryBytes(MAX_MEMORY_BYTES);
    }
}
