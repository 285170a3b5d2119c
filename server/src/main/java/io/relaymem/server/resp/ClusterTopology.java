package io.relaymem.server.resp;

import io.relaymem.api.HashSlots;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.server.config.NodeAddress;
import io.relaymem.server.config.NodeConfig;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** Presents one {@link ClusterView} as a Redis Cluster with a single shard whose master is the write authority. */
record ClusterTopology(NodeConfig config, ClusterView view) {
    boolean isMaster() {
        return getMasterId() == config.nodeId();
    }

    void writeSlots(RespWriter writer) {
        writer.writeArrayHeader(1);
        writer.writeArrayHeader(2 + config.nodes().size());
        writer.writeInteger(0);
        writer.writeInteger(HashSlots.SLOT_COUNT - 1);
        List<NodeAddress> masterFirst = config.nodes().stream()
                .sorted(Comparator.comparing(node -> node.id() != getMasterId()))
                .toList();
        for (NodeAddress node : masterFirst) {
            writer.writeArrayHeader(3);
            writer.writeStrings(node.host());
            writer.writeInteger(node.respPort());
            writer.writeStrings(formatNodeId(node.id()));
        }
    }

    String formatNodes() {
        return config.nodes().stream().map(this::formatNode).collect(Collectors.joining());
    }

    String formatClusterInfo() {
        boolean isAvailable = view.servesRecalls() || view.leader() != ClusterView.NO_NODE;
        return joinLines(
                "cluster_state:" + (isAvailable ? "ok" : "fail"),
                "cluster_slots_assigned:" + HashSlots.SLOT_COUNT,
                "cluster_slots_ok:" + (isAvailable ? HashSlots.SLOT_COUNT : 0),
                "cluster_known_nodes:" + config.nodes().size(),
                "cluster_size:1",
                "cluster_current_epoch:" + view.epoch(),
                "cluster_my_epoch:" + view.epoch(),
                "view_version:" + view.version());
    }

    /** {@code loading} is always 0: clients would wait for this node instead of using the others. */
    String formatInfo() {
        return joinLines(
                "# Server",
                "server_name:relaymem",
                "redis_version:" + ConnectionCommands.REDIS_VERSION,
                "redis_mode:cluster",
                "tcp_port:" + config.getNode(config.nodeId()).respPort(),
                "# Persistence",
                "loading:0",
                "# Replication",
                "role:" + (isMaster() ? "master" : "slave"),
                "# Cluster",
                "cluster_enabled:1");
    }

    /** Returns an id of 40 hexadecimal digits, as Redis clients expect. */
    String formatNodeId(int nodeId) {
        return config.clusterId().toString().replace("-", "") + HexFormat.of().toHexDigits(nodeId);
    }

    /** Clients fail if a slot has no master. Without a leader this node stands in: it holds writes, then redirects. */
    private int getMasterId() {
        return view.leader() == ClusterView.NO_NODE ? config.nodeId() : view.leader();
    }

    private String formatNode(NodeAddress node) {
        boolean isMaster = node.id() == getMasterId();
        return formatNodeId(node.id()) + " " + node.host() + ":" + node.respPort() + "@" + node.peerPort()
                + (node.id() == config.nodeId() ? " myself," : " ")
                + (isMaster ? "master -" : "slave " + formatNodeId(getMasterId()))
                + " 0 0 " + view.epoch() + " connected"
                + (isMaster ? " 0-" + (HashSlots.SLOT_COUNT - 1) : "") + "\n";
    }

    private static String joinLines(String... lines) {
        return String.join("\r\n", lines) + "\r\n";
    }
}
