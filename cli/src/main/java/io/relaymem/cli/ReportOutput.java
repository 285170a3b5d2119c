package io.relaymem.cli;

import com.fasterxml.jackson.databind.JsonNode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, and the output that it selects. */
@SuppressWarnings("NullAway.Init")
final class ReportOutput {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(names = "--json", description = "Prints one JSON object instead of text.")
    private boolean json;

    void printReport(JsonNode jsonReport, String textReport) {
        command.commandLine().getOut().println(json ? jsonReport.toString() : textReport);
    }

    /** With {@code --json}, progress goes to standard error, so that standard output is one JSON object. */
    void printProgress(String line) {
        (json ? command.commandLine().getErr() : command.commandLine().getOut()).println(line);
    }

    void printWarning(String message) {
        command.commandLine().getErr().println("relaymem: warning: " + message);
    }
}
