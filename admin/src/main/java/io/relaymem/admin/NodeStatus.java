package io.relaymem.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.api.cluster.Owner;
import io.relaymem.api.cluster.Phase;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's reply to {@code GET /v1/status}.
 *
 * @param json the whole reply, including the fields that have no component here
 */
public record NodeStatus(
        int node,
        long viewVersion,
        Phase phase,
        Owner owner,
        long epoch,
        @Nullable Integer leader,
        boolean acceptsWrites,
        boolean servesRecalls,
        long commitIndex,
        long appliedIndex,
        JsonNode json) {
    public static NodeStatus fromJson(JsonNode json) {
        if (!json.has("view_version")) {
            throw new ClusterException("the status has no view_version; expected a relaymem node");
        }
        return new NodeStatus(
                json.path("node").asInt(),
                json.path("view_version").asLong(),
                json.path("phase_known").asBoolean(true)
                        ? Phase.valueOf(json.path("phase").asText().toUpperCase(Locale.ROOT))
                        : Phase.UNKNOWN,
                Owner.valueOf(json.path("owner").asText().toUpperCase(Locale.ROOT)),
                json.path("epoch").asLong(),
                json.hasNonNull("leader") ? json.path("leader").asInt() : null,
                json.path("accepts_writes").asBoolean(),
                json.path("serves_recalls").asBoolean(),
                json.path("commit_index").asLong(),
                json.path("applied_index").asLong(),
                json);
    }

    /** Returns the node that accepts writes. A replaced leader may still claim that, but under a lower epoch. */
    public static Optional<NodeStatus> findLeader(List<NodeStatus> statuses) {
        return statuses.stream().filter(NodeStatus::acceptsWrites).max(Comparator.comparingLong(NodeStatus::epoch));
    }

    /** Prefers a node that serves recalls, because it is in contact with a quorum. */
    public static Optional<NodeStatus> findMostAdvanced(List<NodeStatus> statuses) {
        return statuses.stream()
                .max(Comparator.comparing(NodeStatus::servesRecalls).thenComparingLong(NodeStatus::appliedIndex));
    }

    /** Returns which nodes refuse each other because they were initialized from different states, if any do. */
    public static Optional<String> findOriginConflict(List<NodeStatus> statuses) {
        return statuses.stream()
                .map(status -> status.json.at("/recovery/origin_conflict").textValue())
                .filter(Objects::nonNull)
                .findFirst();
    }

    public String getClusterId() {
        return json.path("cluster_id").asText();
    }

    /** Returns the version and commit of the node's program. Release 1da26b19 and earlier ones report none. */
    public String getBuild() {
        return json.path("build").asText("unknown");
    }

    /** Returns a value that differs between two processes of a node, or 0 for release 1da26b19. */
    public long getStartTimeMs() {
        return json.path("started_at_ms").asLong();
    }

    public int getClusterVersion() {
        return json.path("cluster_version").asInt(1);
    }

    /** Returns the highest cluster version that the node's build supports. */
    public int getMaxClusterVersion() {
        return json.path("max_cluster_version").asInt(1);
    }

    /** Returns the ids of the voters and the learners, in order. Release 1da26b19 has no others. */
    public List<Integer> listMemberIds() {
        Stream<JsonNode> ids = json.has("membership")
                ? Stream.of("voters", "learners")
                        .flatMap(role -> json.get("membership").path(role).valueStream())
                : json.path("nodes").valueStream().map(node -> node.path("id"));
        return ids.map(JsonNode::asInt).sorted().toList();
    }

    public boolean isVoter(int nodeId) {
        return json.at("/membership/voters").valueStream().anyMatch(id -> id.asInt() == nodeId);
    }

    /** Returns whether the node knows that its cluster has added or removed a node. */
    public boolean hasChangedMembership() {
        int nodeCount = json.path("nodes").size();
        return json.path("membership_revision").asInt() > 0
                || json.path("initial_node_count").asInt(nodeCount) != nodeCount;
    }

    /** Gives {@code config}, the content of a node's file, the addresses that this node knows. */
    public void copyAddresses(ObjectNode config) {
        config.set("nodes", json.required("nodes"));
        if (hasChangedMembership()) {
            config.set("initial_node_count", json.required("initial_node_count"));
        }
    }

    public String formatPhase() {
        return phase.name().toLowerCase(Locale.ROOT);
    }

    /** Returns why too few nodes qualify for a quorum, if they do. */
    public Optional<String> findQuorumProblem() {
        return Optional.ofNullable(json.at("/recovery/quorum_problem").textValue());
    }

    /** Returns the problems that do not keep the nodes from serving, each with its node's id. */
    public static List<String> listWarnings(List<NodeStatus> statuses) {
        return statuses.stream()
                .flatMap(status -> status.json
                        .path("warnings")
                        .valueStream()
                        .map(warning -> "node " + status.node + " " + warning.asText()))
                .toList();
    }

    public long getMaxMemoryBytes() {
        return json.at("/memory/max_bytes").asLong();
    }

    public long getFingerprintRetentionMs() {
        return json.at("/settings/fingerprint_retention_ms").asLong();
    }

    public long getMaxFingerprints() {
        return json.at("/settings/max_fingerprints").asLong(ClusterLimits.DEFAULT_MAX_FINGERPRINT_COUNT);
    }

    public String getVectorType() {
        return json.at("/settings/vector_type").asText("float32");
    }

    public long getFileMaxMemoryBytes() {
        return json.at("/settings/file_max_memory_bytes").asLong();
    }

    public boolean isDiskCurrent() {
        return getDiskStatus().equals("current");
    }

    public boolean isDiskStale() {
        return getDiskStatus().equals("stale");
    }

    public boolean isLoading() {
        return json.at("/recovery/loading").asBoolean();
    }

    /** Returns the lower status of the two layers: {@code stale}, {@code unverified} or {@code current}. */
    public String getDiskStatus() {
        return json.at("/recovery/disk")
                .valueStream()
                .map(JsonNode::asText)
                .min(Comparator.comparing(name -> DiskStatus.valueOf(name.toUpperCase(Locale.ROOT))))
                .orElseThrow();
    }

    public boolean isUnavailable() {
        return json.path("unavailable").asBoolean();
    }

    public boolean isQuarantined() {
        return json.path("quarantined").asBoolean();
    }

    /** Returns why a restored cluster of a fleet serves no slot on some node, if that is so. */
    public static Optional<String> findUnconfirmedRestore(List<NodeStatus> statuses) {
        List<JsonNode> restores = statuses.stream()
                .map(status -> status.json.path("restore"))
                .filter(restore -> restore.path("slots_unconfirmed").asBoolean())
                .toList();
        String problems = restores.stream()
                .filter(restore -> restore.hasNonNull("problem"))
                .map(restore -> ": " + restore.get("problem").asText())
                .collect(Collectors.joining());
        return restores.isEmpty()
                ? Optional.empty()
                : Optional.of("the restored cluster serves no slot until the other clusters have confirmed them"
                        + problems + "; see `relaymem fleet abort-moves`");
    }
}
