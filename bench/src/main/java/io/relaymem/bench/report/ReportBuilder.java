package io.relaymem.bench.report;

import io.relaymem.bench.check.CheckResult;
import io.relaymem.bench.delay.PacketCounts;
import io.relaymem.bench.load.Traffic;
import io.relaymem.bench.measure.Measurements;
import io.relaymem.bench.measure.ResourceUsage;
import io.relaymem.bench.measure.RunData;
import io.relaymem.bench.measure.RunData.AppliedEvent;
import io.relaymem.bench.report.RunReport.EventReport;
import io.relaymem.bench.report.RunReport.ResourceReport;
import io.relaymem.bench.report.RunReport.SecondReport;
import io.relaymem.bench.spi.ReplicaComparison;
import io.relaymem.bench.workload.Action;
import io.relaymem.bench.workload.Workload.Burst;
import io.relaymem.bench.workload.Workload.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives the reported figures from the raw data of a run. */
public final class ReportBuilder {
    static final String BURST_START = "burst started";

    /** An event also delays the requests that were scheduled this long before it. */
    private static final double IN_FLIGHT_SECONDS = 0.1;

    private final RunReport.Setup setup;
    private final RunData data;
    private final Measurements measurements;
    private final int durationSeconds;

    public ReportBuilder(RunReport.Setup setup, RunData data) {
        this.setup = setup;
        this.data = data;
        measurements = data.measurements();
        durationSeconds = measurements.getDurationSeconds();
    }

    public RunReport buildReport(@Nullable IntervalReport warmup, CheckResult checks, ReplicaComparison replicas) {
        boolean correct = checks.wrongCount() == 0
                && (replicas == ReplicaComparison.EQUAL || replicas == ReplicaComparison.NOT_SUPPORTED);
        List<SecondReport> timeline = IntStream.range(0, durationSeconds)
                .mapToObj(second -> IntervalReport.summarizeSeconds(measurements, second, second + 1))
                .map(interval -> new SecondReport(
                        interval,
                        summarizeResources(interval.startSecond(), interval.startSecond() + 1),
                        summarizePackets(interval)))
                .toList();
        IntervalReport total = IntervalReport.summarizeRun(measurements);
        return new RunReport(
                setup,
                correct,
                correct && isWithinLimits(),
                warmup,
                total,
                data.roundTrip() == null ? null : NetworkReport.convertLatencies(data.roundTrip(), total),
                summarizePackets(total),
                measurements.computeInClientZoneFraction(),
                measurements.summarizePaths(),
                measurements.getFailureCounts(),
                summarizeEvents(),
                data.backgroundResults(),
                measurements.summarizeClusters(),
                data.epochBefore(),
                data.epochAfter(),
                summarizeResources(0, durationSeconds),
                checks,
                replicas,
                timeline);
    }

    private @Nullable PacketReport summarizePackets(IntervalReport interval) {
        PacketCounts counts = data.usageSamples()
                .get(interval.startSecond() + interval.seconds())
                .subtractUsage(data.usageSamples().get(interval.startSecond()))
                .packets();
        if (counts.totalCount() == 0) {
            return null;
        }
        return PacketReport.divideCounts(
                counts,
                (double) interval.goodput() * interval.seconds(),
                setup.workload().getZoneCount() > 0);
    }

    private boolean isWithinLimits() {
        List<Double> pauseSeconds = setup.workload().events().stream()
                .filter(event -> event.action() == Action.PAUSE_LEADER)
                .map(Event::atSeconds)
                .toList();
        return measurements.isWithinLimitsExcept(pauseSeconds, setup.workload().unjudgedPauseSeconds());
    }

    private List<EventReport> summarizeEvents() {
        List<AppliedEvent> events = new ArrayList<>(data.events());
        for (Burst burst : setup.offeredRate() == Traffic.SATURATION
                ? List.<Burst>of()
                : setup.workload().bursts()) {
            double endSeconds = burst.atSeconds() + burst.durationSeconds();
            events.add(new AppliedEvent(BURST_START, burst.atSeconds(), burst.atSeconds()));
            events.add(new AppliedEvent("burst ended", endSeconds, endSeconds));
        }
        events.sort(Comparator.comparingDouble(AppliedEvent::startSeconds));
        return IntStream.range(0, events.size())
                .mapToObj(i -> summarizeEvent(
                        events.get(i),
                        findRecoveryHorizon(events.get(i), events),
                        i + 1 < events.size() ? events.get(i + 1).startSeconds() : durationSeconds))
                .toList();
    }

    /** Returns the time of the first of {@code events} that leaves a whole second to judge after {@code event}. */
    private double findRecoveryHorizon(AppliedEvent event, List<AppliedEvent> events) {
        return events.stream()
                .mapToDouble(next -> next.startSeconds() - IN_FLIGHT_SECONDS)
                .filter(seconds -> seconds >= event.startSeconds() + 1)
                .findFirst()
                .orElse(durationSeconds);
    }

    private EventReport summarizeEvent(AppliedEvent event, double horizonSeconds, double nextEventSeconds) {
        int from = Math.min((int) event.startSeconds(), durationSeconds - 1);
        int to = Math.clamp((long) nextEventSeconds, from + 1, durationSeconds);
        return new EventReport(
                event.description(),
                event.startSeconds(),
                event.endSeconds() - event.startSeconds(),
                measurements.findRecoverySeconds(event.startSeconds(), horizonSeconds),
                IntervalReport.summarizeSeconds(measurements, from, to));
    }

    private ResourceReport summarizeResources(int from, int to) {
        List<ResourceUsage> samples = data.usageSamples().subList(from, to + 1);
        ResourceUsage usage = samples.getLast().subtractUsage(samples.getFirst());
        double targetCores = usage.targetCpuSeconds() / (to - from);
        double generatorCores = usage.generatorCpuSeconds() / (to - from);
        long goodput = measurements.computeGoodput(from, to);
        return new ResourceReport(
                1e6 * targetCores / goodput,
                1e6 * generatorCores / goodput,
                targetCores,
                generatorCores,
                usage.computeStealPercent(),
                usage.computeOtherCpuPercent(),
                samples.stream()
                        .mapToLong(ResourceUsage::targetResidentBytes)
                        .max()
                        .orElseThrow(),
                samples.stream()
                        .mapToLong(ResourceUsage::generatorResidentBytes)
                        .max()
                        .orElseThrow(),
                usage.gcPauseCount(),
                usage.gcPauseMs(),
                measurements.countLateSends(from, to));
    }
}
