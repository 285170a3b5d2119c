package io.relaymem.cli.output;

import com.fasterxml.jackson.databind.JsonNode;
import io.relaymem.admin.DigestReport;
import io.relaymem.admin.NodeStatus;
import io.relaymem.admin.local.ClusterNode;
import io.relaymem.api.cluster.ClusterLimits;
import io.relaymem.cluster.ClusterStatus;
import io.relaymem.config.SettingsChange;
import io.relaymem.server.zone.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Formats the reports that commands print without {@code --json}. */
public final class TextReports {
    private static final List<String> CLUSTER_HEADER =
            List.of("NODE", "STATE", "PID", "RESP", "HTTP", "PHASE", "LEADER", "APPLIED", "DISK", "BUILD");

    private TextReports() {}

    public static String formatView(NodeStatus status) {
        JsonNode json = status.json();
        String view = "phase %s, owner %s, epoch %d, leader %s"
                .formatted(status.formatPhase(), json.path("owner").asText(), status.epoch(), formatLeader(status));
        JsonNode fence = json.path("fence");
        return fence.isObject()
                ? view + ", fence at epoch " + fence.path("epoch") + " and index " + fence.path("index")
                : view;
    }

    public static String formatSettings(NodeStatus status) {
        long retentionMs = status.getFingerprintRetentionMs();
        return "max-memory " + status.getMaxMemoryBytes() + " bytes, fingerprint-retention "
                + (retentionMs == SettingsChange.UNLIMITED_RETENTION ? "unlimited" : retentionMs + " ms")
                + (status.getMaxFingerprints() == ClusterLimits.DEFAULT_MAX_FINGERPRINT_COUNT
                        ? ""
                        : ", max-fingerprints " + status.getMaxFingerprints())
                + (status.getVectorType().equals("float32") ? "" : ", vector-type " + status.getVectorType());
    }

    public static String formatCluster(ClusterStatus status) {
        String summary = status.findLeader()
                .map(leader -> formatView(leader) + "; " + formatSettings(leader) + "; cluster version "
                        + leader.getClusterVersion())
                .orElse("no node accepts writes"
                        + status.findQuorumProblem()
                                .map(problem -> ": " + problem)
                                .orElse(""));
        List<NodeStatus> statuses = status.members().stream()
                .map(ClusterStatus.Member::status)
                .filter(Objects::nonNull)
                .toList();
        return summary + "\n"
                + NodeStatus.findOriginConflict(statuses)
                        .map(conflict -> conflict + "\n")
                        .orElse("")
                + formatTable(CLUSTER_HEADER, status.members().stream().map(TextReports::formatMember))
                + formatZones(statuses)
                + status.listWarnings().stream()
                        .map(warning -> "\nWarning: " + warning)
                        .collect(Collectors.joining());
    }

    private static String formatZones(List<NodeStatus> statuses) {
        Zones zones = NodeStatus.findMostAdvanced(statuses)
                .map(status -> Zones.parseStatus(status.json()))
                .orElse(Zones.NONE);
        return zones.zonesByNodeId().isEmpty()
                ? ""
                : zones.zonesByNodeId().entrySet().stream()
                        .map(node -> "node " + node.getKey() + " in " + node.getValue()
                                + (zones.isDrained(node.getKey()) ? " (drained)" : ""))
                        .collect(Collectors.joining(", ", "\nZones: ", ""));
    }

    public static String formatDigests(DigestReport report) {
        Stream<List<String>> rows = report.json()
                .path("nodes")
                .valueStream()
                .map(node -> List.of(
                        node.path("id").asText(),
                        node.path("result").asText(),
                        node.path("digest").asText("")));
        return "state digests at index " + report.json().path("index") + "\n"
                + formatTable(List.of("NODE", "RESULT", "DIGEST"), rows);
    }

    private static List<String> formatMember(ClusterStatus.Member member) {
        ClusterNode node = member.node();
        String pid = member.processState() == ClusterStatus.ProcessState.STOPPED ? "-" : Long.toString(node.pid());
        List<String> cells = new ArrayList<>(List.of(
                Integer.toString(node.id()),
                member.describeState(),
                pid,
                node.formatRespAddress(),
                node.formatHttpAddress()));
        NodeStatus status = member.status();
        if (status != null) {
            cells.addAll(List.of(
                    status.formatPhase(),
                    formatLeader(status),
                    Long.toString(status.appliedIndex()),
                    status.getDiskStatus(),
                    status.getBuild()));
        }
        return cells;
    }

    private static String formatLeader(NodeStatus status) {
        return Objects.toString(status.leader(), "none");
    }

    /** A row may have fewer cells than the header. */
    public static String formatTable(List<String> header, Stream<List<String>> bodyRows) {
        List<List<String>> rows = Stream.concat(Stream.of(header), bodyRows).toList();
        int[] columnWidths = new int[header.size()];
        for (List<String> row : rows) {
            for (int column = 0; column < row.size(); column++) {
                columnWidths[column] =
                        Math.max(columnWidths[column], row.get(column).length());
            }
        }
        return rows.stream().map(row -> formatRow(row, columnWidths)).collect(Collectors.joining("\n"));
    }

    private static String formatRow(List<String> row, int[] columnWidths) {
        return IntStream.range(0, row.size())
                .mapToObj(column -> row.get(column)
                        + " ".repeat(columnWidths[column] - row.get(column).length()))
                .collect(Collectors.joining("  "))
                .stripTrailing();
    }
}
