package io.relaymem.bench.soak;

import io.relaymem.admin.option.OptionChecks;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.bench.workload.Workload;
import io.relaymem.cluster.LocalCluster;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code soak} command. */
@Command(
        name = "soak",
        description =
                "Runs a cluster in shadow under load, churn and restarts, checks that nothing grows, and hands it off.",
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init")
public final class SoakCommand implements Callable<Integer> {

    @Spec
    private CommandSpec command;

    @Option(
            names = "--dir",
            paramLabel = "DIRECTORY",
            required = true,
            description =
                    "A running test cluster in the phase legacy or shadow. Its nodes are killed and wiped in turn.")
    private Path directory;

    @Option(names = "--duration", paramLabel = "S", description = "Seconds of timed load in shadow, over all cycles.")
    private int durationSeconds = 3_600;

    @Option(names = "--cycles", paramLabel = "N", description = "Each cycle replaces all data and restarts one node.")
    private int cycleCount = 18;

    @Option(names = "--rate", paramLabel = "N", description = "Requests per second.")
    private int rate = 3_500;

    @Option(names = "--namespaces", paramLabel = "N", description = "Namespaces of 1,000 memories, about 0.5 MB each.")
    private int namespaceCount = 300;

    @Option(
            names = "--seed",
            paramLabel = "N",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "Seed of the data and the requests. Default: random.")
    private long seed = ThreadLocalRandom.current().nextLong(1L << 48);

    @Option(names = "--json", description = "Prints one JSON object; progress then goes to standard error.")
    private boolean json;

    @Override
    public Integer call() {
        CommandLine commandLine = command.commandLine();
        OptionChecks.requireRange(commandLine, "--cycles", cycleCount, 3, 10_000);
        OptionChecks.requireRange(
                commandLine,
                "--duration",
                durationSeconds,
                cycleCount,
                (long) cycleCount * Workload.MAX_DURATION_SECONDS);
        OptionChecks.requireRange(commandLine, "--rate", rate, 200, 100_000);
        OptionChecks.requireRange(commandLine, "--namespaces", namespaceCount, 1, 100_000);
        PrintWriter output = commandLine.getOut();
        PrintWriter progress = json ? commandLine.getErr() : output;
        Soak.Settings settings =
                new Soak.Settings(cycleCount, durationSeconds / cycleCount, rate, namespaceCount, seed);
        progress.println("%d cycles of %d s at %d requests/s, seed %d"
                .formatted(cycleCount, settings.cycleSeconds(), rate, seed));
        SoakReport report = new Soak(LocalCluster.open(directory), settings, progress::println).runCycles();
        output.println(json ? JsonFiles.toTree(report).toString() : report.formatHeadline());
        return report.problems().isEmpty() ? 0 : 1;
    }
}
