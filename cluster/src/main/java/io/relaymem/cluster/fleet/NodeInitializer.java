package io.relaymem.cluster.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.AdminClient;
import io.relaymem.admin.AdminException;
import io.relaymem.admin.ClusterException;
import io.relaymem.api.Credentials;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.cluster.backup.RestoreTarget;
import io.relaymem.cluster.support.ParallelTasks;
import io.relaymem.config.FleetCluster;
import io.relaymem.config.FleetMap;
import io.relaymem.config.FleetMembership;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.PathChecks;
import io.relaymem.config.SlotRange;
import io.relaymem.config.TlsConfig;
import io.relaymem.consensus.port.HardState;
import io.relaymem.server.config.NodeGenerations;
import io.relaymem.server.config.StorageConfigs;
import io.relaymem.server.security.NodeRestorer;
import io.relaymem.storage.NodeStorage;
import io.relaymem.storage.WitnessDirectory;
import io.relaymem.storage.file.LocalDisk;
import io.relaymem.storage.snapshot.BackupFile;
import io.relaymem.storage.snapshot.BackupOwner;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Formats the disk of one node of a new cluster, on that node's own machine. Peers that are stopped or unreachable
 * cannot be told from those of a new cluster, so the disk may replace one with acknowledged writes. It is therefore
 * unverified, like any disk that may be old.
 */
public final class NodeInitializer {
    private NodeInitializer() {}

    /**
     * Gives the node the state of {@code backup}, or an empty one. Refuses if the node has data or a witness, or if any
     * node of its cluster is running.
     */
    public static void formatNode(NodeConfig config, @Nullable BackupFile backup) {
        requireInitialMembers(config);
        WitnessDirectory.requireVolatile(config.witnessDir());
        ParallelTasks.runAll(config.nodes(), config.nodes().size(), node -> {
            if (isRunning(node)) {
                throw new ClusterException(("node %d of cluster %s is running, so this disk must not be formatted;"
                                + " start this node as it is, and it copies the data of its peers")
                        .formatted(node.id(), config.clusterName()));
            }
        });
        BackupOwner owner = backup == null ? null : backup.readHeader().owner();
        if (owner == null || owner.clusterName().equals(config.clusterName())) {
            requireNoOtherOwner(config, owner == null ? config.listSlots() : SlotRange.parseSlots(owner.slots()));
        }
        // Below three nodes, no quorum could verify a disk.
        DiskStatus status = config.nodes().size() < 3 ? DiskStatus.CURRENT : DiskStatus.UNVERIFIED;
        HardState hardState = HardState.INITIAL
                .withDiskVersion(findClusterVersion(config, backup))
                .withStatusAtMost(status)
                .withGenerations(NodeGenerations.collectGenerations(config.nodes()));
        if (backup == null) {
            NodeStorage.formatDirectory(new LocalDisk(), StorageConfigs.fromNodeConfig(config), hardState, _ -> {});
        } else {
            new RestoreTarget(
                            config.clusterName(),
                            findChangedEntry(config).map(FleetCluster::slots).orElse(config.listSlots()))
                    .requireOwnBackup(backup);
            backup.readHeader().requireDimension(config.settings().dimension());
            NodeRestorer.restoreBackup(StorageConfigs.fromNodeConfig(config), hardState, backup);
        }
    }

    /** This host's fleet file may predate a move, so the other clusters that answer are asked whether they own any of {@code slots}. */
    private static void requireNoOtherOwner(NodeConfig config, List<SlotRange> slots) {
        FleetMembership fleet = config.fleet();
        if (fleet == null || slots.isEmpty() || !PathChecks.isPresent(fleet.file())) {
            return;
        }
        TlsConfig tls = config.security().tls();
        Credentials credentials = tls == null ? Credentials.NONE : Credentials.NONE.withCaFile(tls.caFile());
        List<FleetCluster> others = FleetMap.readFile(fleet.file()).clusters().stream()
                .filter(cluster -> !cluster.name().equals(config.clusterName()))
                .toList();
        ParallelTasks.runAll(others, ClusterAdmin.QUERY_CONCURRENCY, cluster -> {
            BitSet commonSlots = SlotRange.toBitSet(fetchMovedSlots(cluster, credentials));
            commonSlots.and(SlotRange.toBitSet(slots));
            if (!commonSlots.isEmpty()) {
                throw new ClusterException(
                        "cluster %s owns the slots %s, which this disk would serve too; use the current fleet.json and a backup from after the last move"
                                .formatted(cluster.name(), SlotRange.formatSlots(SlotRange.fromBitSet(commonSlots))));
            }
        });
    }

    /** Returns the slots of the first node that serves; none if no node does, or if the cluster has never taken part in a change. */
    private static List<SlotRange> fetchMovedSlots(FleetCluster cluster, Credentials credentials) {
        for (FleetNode node : cluster.listMembers()) {
            try {
                JsonNode health = new AdminClient(node.host(), node.httpPort(), credentials)
                        .get("/health")
                        .parseJson();
                if (health.path("serves_recalls").asBoolean()) {
                    return SlotRange.parseSlots(health.path("slots").asText());
                }
            } catch (ClusterException _) {
                // The nodes of a new fleet do not run yet.
            }
        }
        return List.of();
    }

    /** A formatted disk makes all of {@code nodes} voters, whatever the members have become since the file was written. */
    private static void requireInitialMembers(NodeConfig config) {
        int nodeCount = config.nodes().size();
        if (config.countInitialNodes() != nodeCount
                || findChangedEntry(config)
                        .filter(entry -> entry.nodes().size() != nodeCount
                                || entry.listMembers().size() != nodeCount)
                        .isPresent()) {
            throw new ClusterException(
                    "the members of cluster %s have changed. Start an added node without init-node. For a restore, number the members from 1 in each node.json and in fleet.json, and omit initial_node_count"
                            .formatted(config.clusterName()));
        }
    }

    /** Returns the cluster's entry if the fleet has changed, so that only its file has the current slots and members. */
    private static Optional<FleetCluster> findChangedEntry(NodeConfig config) {
        return Optional.ofNullable(config.fleet())
                .map(FleetMembership::file)
                .filter(PathChecks::isPresent)
                .map(FleetMap::readFile)
                .filter(FleetMap::hasMovableSlots)
                .flatMap(map -> map.findCluster(config.clusterName()));
    }

    /** A mark spreads to all peers, so one above the cluster's version would finalize its upgrade. */
    private static int findClusterVersion(NodeConfig config, @Nullable BackupFile backup) {
        return backup == null
                ? config.version()
                : Math.max(
                        config.version(),
                        backup.readHeader().snapshot().metadata().clusterVersion());
    }

    /** Uses no TLS, because a TLS port answers that with an HTTP error, whichever authority signed its certificate. */
    private static boolean isRunning(NodeAddress node) {
        try {
            var _ = new AdminClient(node.host(), node.httpPort(), Credentials.NONE).get("/health");
            return true;
        } catch (AdminException e) {
            return false;
        }
    }
}
