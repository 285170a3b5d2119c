package io.relaymem.cli.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.cli.output.ReportOutput;
import io.relaymem.cli.output.TextReports;
import io.relaymem.cluster.fleet.ClusterAdmin;
import io.relaymem.cluster.fleet.ClusterHealth;
import io.relaymem.cluster.zone.ZoneHealth;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The status of a fleet, as JSON or as a table with one row for each cluster. */
public record FleetReport(List<ClusterHealth> clusters) {
    private static final List<String> ZONE_HEADER =
            List.of("ZONE", "NODES", "LEADERS", "DRAINED", "ITS LOSS WOULD STOP");
    private static final List<String> HEADER = List.of(
            "CLUSTER",
            "PHASE",
            "OWNER",
            "EPOCH",
            "LEADER",
            "LAG",
            "SERVING",
            "TOLERATES",
            "VERSION",
            "BUILDS",
            "PROBLEMS");

    /** Queries the clusters of {@code admins}, prints their report and returns their health. */
    public static List<ClusterHealth> printHealth(List<ClusterAdmin> admins, ReportOutput output) {
        FleetReport report = new FleetReport(ClusterAdmin.queryFleetHealth(admins));
        output.printReport(report.toJson(), report.formatText());
        return report.clusters();
    }

    ObjectNode toJson() {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        json.putArray("clusters")
                .addAll(clusters.stream().map(ClusterHealth::toJson).toList());
        return json;
    }

    String formatText() {
        return TextReports.formatTable(HEADER, clusters.stream().map(FleetReport::formatCells)) + "\n" + formatSummary()
                + formatZones();
    }

    /** Returns a table with a row for each zone, and the nodes that disagree about the zones; without zones, nothing. */
    private String formatZones() {
        List<ZoneHealth> states = clusters.stream().map(ZoneHealth::new).toList();
        List<String> nodeZones = states.stream()
                .flatMap(state -> state.zones().zonesByNodeId().values().stream())
                .toList();
        Stream<List<String>> rows = nodeZones.stream()
                .distinct()
                .sorted()
                .map(zone -> List.of(
                        zone,
                        Integer.toString(Collections.frequency(nodeZones, zone)),
                        Long.toString(states.stream()
                                .filter(state -> state.findLeaderZone().equals(Optional.of(zone)))
                                .count()),
                        states.stream()
                                        .anyMatch(state ->
                                                state.zones().drainedZones().contains(zone))
                                ? "yes"
                                : "no",
                        states.stream()
                                .filter(state -> state.listCriticalZones().contains(zone))
                                .map(state -> state.health().cluster().name())
                                .collect(Collectors.joining(", "))));
        return (nodeZones.isEmpty() ? "" : "\n" + TextReports.formatTable(ZONE_HEADER, rows))
                + states.stream()
                        .flatMap(state -> state.listProblems().stream()
                                .map(problem ->
                                        "\nWarning: " + state.health().cluster().name() + ": " + problem))
                        .collect(Collectors.joining());
    }

    String formatSummary() {
        Map<String, Long> countsByPhase = clusters.stream()
                .collect(Collectors.groupingBy(
                        cluster -> cluster.toJson().path("phase").asText("unknown"),
                        TreeMap::new,
                        Collectors.counting()));
        return "Clusters: %s; %d of %d accept writes; %d with problems"
                .formatted(
                        countsByPhase.entrySet().stream()
                                .map(entry -> entry.getValue() + " " + entry.getKey())
                                .collect(Collectors.joining(", ")),
                        clusters.stream()
                                .filter(cluster -> cluster.findLeader().isPresent())
                                .count(),
                        clusters.size(),
                        clusters.stream()
                                .filter(cluster -> !cluster.listProblems().isEmpty())
                                .count());
    }

    private static List<String> formatCells(ClusterHealth cluster) {
        JsonNode json = cluster.toJson();
        return List.of(
                json.path("name").asText(),
                json.path("phase").asText("unknown"),
                json.path("owner").asText("-"),
                json.path("epoch").asText("-"),
                json.path("leader").asText("none"),
                json.path("lag").asText("-"),
                json.path("serving_node_count") + "/" + json.path("node_count"),
                json.path("tolerated_failures").asText("-"),
                json.path("cluster_version").asText("-"),
                cluster.statuses().isEmpty() ? "-" : String.join(",", cluster.listBuilds()),
                String.join("; ", cluster.listProblems()));
    }
}
