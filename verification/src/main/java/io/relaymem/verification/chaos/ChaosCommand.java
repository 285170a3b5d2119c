package io.relaymem.verification.chaos;

import io.relaymem.admin.local.ClusterOptions;
import io.relaymem.bench.delay.DelayedNetwork;
import io.relaymem.bench.delay.RoundTripOption;
import io.relaymem.bench.relaymem.ExternalBuild;
import io.relaymem.cluster.FreePorts;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.cluster.process.CpuSet;
import io.relaymem.cluster.process.LaunchOptions;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.OutputOptions;
import io.relaymem.verification.ProgressPrinter;
import io.relaymem.verification.RunResult;
import io.relaymem.verification.Scenario;
import io.relaymem.verification.ScenarioRunner;
import io.relaymem.verification.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code chaos} command. */
@Command(
        name = "chaos",
        subcommands = FleetChaosCommand.class,
        description =
                "Migrates five nodes under load and seeded faults, checks the history, and writes an HTML report.")
public final class ChaosCommand implements Callable<Integer> {
    /** Far above the workload's data, because MEMORY_FULL would keep an unknown outcome from being resolved. */
    private static final long MAX_MEMORY_BYTES = 1L << 30;

    /** Above this background rate, the plan's snapshot trigger would fire many times a second, so the defaults apply. */
    private static final int MAX_RATE_FOR_PLANNED_SETTINGS = 10_000;

