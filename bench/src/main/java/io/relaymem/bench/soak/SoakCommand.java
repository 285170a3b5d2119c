package io.relaymem.bench.soak;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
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
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code soak} command. */
@Command(
        name = "soak",
        description =
                "Runs a cluster in shadow under load, churn and restarts, checks that nothing grows, and hands it off.",
        showDefaultValues = true)
@SuppressWarnings("NullAway.Init")
public final class SoakCommand implements Callable<Integer> {
    private static final ObjectMapper JSON =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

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
        requireRange("--cycles", cycleCount, 3, 10_000);
        requireRange("--duration", durationSeconds, cycleCount, cycleCount * Workload.MAX_DURATION_SECONDS);
        requireRange("--rate", rate, 200, 100_000);
        requireRange("--namespaces", namespaceCount, 1, 100_000);
        PrintWriter output = command.commandLine().getOut();
        PrintWriter progress = json ? command.commandLine().getErr() : output;
        Soak.Settings settings =
                new Soak.Settings(cycleCount, durationSeconds / cycleCount, rate, namespaceCount, seed);
        progress.println("%d cycles of %d s at %d requests/s, seed %d"
                .formatted(cycleCount, settings.cycleSeconds(), rate, seed));
        SoakReport report = new Soak(LocalCluster.open(directory), settings, progress::println).runCycles();
        output.println(json ? JSON.valueToTree(report).toString() : report.formatHeadline());
        return report.problems().isEmpty() ? 0 : 1;
    }

    private void requireRange(String option, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new ParameterException(
                    command.commandLine(),
                    "%s must be from %d to %d, got %d".formatted(option, minimum, maximum, value));
        }
    }
}
