package io.relaymem.verification;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.option.OptionChecks;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.verification.check.CheckReport;
import java.io.PrintWriter;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, and the output of the commands that check a history. */
public final class OutputOptions {
    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec command;

    @Option(names = "--json", description = "Print the result as JSON; progress goes to standard error.")
    private boolean json;

    public ProgressPrinter createProgressPrinter() {
        return new ProgressPrinter(
                json ? getCommandLine().getErr() : getCommandLine().getOut());
    }

    /** Prints the result and {@code details}, such as file names, and returns the exit status. */
    public int printResult(RunResult result, Map<String, ?> details) {
        PrintWriter output = getCommandLine().getOut();
        Map<String, ?> sortedDetails = new TreeMap<>(details);
        if (json) {
            ObjectNode document = JsonFiles.toTree(result);
            sortedDetails.forEach(document::putPOJO);
            output.println(document.toPrettyString());
        } else {
            output.println();
            output.println(new CheckReport(result.attemptCount(), result.promises()).formatText());
            sortedDetails.forEach((name, value) -> output.println(name + ": " + value));
            output.println(result.formatSummary());
        }
        output.flush();
        return result.passed() ? 0 : 1;
    }

    public void requireAtLeast(String optionName, @Nullable Number value, long minimum) {
        OptionChecks.requireAtLeast(getCommandLine(), optionName, value, minimum);
    }

    private CommandLine getCommandLine() {
        return Objects.requireNonNull(command).commandLine();
    }
}
