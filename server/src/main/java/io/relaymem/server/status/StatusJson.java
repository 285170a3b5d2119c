package io.relaymem.server.status;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.api.cluster.Phase;
import io.relaymem.config.NodeAddress;
import io.relaymem.consensus.request.MigrationOutcome;
import io.relaymem.consensus.view.ClusterView;
import io.relaymem.consensus.view.Membership;
import io.relaymem.consensus.view.ReplicaProgress;
import io.relaymem.consensus.view.RestoreStatus;
import io.relaymem.engine.EngineStatistics;
import io.relaymem.server.config.OwnedSlots;
import io.relaymem.server.config.SettingsEntries;
import io.relaymem.server.move.RestoreState;
import io.relaymem.server.zone.Zones;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Renders the JSON documents of status, health and the digest check. */
public final class StatusJson {
    private StatusJson() {}

    /** {@code slots} is null unless the node serves in a fleet that has changed. A restore, which has no token, reads them here. */
    public static String renderHealth(ClusterView view, Zones zones, int nodeId, @Nullable String slots) {
        return putView(JsonNodeFactory.instance.objectNode().put("slots", slots).removeNulls(), view)
                .put("zone", zones.findZone(nodeId))
                .put("drained", zones.isDrained(nodeId))
                .toString();
    }

    public static String renderStatus(NodeReport report, Zones zones) {
        ObjectNode status = JsonNodeFactory.instance
                .objectNode()
                .put("cluster", report.config().clusterName())
                .put("node", report.config().nodeId())
                .put("dimension", report.config().settings().dimension());
        putView(status, report.view())
                .put("commit_index", report.progress().commitIndex())
                .put("applied_index", report.progress().appliedIndex());
        putFenceAndLayers(status, report.view());
        status.put("cluster_id", report.config().clusterId().toString())
                .put("slots", OwnedSlots.formatSlots(report.config(), report.slotTable()))
                .put("has_moved_slots", report.slotTable().isInitialized())
                .put("message_format_version", report.progress().versions().getMessageFormatVersion())
                .put("build", BuildInfo.getBuild())
                .put("started_at_ms", BuildInfo.getStartTimeMs())
                .put("cluster_version", report.view().clusterVersion())
                .put("max_cluster_version", report.progress().versions().maxVersion())
                .put("disk_version", report.progress().versions().durableDiskVersion())
                .put("snapshot_index", report.progress().snapshotIndex())
                .put("lag_entries", report.progress().lagEntries())
                .put("log_bytes", report.progress().logBytes());
        long differenceIndex = report.progress().digestDifferenceIndex();
        status.put("digest_difference_index", differenceIndex == 0 ? null : Long.valueOf(differenceIndex));
        status.put("quarantined", report.progress().quarantined());
        status.put(
                "unavailable",
                (report.view().unavailableNodeMask() & (1 << report.config().nodeId())) != 0);
        long timeMs = System.currentTimeMillis()
                - report.progress().clock().offsetMs()
                + report.progress().clock().clusterOffsetMs();
        status.putObject("clock")
                .put("time_ms", report.progress().clock().hasAnchor() ? Long.valueOf(timeMs) : null)
                .put("offset_ms", report.progress().clock().offsetMs())
                .put("cluster_offset_ms", report.progress().clock().clusterOffsetMs());
        putRecovery(status.putObject("recovery"), report);
        putRestore(status, report.progress().restore(), report.restoreState());
        putAddresses(status.putArray("nodes"), report.config().nodes());
        putMembership(status.putObject("membership"), report.progress().membership());
        status.put("membership_revision", report.progress().membership().revision())
                .put("initial_node_count", report.config().countInitialNodes());
        zones.putFields(status, report.config().nodeId());
        ArrayNode peers = status.putArray("peers");
        for (ReplicaProgress.Peer peer : report.progress().peers()) {
            peers.addObject()
                    .put("id", peer.nodeId())
                    .put("reachable", peer.reachable())
                    .put("disk", formatName(peer.status()))
                    .put("applied_index", peer.appliedIndex())
                    .put("lag_entries", peer.lagEntries())
                    .put("max_cluster_version", peer.versions().maxVersion())
                    .put("disk_version", peer.versions().durableDiskVersion());
        }
        putEngineStatistics(status, report.engine());
        status.putObject("settings")
                .put("max_memory_bytes", report.settings().maxMemoryBytes())
                .put(
                        "fingerprint_retention_ms",
                        SettingsEntries.getValues(report.settings()).fingerprintRetentionMs())
                .put("max_fingerprints", report.settings().maxFingerprintCount())
                .put("vector_type", report.settings().getWriteVectorType().toString())
                .put("file_max_memory_bytes", report.fileMaxMemoryBytes());
        NodeWarnings.listWarnings(report).forEach(status.putArray("warnings")::add);
        return status.toString();
    }

