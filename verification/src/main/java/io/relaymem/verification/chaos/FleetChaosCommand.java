package io.relaymem.verification.chaos;

import io.relaymem.bench.delay.DelayedNetwork;
import io.relaymem.bench.delay.RoundTripOption;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.OutputOptions;
import io.relaymem.verification.ProgressPrinter;
import io.relaymem.verification.RunResult;
import io.relaymem.verification.ScenarioRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code chaos fleet} command. */
@Command(
        name = "fleet",
        description =
                "Grows and shrinks a fleet, and moves its nodes, under load and seeded faults, and checks the history.",
        footer = "It runs in a network namespace of its own, and needs the programs unshare, ip and nft.")
final class FleetChaosCommand implements Callable<Integer> {
    private static final int MAX_CLUSTER_COUNT = 16;

    /** A moved node needs a free id. */
    private static final int MAX_NODE_COUNT = 6;

    @Option(names = "--seed", paramLabel = "N", description = "Selects the faults and the data (default: random).")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--clusters",
            paramLabel = "N",
            description =
                    "The fleet grows from half as many clusters to this many, and shrinks to one (default: ${DEFAULT-VALUE}).")
    private int clusterCount = 4;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "The last cluster grows from three nodes to this many (default: ${DEFAULT-VALUE}).")
    private int nodeCount = 5;

    @Option(
            names = "--moved-nodes",
            paramLabel = "N",
            description = "This many of its nodes are then moved (default: all).")
    private @Nullable Integer movedNodeCount;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Recorded requests per second (default: ${DEFAULT-VALUE}).")
    private int rate = 2000;

    @Option(
            names = "--background-rate",
            paramLabel = "N",
            description =
                    "Further requests per second from the benchmark's generator, which checks its own answers (default: none).")
    private int backgroundRate;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description =
                    "An empty directory that keeps the history and logs (default: temporary, kept after a failure).")
    private @Nullable Path directory;

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
        int movedCount = Objects.requireNonNullElse(movedNodeCount, nodeCount);
        requireRange(commandLine, "--clusters", clusterCount, 2, MAX_CLUSTER_COUNT);
        requireRange(commandLine, "--nodes", nodeCount, ChangingFleet.INITIAL_NODE_COUNT, MAX_NODE_COUNT);
        requireRange(commandLine, "--moved-nodes", movedCount, 0, nodeCount);
        output.requireAtLeast("--rate", rate, 1);
        output.requireAtLeast("--background-rate", backgroundRate, 0);
        if (!RoundTripOption.isRelaunched()) {
            return RoundTripOption.relaunchCommand(
                    commandLine,
                    command -> Stream.concat(DelayedNetwork.selectUnshareCommand().stream(), command.stream())
                            .toList());
        }
        PacketFilter filter = new PacketFilter();
        ProgressPrinter progress = output.createProgressPrinter();
        ScenarioRunner runner = new ScenarioRunner(
                directory == null ? Files.createTempDirectory("relaymem-chaos-") : directory, progress::printStep);
        ChangingFleet fleet = new ChangingFleet(runner.getHistoryFile().resolveSibling("fleet"), clusterCount);
        FleetScenario scenario = new FleetScenario(
                fleet,
                new FleetScenario.Plan(seed, nodeCount, movedCount, rate, backgroundRate),
                commandLine.getCommandSpec().root().userObject().getClass(),
                filter,
                progress::printStep);
        progress.printStep("Seed %d: starting the fleet in %s".formatted(seed, fleet.directory()));
        RunResult result = runner.runRecording(
                () -> {
                    fleet.start();
                    String failure = runner.findFailure(() -> scenario.recordHistory(runner.getHistoryFile()));
                    for (LocalCluster cluster : fleet.findClusters()) {
                        runner.saveLogs(cluster, cluster.getOptions().getClusterName() + "-");
                    }
                    return failure;
                },
                fleet::destroy,
                _ -> {});
        Map<String, Object> details = new HashMap<>(Map.of("seed", seed));
        if (result.passed() && directory == null) {
            runner.deleteEvidence();
        } else {
            details.put("history", runner.getHistoryFile().toString());
        }
        return output.printResult(result, details);
    }

    private static void requireRange(CommandLine commandLine, String name, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new ParameterException(
                    commandLine, "%s must be %d to %d, got %d".formatted(name, minimum, maximum, value));
        }
    }
}
