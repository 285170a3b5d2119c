package io.relaymem.verification.chaos;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.cluster.support.JsonFiles;
import io.relaymem.verification.RunResult;
import io.relaymem.verification.check.Promise;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;

/** Writes the self-contained report: a page that draws the JSON embedded in it. */
final class HtmlReport {
    private static final String PLACEHOLDER = "\"REPORT_DATA\"";

    private HtmlReport() {}

    static void writeReport(Path file, String commandLine, RunResult result, Timeline timeline) throws IOException {
        ObjectNode data = JsonFiles.toTree(result).put("command", commandLine).put("summary", result.formatSummary());
        data.putPOJO("timeline", timeline.buildSeries());
        ObjectNode titles = data.putObject("titles");
        Stream.of(Promise.values()).forEach(promise -> titles.put(promise.name(), promise.getTitle()));
        try (InputStream template = Objects.requireNonNull(HtmlReport.class.getResourceAsStream("report.html"))) {
            // Violations quote the nodes' replies; without a '<' they cannot end the script element.
            String json = data.toString().replace("<", "\\u003c");
            Files.writeString(
                    file, new String(template.readAllBytes(), StandardCharsets.UTF_8).replace(PLACEHOLDER, json));
        }
    }
}
