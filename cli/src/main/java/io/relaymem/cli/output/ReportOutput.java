package io.relaymem.cli.output;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.ClusterException;
import io.relaymem.cli.data.TerminalText;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, and the output that it selects. */
@SuppressWarnings("NullAway.Init")
public final class ReportOutput {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--json", description = "Prints one JSON object instead of text.")
    private boolean json;

    public void printReport(JsonNode jsonReport, String textReport) {
        command.commandLine().getOut().println(json ? jsonReport.toString() : textReport);
    }

    /** Prints {@code rows} as the array {@code key}, or as a table of their {@code columnKeys}, in which users' text is quoted. */
    public void printRows(String key, List<String> columnKeys, List<ObjectNode> rows) {
        printReport(
                JsonNodeFactory.instance.objectNode().putPOJO(key, rows),
                TextReports.formatTable(
                        columnKeys.stream()
                                .map(column -> column.toUpperCase(Locale.ROOT))
                                .toList(),
                        rows.stream()
                                .map(row -> columnKeys.stream()
                                        .map(column -> row.hasNonNull(column)
                                                ? TerminalText.escapeControls(
                                                        row.get(column).toString())
                                                : "-")
                                        .toList())));
    }

    /** With {@code --json}, progress goes to standard error, so that standard output is one JSON object. */
    public void printProgress(String line) {
        (json ? command.commandLine().getErr() : command.commandLine().getOut()).println(line);
    }

    public void printWarning(String message) {
        command.commandLine().getErr().println("relaymem: warning: " + message);
    }

    /** Reports that the work on the node or cluster {@code name} failed, and returns its entry for {@link #printResults}. */
    public ObjectNode printFailure(String name, RuntimeException error) {
        printProgress(name + ": " + error.getMessage());
        return JsonNodeFactory.instance.objectNode().put("name", name).put("error", error.getMessage());
    }

    /** Ends a command that has printed each result as progress. Throws {@code failurePrefix} and the failed names, if any. */
    public void printResults(String key, List<ObjectNode> results, String failurePrefix) {
        if (json) {
            command.commandLine()
                    .getOut()
                    .println(JsonNodeFactory.instance.objectNode().putPOJO(key, results));
        }
        List<String> failedNames = results.stream()
                .filter(result -> result.has("error"))
                .map(result -> result.path("name").asText())
                .toList();
        if (!failedNames.isEmpty()) {
            throw new ClusterException(failurePrefix + String.join(", ", failedNames));
        }
    }
}
