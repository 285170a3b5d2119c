package io.relaymem.simulator;

import io.relaymem.simulator.random.RandomRun;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command {@code relaymem simulate}. */
@Command(
        name = "simulate",
        description = "Runs the production code under seeded faults, and checks every invariant after each event.")
@SuppressWarnings("NullAway.Init")
public final class SimulateCommand implements Callable<Integer> {
    private static final long DEFAULT_SEED_COUNT = 1_000;
    private static final int MAX_THREAD_COUNT = 1_024;

    @Spec
    private CommandSpec command;

    @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: 1).")
    private @Nullable Long firstSeed;

    @Option(
            names = "--seeds",
            paramLabel = "COUNT",
            description = "The number of consecutive seeds (default: 1 with --seed or --trace, otherwise 1000).")
    private @Nullable Long seedCount;

    @Option(
            names = "--threads",
            paramLabel = "COUNT",
            description = "The seeds that run at once (default: one per core).")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--trace", description = "Prints every message, fault and state change of one seed.")
    private boolean trace;

    @Option(
            names = "--json",
            description = "Prints the report as one JSON object; a trace then goes to standard error.")
    private boolean json;

    @Override
    public Integer call() {
        long seed = Objects.requireNonNullElse(firstSeed, 1L);
        long count = Objects.requireNonNullElse(seedCount, firstSeed == null && !trace ? DEFAULT_SEED_COUNT : 1);
        requireOption(count >= 1, "--seeds is " + count + ", expected at least 1");
        requireOption(count == 1 || !trace, "--trace needs a single seed, but --seeds is " + count);
        requireOption(
                threadCount >= 1 && threadCount <= MAX_THREAD_COUNT,
                "--threads is " + threadCount + ", expected 1 to " + MAX_THREAD_COUNT);
        PrintWriter output = command.commandLine().getOut();
        PrintWriter errorOutput = command.commandLine().getErr();
        SimulationReport report = trace
                ? traceSeed(seed, json ? errorOutput : output)
                : SeedRunner.runSeeds(RandomRun::runSeed, seed, count, threadCount, errorOutput::println);
        output.println(json ? report.formatJson() : report.formatText());
        return report.getFailureCount() == 0 ? 0 : 1;
    }

    private static SimulationReport traceSeed(long seed, PrintWriter output) {
        SimulationReport report = new SimulationReport();
        report.addResult(RandomRun.runSeed(seed, output::println));
        report.getFailures().values().forEach(failure -> failure.printStackTrace(output));
        return report;
    }

    private void requireOption(boolean isValid, String message) {
        if (!isValid) {
            throw new ParameterException(command.commandLine(), message);
        }
    }
}
