package io.relaymem.server.resp;

import io.relaymem.api.HashSlots;
import io.relaymem.api.cluster.Phase;
import io.relaymem.config.FleetNode;
import io.relaymem.config.NodeAddress;
import io.relaymem.config.NodeConfig;
import io.relaymem.config.SlotRange;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.server.fleet.FleetRouter;
import io.relaymem.server.fleet.FleetShard;
import io.relaymem.server.zone.Zones;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Presents a fleet as a Redis Cluster with one shard for each cluster. The master of this node's shard is the write
 * authority of one {@link ClusterView}.
 *
 * @param fleet null if this node's cluster owns every slot
 */
record ClusterTopology(
        NodeConfig config,
        ClusterView view,
        Zones zones,
        @Nullable FleetRouter fleet) {
    /** Returns whether the reply to the command names the master of every shard. */
    static boolean isShardListing(RespArguments arguments) {
        return arguments.matchesKeyword(0, "CLUSTER")
                && (arguments.matchesKeyword(1, "SLOTS") || arguments.matchesKeyword(1, "NODES"));
    }

    boolean isMaster() {
        return selectMasterId() == config.nodeId();
    }

    void writeSlots(RespWriter writer) {
        List<FleetShard> shards = listShards();
        writer.writeArrayHeader(
                shards.stream().mapToInt(shard -> shard.slots().size()).sum());
        for (FleetShard shard : shards) {
            shard.slots().forEach(range -> writeSlotRange(writer, shard, range));
        }
    }

    String formatNodes() {
        return listShards().stream()
                .flatMap(shard -> shard.nodes().stream().map(node -> formatNode(shard, node)))
                .collect(Collectors.joining());
    }

    /** The state is that of this cluster alone: clients that see "fail" would stop using the healthy clusters too. */
    String formatClusterInfo(@Nullable UUID restoreSourceId) {
        boolean isAvailable = view.servesRecalls() || view.leader() != ClusterView.NO_NODE;
        List<FleetShard> shards = listShards();
        return joinLines(
                "cluster_state:" + (isAvailable ? "ok" : "fail"),
                "cluster_slots_assigned:" + HashSlots.SLOT_COUNT,
                "cluster_slots_ok:" + (isAvailable ? HashSlots.SLOT_COUNT : 0),
                "cluster_known_nodes:"
                        + shards.stream()
                                .mapToInt(shard -> shard.nodes().size())
                                .sum(),
                "cluster_size:" + shards.size(),
                "cluster_current_epoch:" + view.epoch(),
                "cluster_my_epoch:" + view.epoch(),
                "view_version:" + view.version(),
                "relaymem_cluster_id:" + config.clusterId(),
                "relaymem_slots:"
                        + listOwnSlots().stream().map(SlotRange::toString).collect(Collectors.joining(",")),
                "relaymem_addresses:"
                        + config.nodes().stream()
                                .map(node -> node.host() + ":" + node.respPort())
                                .collect(Collectors.joining(",")),
                "relaymem_restored_from:" + Objects.toString(restoreSourceId, ""),
                "relaymem_zone:" + formatZone(config.nodeId()),
                "relaymem_zones:"
                        + (zones.zonesByNodeId().isEmpty()
                                ? ""
                                : config.nodes().stream()
                                        .map(node -> formatZone(node.id()))
                                        .collect(Collectors.joining(","))),
                "relaymem_drained_zones:" + String.join(",", zones.drainedZones()));
    }

    private String formatZone(int nodeId) {
        return Objects.toString(zones.findZone(nodeId), "");
    }

    /** {@code loading} is always 0: clients would wait for this node instead of using the others. */
    String formatInfo() {
        return joinLines(
                "# Server",
                "server_name:relaymem",
                "redis_version:" + ConnectionCommands.REDIS_VERSION,
                "redis_mode:cluster",
                "tcp_port:" + config.getNode(config.nodeId()).respPort(),
                "availability_zone:" + formatZone(config.nodeId()),
                "# Persistence",
                "loading:0",
                "# Replication",
                "role:" + (isMaster() ? "master" : "slave"),
                "# Cluster",
                "cluster_enabled:1");
    }

    String formatOwnNodeId() {
        return formatNodeId(config.clusterName(), config.nodeId());
    }

    /** Returns an id of 40 hexadecimal digits, as Redis clients expect, on which all nodes of a fleet agree. */
    private static String formatNodeId(String clusterName, int nodeId) {
        return UUID.nameUUIDFromBytes(clusterName.getBytes(StandardCharsets.UTF_8))
                        .toString()
                        .replace("-", "")
                + HexFormat.of().toHexDigits(nodeId);
    }

    private List<SlotRange> listOwnSlots() {
        return fleet == null ? config.listSlots() : fleet.listOwnSlots();
    }

    private List<FleetShard> listShards() {
        List<FleetShard> shards = new ArrayList<>(fleet == null ? List.of() : fleet.listOtherShards());
        shards.add(new FleetShard(
                config.clusterName(),
                listOwnSlots(),
                config.nodes().stream().map(FleetNode::fromAddress).toList(),
                selectMasterId(),
                view.epoch(),
                view.unavailableNodeMask() | zones.computeDrainedNodeMask()));
        shards.sort(Comparator.comparingInt(shard -> shard.slots().isEmpty()
                ? HashSlots.SLOT_COUNT
                : shard.slots().getFirst().first()));
        return shards;
    }

    private static void writeSlotRange(RespWriter writer, FleetShard shard, SlotRange range) {
        List<FleetNode> nodes = shard.listAvailableNodesMasterFirst();
        writer.writeArrayHeader(2 + nodes.size());
        writer.writeInteger(range.first());
        writer.writeInteger(range.last());
        for (FleetNode node : nodes) {
            writer.writeArrayHeader(3);
            writer.writeStrings(node.host());
            writer.writeInteger(node.respPort());
            writer.writeStrings(formatNodeId(shard.name(), node.id()));
        }
    }

    /**
     * Clients fail if a slot has no master. During an election this node is named: it holds writes, then redirects. A node
     * that is loading or has no quorum cannot redirect, and clients would stay on it. It names a peer that may know a leader,
     * at random, because that peer may be down.
     */
    private int selectMasterId() {
        if (view.leader() != ClusterView.NO_NODE) {
            return view.leader();
        }
        int[] candidateIds = config.nodes().stream()
                .mapToInt(NodeAddress::id)
                .filter(nodeId -> nodeId != config.nodeId() && mayKnowLeader(nodeId))
                .toArray();
        return candidateIds.length == 0
                ? config.nodeId()
                : candidateIds[ThreadLocalRandom.current().nextInt(candidateIds.length)];
    }

    private boolean mayKnowLeader(int peerId) {
        return view.quorumProblem() == null
                ? view.phase() == Phase.UNKNOWN
                : (view.unavailableNodeMask() & (1 << peerId)) != 0;
    }

    private String formatNode(FleetShard shard, FleetNode node) {
        boolean isMaster = node.id() == shard.masterId();
        boolean isThisNode = node.id() == config.nodeId() && shard.name().equals(config.clusterName());
        boolean hasFailed = !isThisNode && !shard.isAvailable(node);
        return formatNodeId(shard.name(), node.id()) + " " + node.host() + ":" + node.respPort() + "@" + node.peerPort()
                + (isThisNode ? " myself," : " ")
                + (isMaster
                        ? "master -"
                        : (hasFailed ? "slave,fail " : "slave ") + formatNodeId(shard.name(), shard.masterId()))
                + " 0 0 " + shard.epoch() + (hasFailed ? " disconnected" : " connected")
                + (isMaster ? shard.slots().stream().map(range -> " " + range).collect(Collectors.joining()) : "")
                + "\n";
    }

    private static String joinLines(String... lines) {
        return String.join("\r\n", lines) + "\r\n";
    }
}
