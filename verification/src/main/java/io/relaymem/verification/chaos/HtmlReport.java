package io.relaymem.verification.chaos;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.support.JsonFiles;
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
    private static final String TITLE = "<title>relaymem chaos report</title>";
    private static final int HEAD_BYTES = 1_024;

    private HtmlReport() {}

    /** Refuses a {@code file} that holds anything but an earlier report. */
    static void requireReplaceable(Path file) throws IOException {
        if (!Files.isRegularFile(file) || Files.size(file) == 0) {
            return;
        }
        try (InputStream input = Files.newInputStream(file)) {
            if (!new String(input.readNBytes(HEAD_BYTES), StandardCharsets.UTF_8).contains(TITLE)) {
                throw new IllegalArgumentException("--report " + file + " exists, and is not an earlier report");
            }
        }
    }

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
