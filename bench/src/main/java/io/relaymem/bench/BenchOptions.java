package io.relaymem.bench;

import io.relaymem.admin.option.OptionChecks;
import io.relaymem.api.RequestException;
import io.relaymem.bench.delay.DelayedNetwork;
import io.relaymem.bench.delay.RoundTripOption;
import io.relaymem.bench.load.Traffic;
import io.relaymem.bench.report.ReportFormatter;
import io.relaymem.bench.report.RunReport;
import io.relaymem.bench.run.Benchmark;
import io.relaymem.bench.run.RateSearch;
import io.relaymem.bench.run.RunSettings;
import io.relaymem.bench.spi.BackgroundResult;
import io.relaymem.bench.spi.CpuAssignment;
import io.relaymem.bench.spi.TargetFactory;
import io.relaymem.bench.workload.ClientType;
import io.relaymem.bench.workload.Workload;
import io.relaymem.bench.workload.Workloads;
import io.relaymem.cluster.process.CpuSet;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The options and the procedure that the benchmark commands of all targets share, as a picocli mixin. */
public final class BenchOptions {
    private static final long MAX_RATE = 100_000_000;
    private static final int MAX_THREAD_COUNT = 256;
    private static final long RATE_PER_THREAD = 100_000;

    /** Above this, a thread is saturated, so the CPU that is otherwise left to the collector and the compiler gets one too. */
    private static final long MAX_RATE_PER_THREAD = 110_000;

    private static final long API_RATE_PER_THREAD = 75_000;
    private static final long PLAIN_CLIENT_RATE_PER_THREAD = 25_000;
    private static final long INDEPENDENT_CLIENT_RATE_PER_THREAD = 2_000;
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

    @Option(
            names = "--node-cpus",
            paramLabel = "N",
            description =
                    "CPUs reserved for each node that the benchmark starts; 0 shares all CPUs. Default: a sixth of the CPUs.")
    private @Nullable Integer cpusPerNode;

    @Mixin
    private RoundTripOption roundTrip = new RoundTripOption();

    @Option(
            names = "--start-at",
            paramLabel = "UNIX_SECONDS",
            description = "Start the timed part at this time, so that another program can perform the events.")
    private @Nullable Long startUnixSeconds;

    @Option(names = "--json", description = "Print the report as JSON, with a timeline of each second.")
    private boolean json;

    /**
     * Runs the benchmark, prints its report, and returns the exit status. Progress goes to the error stream.
     *
     * @param startsNodes false if {@code targetFactory} attaches to running nodes
     */
    public int run(TargetFactory targetFactory, boolean startsNodes, CommandLine commandLine) {
        Workload workload = parseOptions(commandLine);
        if (!startsNodes && (cpusPerNode != null || roundTrip.isEnabled())) {
            throw new ParameterException(
                    commandLine, "--node-cpus and --round-trip-ms cannot be applied to a running cluster");
        }
        boolean hasZones = workload.getZoneCount() > 0;
        if (hasZones && (!startsNodes || roundTrip.isEnabled())) {
            throw new ParameterException(
                    commandLine,
                    "the workload's zones cannot be combined with a running cluster or --round-trip-ms; add --set 'zone_round_trips_ms=[]'");
        }
        boolean delayed = hasZones || roundTrip.isEnabled();
        CpuAssignment cpus = startsNodes ? assignCpus(commandLine, delayed) : CpuAssignment.SHARED;
        if (hasZones && !RoundTripOption.isRelaunched()) {
            return RoundTripOption.relaunchCommand(
                    commandLine, new DelayedNetwork(workload.createNetworkModel(), cpus.forwarder()));
        }
        if (roundTrip.needsRelaunch()) {
            return roundTrip.relaunchCommand(commandLine, cpus.forwarder());
        }
        PrintWriter errors = commandLine.getErr();
        RunSettings settings = new RunSettings(
                targetFactory,
                workload,
                seed,
                chooseThreadCount(workload, cpus),
                cpus,
                delayed,
                startUnixSeconds == null ? null : Instant.ofEpochSecond(startUnixSeconds),
                errors::println);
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
        if (startUnixSeconds != null && rate == null && !saturate) {
            throw new ParameterException(commandLine, "--start-at needs --rate or --saturate");
        }
        long nowSeconds = Instant.now().getEpochSecond();
        OptionChecks.requireRange(
                commandLine, "--start-at", startUnixSeconds, nowSeconds, nowSeconds + Workload.MAX_DURATION_SECONDS);
        OptionChecks.requireRange(commandLine, "--rate", rate, 1, MAX_RATE);
        OptionChecks.requireRange(commandLine, "--duration", durationSeconds, 1, Workload.MAX_DURATION_SECONDS);
        OptionChecks.requireRange(commandLine, "--threads", threadCount, 1, MAX_THREAD_COUNT);
        try {
            return Workloads.loadWorkload(workloadName, overrides, durationSeconds);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(commandLine, e.getMessage(), e);
        }
    }

    private CpuAssignment assignCpus(CommandLine commandLine, boolean delayed) {
        CpuSet available = CpuSet.readCurrentAffinity();
        OptionChecks.requireRange(
                commandLine, "--node-cpus", cpusPerNode, 0, CpuAssignment.computeMaxCpusPerNode(available));
        return CpuAssignment.divideCpus(available, cpusPerNode, delayed);
    }

    boolean hasStartTime() {
        return startUnixSeconds != null;
    }

    /** Uses few threads, because each one adds system calls and makes the batches that the nodes receive smaller. */
    private int chooseThreadCount(Workload workload, CpuAssignment cpus) {
        if (threadCount != null) {
            return threadCount;
        }
        int maxThreadCount = cpus.generator().isEmpty()
                ? Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD)
                : Math.max(1, cpus.generator().getCpuCount() - 1);
        if (workload.client() == ClientType.API) {
            // The client's I/O threads need the other CPUs, and about two thirds as much time.
            maxThreadCount = Math.ceilDiv(2 * maxThreadCount, 3);
        }
        if (rate == null) {
            // The compiler needs little once the threads are saturated.
            boolean usesAllCpus = saturate && workload.client() != ClientType.API;
            return Math.max(maxThreadCount, usesAllCpus ? cpus.generator().getCpuCount() : 0);
        }
        double peakRate = rate
                * workload.bursts().stream().mapToDouble(Workload.Burst::factor).reduce(1, Math::max);
        long ratePerThread = switch (workload.client()) {
            case JAVA -> workload.javaClientCount() > 0 ? INDEPENDENT_CLIENT_RATE_PER_THREAD : RATE_PER_THREAD;
            case API -> API_RATE_PER_THREAD;
            case PLAIN -> PLAIN_CLIENT_RATE_PER_THREAD;
        };
        // A request that shares no packet costs about ten times as much.
        long maxRatePerThread = workload.javaClientCount() > 0 ? MAX_RATE_PER_THREAD / 10 : MAX_RATE_PER_THREAD;
        if (workload.client() == ClientType.JAVA && peakRate > (double) (maxThreadCount * maxRatePerThread)) {
            maxThreadCount = Math.max(maxThreadCount, cpus.generator().getCpuCount());
        }
        return Math.clamp((long) Math.ceil(peakRate / ratePerThread), 1, maxThreadCount);
    }

    /** The built-in workloads, for help and shell completion. */
    static final class WorkloadNames implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Workloads.NAMES.iterator();
        }
    }
}
