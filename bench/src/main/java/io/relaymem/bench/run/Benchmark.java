package io.relaymem.bench.run;

import com.google.common.util.concurrent.Uninterruptibles;
import io.relaymem.bench.BenchException;
import io.relaymem.bench.check.CheckResult;
import io.relaymem.bench.data.Dataset;
import io.relaymem.bench.load.LoadGenerator;
import io.relaymem.bench.load.Traffic;
import io.relaymem.bench.measure.Measurements;
import io.relaymem.bench.measure.ResourceMonitor;
import io.relaymem.bench.measure.ResourceUsage;
import io.relaymem.bench.measure.RoundTripMeter;
import io.relaymem.bench.measure.RoundTripSummary;
import io.relaymem.bench.measure.RunData;
import io.relaymem.bench.noisy.NoisyUser;
import io.relaymem.bench.report.IntervalReport;
import io.relaymem.bench.report.ReportBuilder;
import io.relaymem.bench.report.ReportFormatter;
import io.relaymem.bench.report.RunReport;
import io.relaymem.bench.spi.Target;
import io.relaymem.bench.workload.Action;
import io.relaymem.bench.workload.Workload;
import io.relaymem.bench.workload.Workload.Event;
import io.relaymem.cluster.process.CpuSet;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A started target that holds the workload's data, and the runs on it. */
public final class Benchmark implements AutoCloseable {
    /** The time between the warm-up and a given start time, in which the last answers arrive. */
    private static final Duration START_MARGIN = Duration.ofSeconds(2);

    private final RunSettings settings;
    private final Workload workload;

    /** Independent of the seed, so that runs on one cluster never share a namespace. */
    private final String namespacePrefix =
            "bench-%08x-".formatted(ThreadLocalRandom.current().nextInt());

    private final Dataset dataset;
    private final Target target;
    private final CpuSet initialAffinity = CpuSet.readCurrentAffinity();
    private final int coreCount = Runtime.getRuntime().availableProcessors();
    private final Thread shutdownHook = new Thread(this::releaseResources);
    private final AtomicBoolean released = new AtomicBoolean();
    private volatile @Nullable LoadGenerator generator;

