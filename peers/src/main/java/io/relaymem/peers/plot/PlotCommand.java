package io.relaymem.peers.plot;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Turns the JSON reports of the load generator into an SVG image. */
@Command(name = "plot", mixinStandardHelpOptions = true, description = "Print an SVG plot of JSON reports.")
public final class PlotCommand implements Callable<Integer> {
    private static final List<String> REQUEST_KINDS = List.of("recalls", "writes");

    private enum PlotKind {
        LATENCY,
        TIMELINE
    }

    @Parameters(
            index = "0",
            paramLabel = "latency|timeline",
            description = "p99 against rate for all open-loop runs, or each second of the first run.")
    private PlotKind kind = PlotKind.LATENCY;

    @Parameters(index = "1", paramLabel = "FILE", description = "One or more reports, as printed by --json.")
    private Path reportFile = Path.of("");

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        List<JsonNode> reports = readReports();
        List<Panel> panels =
                kind == PlotKind.LATENCY ? createLatencyPanels(reports) : createTimelinePanels(reports.getFirst());
        Objects.requireNonNull(spec)
                .commandLine()
                .getOut()
                .append(SvgRenderer.renderPanels(panels))
                .flush();
        return 0;
    }

    private List<JsonNode> readReports() throws IOException {
        try (MappingIterator<JsonNode> values =
                new ObjectMapper().readerFor(JsonNode.class).readValues(reportFile.toFile())) {
            List<JsonNode> reports = values.readAll();
            if (reports.isEmpty() || !reports.stream().allMatch(report -> report.has("setup"))) {
                throw new IOException(reportFile + " must contain reports as printed by --json");
            }
            return reports;
        }
    }

    /** Omits closed-loop runs, whose latency only reflects the number of requests in flight. */
    private List<Panel> createLatencyPanels(List<JsonNode> reports) {
        Map<String, Panel> panels = new LinkedHashMap<>();
        for (JsonNode report : reports) {
            double rate = report.at("/setup/offered_rate").asDouble();
            for (String requestKind : REQUEST_KINDS) {
                JsonNode latency = report.path("total").path(requestKind).path("p99_ms");
                if (rate > 0 && !latency.isMissingNode()) {
                    String title = report.at("/setup/workload/name").asText() + ": p99 of " + requestKind + ", ms";
                    panels.computeIfAbsent(title, _ -> new Panel(title, "offered requests/s", true, true))
                            .addPoint(report.at("/setup/target").asText(), rate, latency.asDouble());
                }
            }
        }
        if (panels.isEmpty()) {
            throw new IllegalArgumentException(
                    reportFile + " has only runs with --saturate, which have no offered rate");
        }
        return List.copyOf(panels.values());
    }

    private static List<Panel> createTimelinePanels(JsonNode report) {
        Panel goodput = new Panel(
                report.at("/setup/workload/name").asText() + ": successful requests/s", "seconds", false, false);
        Panel latency = new Panel("p99 of each second, ms", "seconds", false, true);
        for (JsonNode second : report.path("timeline")) {
            JsonNode requests = second.path("requests");
            double midpoint = requests.path("start_second").asDouble() + 0.5;
            goodput.addPoint(
                    report.at("/setup/target").asText(),
                    midpoint,
                    requests.path("goodput").asDouble());
            REQUEST_KINDS.stream()
                    .filter(requests::hasNonNull)
                    .forEach(requestKind -> latency.addPoint(
                            requestKind,
                            midpoint,
                            requests.path(requestKind).path("p99_ms").asDouble()));
        }
        for (JsonNode event : report.path("events")) {
            goodput.markers()
                    .add(new Panel.Marker(
                            event.path("at_seconds").asDouble(),
                            event.path("description").asText()));
        }
        latency.markers().addAll(goodput.markers());
        return List.of(goodput, latency);
    }
}