    public static String renderDigests(MigrationOutcome.Checked checked) {
        ObjectNode result = JsonNodeFactory.instance.objectNode().put("index", checked.index());
        ArrayNode nodes = result.putArray("nodes");
        for (MigrationOutcome.NodeDigest node : checked.nodes()) {
            boolean isUnverified = node.comparison() == MigrationOutcome.Comparison.UNVERIFIED;
            nodes.addObject()
                    .put("id", node.nodeId())
                    .put("result", formatName(node.comparison()))
                    .put("digest", isUnverified ? null : HexFormat.of().toHexDigits(node.digest()));
        }
        checked.unresolvedNodeIds().forEach(result.putArray("unresolved_nodes")::add);
        return result.toString();
    }

    static String formatName(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    private static ObjectNode putView(ObjectNode target, ClusterView view) {
        return target.put("view_version", view.version())
                .put("phase", formatName(view.phase()))
                .put("phase_known", view.phase() != Phase.UNKNOWN)
                .put("owner", formatName(view.owner()))
                .put("epoch", view.epoch())
                .put("leader", toNullableId(view.leader()))
                .put("accepts_writes", view.acceptsWrites())
                .put("serves_recalls", view.servesRecalls());
    }

    private static void putFenceAndLayers(ObjectNode status, ClusterView view) {
        ClusterView.FenceView fence = view.fence();
        if (fence == null) {
            status.putNull("fence");
        } else {
            status.putObject("fence").put("epoch", fence.epoch()).put("index", fence.index());
        }
        ObjectNode layers = status.putObject("layers");
        layers.putObject("legacy")
                .put("leader", toNullableId(view.layers().legacyLeader()))
                .put("sealed", view.layers().sealed());
        layers.putObject("raft").put("leader", toNullableId(view.layers().raftLeader()));
    }

    public static void putAddresses(ArrayNode target, List<NodeAddress> nodes) {
        for (NodeAddress node : nodes) {
            target.addObject()
                    .put("id", node.id())
                    .put("host", node.host())
                    .put("resp_port", node.respPort())
                    .put("http_port", node.httpPort())
                    .put("peer_port", node.peerPort())
                    .put("generation", node.generation());
        }
    }

    private static void putMembership(ObjectNode target, Membership membership) {
        membership.listVoters().forEach(target.putArray("voters")::add);
        membership.listLearners().forEach(target.putArray("learners")::add);
        ArrayNode excluded = target.putArray("excluded");
        // The steps before and after that state take milliseconds, and a reboot during them is not covered.
        if (membership.exclusion().allowsRecovery()) {
            membership.listExcluded().forEach(excluded::add);
        }
    }

    private static void putRestore(ObjectNode status, @Nullable RestoreStatus restore, RestoreState state) {
        if (restore == null) {
            status.putNull("restore");
        } else {
            status.putObject("restore")
                    .put("backup_id", restore.backupId())
                    .put("backup_index", restore.backupIndex())
                    .put("first_index", restore.firstIndex() == 0 ? null : Long.valueOf(restore.firstIndex()))
                    .put("unchanged", restore.unchanged() || state.isLastWrite())
                    .put("slots_unconfirmed", state.isUnconfirmed())
                    .put("problem", state.problem());
        }
    }

    private static void putRecovery(ObjectNode recovery, NodeReport report) {
        ClusterView.Layers layers = report.view().layers();
        recovery.put("loading", report.loading());
        recovery.putObject("disk")
                .put("legacy", formatName(layers.legacyStatus()))
                .put("raft", formatName(layers.raftStatus()));
        recovery.put("diagnosis", report.diagnosis())
                .put("downloaded_bytes", report.progress().downloadedBytes())
                .put("download_total_bytes", report.progress().downloadTotalBytes())
                .put("origin_conflict", report.progress().originConflict())
                .put("quorum_problem", report.view().quorumProblem());
    }

    private static void putEngineStatistics(ObjectNode status, EngineStatistics engine) {
        status.putObject("memory")
                .put("memories", engine.memoryCount())
                .put("namespaces", engine.namespaceCount())
                .put("logical_bytes", engine.logicalBytes())
                .put("max_bytes", engine.maxMemoryBytes())
                .put("off_heap_bytes", engine.offHeapBytes());
        status.putObject("request_ids")
                .put("count", engine.requestIdCount())
                .put("bytes", engine.requestIdBytes())
                .put("oldest_age_ms", engine.requestIdAgeMs())
                .put("fingerprints", engine.fingerprintCount())
                .put("fingerprint_bytes", engine.fingerprintBytes());
    }

    private static @Nullable Integer toNullableId(int nodeId) {
        return nodeId == ClusterView.NO_NODE ? null : nodeId;
    }
}