    private Benchmark(RunSettings settings) {
        this.settings = settings;
        workload = settings.workload();
        dataset = Dataset.create(workload, settings.seed(), namespacePrefix);
        target = settings.targetFactory().start(workload, settings.cpus());
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Starts a target, loads the data, applies {@code runs}, and releases the target, also on an interrupt. */
    public static <T> T runOnNewTarget(RunSettings settings, Function<Benchmark, T> runs) {
        try (Benchmark benchmark = new Benchmark(settings)) {
            settings.cpus().generator().applyToCurrentProcess();
            benchmark.loadMemories();
            return runs.apply(benchmark);
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private void loadMemories() {
        settings.progress()
                .accept(String.format(
                        Locale.ROOT,
                        "Loading %,d memories into %s",
                        dataset.keys().getTotalKeyCount() / 2,
                        target.getName()));
        generator = new LoadGenerator(target, dataset, settings.threadCount(), settings.seed());
        getGenerator().loadMemories();
    }

    private LoadGenerator getGenerator() {
        return Objects.requireNonNull(generator);
    }

    /** Sends {@code traffic} without events, and reports its result as progress. */
    Measurements runProbe(String label, Traffic traffic) {
        Measurements measurements = getGenerator().sendTraffic(traffic, _ -> {});
        settings.progress()
                .accept(label + ": " + ReportFormatter.formatInterval(IntervalReport.summarizeRun(measurements)));
        return measurements;
    }

    @Nullable
    IntervalReport runWarmup(long rate) {
        if (workload.warmupSeconds() == 0) {
            return null;
        }
        settings.progress().accept("Warming up for " + workload.warmupSeconds() + " s");
        // Two stages, so that the deoptimization at the first end of a stage does not fall into the timed part.
        int rampSeconds = workload.warmupSeconds() / 2;
        if (rampSeconds > 0) {
            getGenerator().sendTraffic(Traffic.createRamp(rate, rampSeconds), _ -> {});
        }
        Traffic fullRate = new Traffic(rate, workload.warmupSeconds() - rampSeconds, List.of());
        return IntervalReport.summarizeRun(getGenerator().sendTraffic(fullRate, _ -> {}));
    }

    /** Runs the warm-up, the timed part with its bursts and events, and the checks. */
    public RunReport runWorkload(long rate) {
        if (workload.noisyUserScale() == 0) {
            return measureWorkload(rate, Optional.empty());
        }
        try (NoisyUser noisyUser = new NoisyUser(target.connectClient(), workload, namespacePrefix, settings.seed())) {
            settings.progress().accept("Loading the noisy user's memories");
            noisyUser.loadMemories();
            return measureWorkload(rate, Optional.of(noisyUser));
        }
    }

    private RunReport measureWorkload(long rate, Optional<NoisyUser> noisyUser) {
        // The first status request loads many classes, so it precedes the warm-up.
        var _ = target.findEpoch();
        // So does the first sample, and one of them invalidates all compiled code that accesses direct buffers.
        var _ = new ResourceMonitor(target::getProcessIds).sampleUsage();
        RoundTripSummary remoteRoundTrip = RoundTripMeter.measureHandshakes(target.listRemoteNodes());
        waitForStartTime(Duration.ofSeconds(workload.warmupSeconds()).plus(START_MARGIN));
        Instant plannedStart =
                Objects.requireNonNullElse(settings.startTime(), Instant.now().plusSeconds(workload.warmupSeconds()));
        noisyUser.ifPresent(user -> user.startLoadingExpiringMemories(plannedStart));
        IntervalReport warmup = runWarmup(rate);
        noisyUser.ifPresent(NoisyUser::waitUntilLoaded);
        Long epochBefore = target.findEpoch().orElse(null);
        waitForStartTime(Duration.ZERO);
        settings.progress()
                .accept("Measuring for " + workload.durationSeconds() + " s " + ReportFormatter.formatLoad(rate));
        RunData data;
        try (RunSupervisor supervisor = new RunSupervisor(target, settings)) {
            Measurements measurements = getGenerator()
                    .sendTraffic(new Traffic(rate, workload.durationSeconds(), workload.bursts()), startNanos -> {
                        supervisor.scheduleTasks(startNanos);
                        noisyUser.ifPresent(user -> user.startActivities(startNanos));
                    });
            List<RunData.AppliedEvent> events = new ArrayList<>(supervisor.waitForEvents());
            noisyUser.ifPresent(user -> events.addAll(user.waitForActivities()));
            List<ResourceUsage> samples = supervisor.waitForSamples();
            undoFaults();
            data = new RunData(
                    measurements,
                    samples,
                    remoteRoundTrip.count() > 0 ? remoteRoundTrip : supervisor.waitForRoundTrip(),
                    events,
                    target.waitForBackgroundActions(),
                    epochBefore,
                    target.findEpoch().orElse(null));
        }
        RunReport.Setup setup = new RunReport.Setup(
                target.getName(), settings.seed(), rate, settings.threadCount(), coreCount, settings.cpus(), workload);
        CheckResult checks = checkAnswers();
        CheckResult allChecks = noisyUser.map(user -> user.addChecks(checks)).orElse(checks);
        return new ReportBuilder(setup, data).buildReport(warmup, allChecks, target.compareReplicas());
    }

    /** If the settings have a start time, returns {@code leadTime} before it. */
    private void waitForStartTime(Duration leadTime) {
        Instant startTime = settings.startTime();
        if (startTime == null) {
            return;
        }
        Duration remaining = Duration.between(Instant.now(), startTime.minus(leadTime));
        if (remaining.isNegative()) {
            throw new BenchException(
                    "--start-at is " + -remaining.toMillis() + " ms too early for loading and the warm-up");
        }
        Uninterruptibles.sleepUninterruptibly(remaining);
    }

    CheckResult checkAnswers() {
        settings.progress().accept("Checking the answers");
        return getGenerator().checkAnswers();
    }

    /** Resumes and restarts the nodes that the workload's events leave paused or stopped. */
    private void undoFaults() {
        Set<Action> required = new HashSet<>();
        for (Event event : workload.events().stream()
                .sorted(Comparator.comparingDouble(Event::atSeconds))
                .toList()) {
            switch (event.action()) {
                case PAUSE_LEADER, PAUSE_FOLLOWER -> required.add(Action.RESUME);
                case STOP_LEADER,
                        KILL_LEADER,
                        KILL_FOLLOWER,
                        KILL_LEADER_ZONE,
                        KILL_FOLLOWER_ZONE,
                        WIPE_LEADER,
                        WIPE_FOLLOWER -> required.add(Action.RESTART);
                case RESUME, RESTART, HANDOFF, WAIT_UNTIL_SERVING, COMPACT_LEADER, BAD_INPUT ->
                    required.remove(event.action());
            }
        }
        Stream.of(Action.RESUME, Action.RESTART).filter(required::contains).forEach(target::applyAction);
    }

    /** Synchronized, so that the shutdown hook waits for a release that the main thread has begun. */
    private synchronized void releaseResources() {
        if (released.getAndSet(true)) {
            return;
        }
        try (target) {
            if (generator != null) {
                getGenerator().close();
                target.deleteNamespaces(IntStream.range(0, dataset.keys().getNamespaceCount())
                        .mapToObj(dataset.keys()::formatName)
                        .toList());
                if (workload.noisyUserScale() > 0) {
                    target.deleteNamespaces(NoisyUser.listNamespaces(namespacePrefix));
                }
            }
        }
    }

    @Override
    public void close() {
        releaseResources();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        if (!settings.cpus().generator().isEmpty()) {
            initialAffinity.applyToCurrentProcess();
        }
    }
}