    @Option(names = "--seed", paramLabel = "N", description = "Selects the faults and the data (default: random).")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--duration",
            paramLabel = "S",
            description = "Planned seconds of faults (default: ${DEFAULT-VALUE}).")
    private int durationSeconds = 60;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Requests per second; 0 is unthrottled (default: ${DEFAULT-VALUE}).")
    private int rate = 3000;

    @Option(
            names = "--background-rate",
            paramLabel = "N",
            description =
                    "Further requests per second from the benchmark's generator, which checks its own answers (default: none).")
    private int backgroundRate;

    @Option(
            names = "--no-probes",
            description = "Omits the probing clients and their partitions; all recalls take the nodes' barrier.")
    private boolean noProbes;

    @Option(
            names = "--io-threads",
            paramLabel = "N",
            description = "The event loops of each node (default: 4 for an even seed, and 1 or 2 for an odd one).")
    private @Nullable Integer ioThreadCount;

    @Option(
            names = "--upgrade-from",
            paramLabel = "D",
            description =
                    "Starts the nodes with the previous release in this checkout or archive, and upgrades them among the faults.")
    private @Nullable Path releaseDirectory;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description =
                    "An empty directory that keeps the history and logs (default: temporary, kept after a failure).")
    private @Nullable Path directory;

    @Option(
            names = "--report",
            paramLabel = "FILE",
            description = "The HTML report (default: report.html in the directory).")
    private @Nullable Path reportFile;

    @Mixin
    private final RoundTripOption roundTrip = new RoundTripOption();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        output.requireAtLeast("--duration", durationSeconds, 1);
        output.requireAtLeast("--rate", rate, 0);
        output.requireAtLeast("--background-rate", backgroundRate, 0);
        output.requireAtLeast("--io-threads", Objects.requireNonNullElse(ioThreadCount, 1), 1);
        if (roundTrip.needsRelaunch()) {
            return roundTrip.relaunchCommand(Objects.requireNonNull(spec).commandLine(), CpuSet.UNRESTRICTED);
        }
        if (reportFile != null) {
            HtmlReport.requireReplaceable(reportFile);
        }
        ProgressPrinter progress = output.createProgressPrinter();
        Path runDirectory = directory == null ? Files.createTempDirectory("relaymem-chaos-") : directory;
        ScenarioRunner runner = new ScenarioRunner(runDirectory, progress::printStep);
        Path report = Objects.requireNonNullElse(reportFile, runDirectory.resolve("report.html"))
                .toAbsolutePath();
        Files.createDirectories(Objects.requireNonNull(report.getParent()));

        Timeline timeline = new Timeline(durationSeconds);
        RunResult result = runPlan(ChaosPlan.create(seed, durationSeconds), runner, progress, timeline);
        HtmlReport.writeReport(
                report,
                "chaos --seed " + seed + " --duration " + durationSeconds + " --rate " + rate + " --background-rate "
                        + backgroundRate + (noProbes ? " --no-probes" : "")
                        + (releaseDirectory == null ? "" : " --upgrade-from " + releaseDirectory)
                        + (ioThreadCount == null ? "" : " --io-threads " + ioThreadCount)
                        + (roundTrip.isEnabled() ? " --round-trip-ms " + roundTrip.getRoundTripMs() : ""),
                result,
                timeline);

        Map<String, Object> details = new HashMap<>(Map.of("seed", seed, "report", report.toString()));
        if (result.passed() && directory == null) {
            runner.deleteEvidence();
        } else {
            details.put("history", runner.getHistoryFile().toString());
        }
        return output.printResult(result, details);
    }

    private RunResult runPlan(ChaosPlan plan, ScenarioRunner runner, ProgressPrinter progress, Timeline timeline)
            throws IOException {
        ClusterOptions options = createClusterOptions(plan);
        DelayedNetwork.exemptPorts(
                options.getProxyPort(1, 1), options.getProxyPort(options.nodeCount(), options.nodeCount()));
        progress.printStep("Seed %d: %d faults, %d maintenance steps, lease %d ms, snapshot trigger %s, I/O threads %d"
                .formatted(
                        seed,
                        plan.episodes().size(),
                        plan.maintenanceSteps().size(),
                        options.leaseMs(),
                        options.snapshotTriggerBytes() == 0
                                ? "default"
                                : (options.snapshotTriggerBytes() >> 10) + " KiB",
                        LaunchOptions.DEFAULTS.countLoops(options, 1)));
        Backups backups = new Backups(runner.getHistoryFile().resolveSibling("backups"));
        return runner.runScenario(
                options,
                WorkloadOptions.atRate(rate)
                        .withSeed(seed)
                        .withKeywordSearches(releaseDirectory == null)
                        .withProbingClients(noProbes ? 0 : ClientPartitions.CLIENT_COUNT),
                createScenario(plan, backups, progress),
                timeline::addRecord);
    }

    private ClusterOptions createClusterOptions(ChaosPlan plan) {
        ClusterOptions.Builder options = ClusterOptions.builder()
                .basePort(FreePorts.findBasePort())
                .maxMemoryBytes(MAX_MEMORY_BYTES)
                .leaseMs(plan.leaseMs())
                .proxyPeers(true);
        if (backgroundRate <= MAX_RATE_FOR_PLANNED_SETTINGS) {
            options.snapshotTriggerBytes(plan.snapshotTriggerBytes()).ioThreadCount(plan.selectIoThreadCount());
        }
        if (ioThreadCount != null) {
            options.ioThreadCount(ioThreadCount);
        }
        return options.build();
    }

    private Scenario createScenario(ChaosPlan plan, Backups backups, ProgressPrinter progress) {
        Path releaseLauncher = releaseDirectory == null ? null : ExternalBuild.findLauncher(releaseDirectory);
        return new Scenario() {
            @Override
            public LaunchOptions getLaunchOptions() {
                return new LaunchOptions(releaseLauncher, List.of());
            }

            @Override
            public void runUnderLoad(LocalCluster cluster, CheckedRun run) {
                run.setEventListener(event -> progress.printStep(event.describe()));
                IntFunction<List<Runnable>> upgradeSteps = releaseLauncher == null
                        ? _ -> List.of()
                        : new UpgradeSteps(
                                cluster, run, releaseLauncher, plan.episodes().size(), seed)::runStepsBefore;
                Runnable faults = () -> new ChaosScenario(cluster, run, backups).runPlan(plan, upgradeSteps);
                if (backgroundRate == 0) {
                    faults.run();
                } else {
                    run.recordResult(BackgroundLoad.runBeside(
                            faults,
                            cluster,
                            () -> cluster.waitUntilServing(CheckedRun.RECOVERY_TIMEOUT),
                            backgroundRate,
                            seed,
                            !noProbes));
                }
            }

            @Override
            public void runAfterLoad(LocalCluster cluster, CheckedRun run) {
                progress.printStep("Restoring backups into new clusters, and reading those");
                backups.recordRestoredStates(cluster, run);
            }

            @Override
            public void deleteFiles() throws IOException {
                backups.deleteFiles();
            }
        };
    }
}
