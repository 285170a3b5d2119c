package io.relaymem.bench;

import io.relaymem.api.RequestException;
import io.relaymem.bench.load.Traffic;
import io.relaymem.bench.report.ReportFormatter;
import io.relaymem.bench.report.RunReport;
import io.relaymem.bench.run.Benchmark;
import io.relaymem.bench.run.RateSearch;
import io.relaymem.bench.run.RunSettings;
import io.relaymem.bench.spi.BackgroundResult;
import io.relaymem.bench.spi.TargetFactory;
import io.relaymem.bench.workload.Workload;
import io.relaymem.bench.workload.Workloads;
import io.relaymem.cluster.option.OptionChecks;
import java.io.PrintWriter;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options and the procedure that the benchmark commands of all targets share, as a picocli mixin. */
public final class BenchOptions {
    private static final long MAX_RATE = 100_000_000;
    private static final int MAX_THREAD_COUNT = 256;
    private static final long RATE_PER_THREAD = 150_000;
    private static final int CORES_PER_THREAD = 4;

    @Option(
            names = "--workload",
            required = true,
            paramLabel = "NAME|FILE",
            completionCandidates = WorkloadNames.class,
            description = "One of ${COMPLETION-CANDIDATES}, or a JSON file.")
    private String workloadName = "";

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Offered requests per second. Default: search for the highest rate within the limits.")
    private @Nullable Long rate;

    @Option(names = "--saturate", description = "Measure the highest throughput in a closed loop, ignoring the limits.")
    private boolean saturate;

    @Option(
            names = "--duration",
            paramLabel = "S",
            description = "Seconds to measure. The times of events and bursts are scaled to fit.")
    private @Nullable Integer durationSeconds;

    @Option(
            names = "--set",
            paramLabel = "FIELD=VALUE",
            description = "Replace a field of the workload, such as phase=legacy or warmup_seconds=5.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the data and the requests. Default: random.")
    private long seed = ThreadLocalRandom.current().nextLong(1L << 48);

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Generator threads. Default: by the rate and the cores.")
    private @Nullable Integer threadCount;

    @Option(names = "--json", description = "Print the report as JSON, with a timeline of each second.")
    private boolean json;

    /** Runs the benchmark, prints its report, and returns the exit status. Progress goes to the error stream. */
    public int run(TargetFactory targetFactory, CommandLine commandLine) {
        Workload workload = parseOptions(commandLine);
        PrintWriter errors = commandLine.getErr();
        RunSettings settings =
                new RunSettings(targetFactory, workload, seed, chooseThreadCount(workload), errors::println);
        errors.println("Workload " + workload.name() + ", seed " + seed);
        boolean search = rate == null && !saturate;
        try {
            RunReport report = search
                    ? new RateSearch(settings).searchRate()
                    : Benchmark.runOnNewTarget(
                            settings,
                            benchmark -> benchmark.runWorkload(Objects.requireNonNullElse(rate, Traffic.SATURATION)));
            commandLine
                    .getOut()
                    .println(json ? ReportFormatter.formatJson(report) : "\n" + ReportFormatter.formatText(report));
            commandLine.getOut().flush();
            boolean rateFound = !search || report.withinLimits() || workload.expectOverload();
            boolean actionsSucceeded = report.backgroundResults().stream().allMatch(BackgroundResult::succeeded);
            return report.correct() && rateFound && actionsSucceeded ? 0 : 1;
        } catch (BenchException | RequestException e) {
            errors.println("error: " + e.getMessage());
            return 1;
        }
    }

    private Workload parseOptions(CommandLine commandLine) {
        if (saturate && rate != null) {
            throw new ParameterException(commandLine, "--rate and --saturate are mutually exclusive");
        }
        OptionChecks.requireRange(commandLine, "--rate", rate, 1, MAX_RATE);
        OptionChecks.requireRange(commandLine, "--duration", durationSeconds, 1, Workload.MAX_DURATION_SECONDS);
        OptionChecks.requireRange(commandLine, "--threads", threadCount, 1, MAX_THREAD_COUNT);
        try {
            return Workloads.loadWorkload(workloadName, overrides, durationSeconds);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(commandLine, e.getMessage(), e);
        }
    }

    /** Uses few threads, because each one adds system calls and makes the batches that the nodes receive smaller. */
    private int chooseThreadCount(Workload workload) {
        if (threadCount != null) {
            return threadCount;
        }
        int maxThreadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD);
        if (rate == null) {
            return maxThreadCount;
        }
        double peakRate = rate
                * workload.bursts().stream().mapToDouble(Workload.Burst::factor).reduce(1, Math::max);
        return Math.clamp((long) Math.ceil(peakRate / RATE_PER_THREAD), 1, maxThreadCount);
    }

    /** The built-in workloads, for help and shell completion. */
    static final class WorkloadNames implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Workloads.NAMES.iterator();
        }
    }
}
