package io.relaymem.bench.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.relaymem.admin.support.JsonFiles;
import io.relaymem.bench.check.CheckResult;
import io.relaymem.bench.load.Traffic;
import io.relaymem.bench.measure.ClusterSummary;
import io.relaymem.bench.measure.LatencySummary;
import io.relaymem.bench.measure.Measurements;
import io.relaymem.bench.report.RunReport.EventReport;
import io.relaymem.bench.report.RunReport.ResourceReport;
import io.relaymem.bench.spi.CpuAssignment;
import io.relaymem.bench.spi.ReplicaComparison;
import io.relaymem.bench.workload.Workload;
import io.relaymem.cluster.process.CpuSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats a report as text or JSON. Both end with the headline figure. */
public final class ReportFormatter {
    private static final String TABLE_ROW = "%-8s %12s %10s %10s %8s %8s %8s %8s %22s %12s";

    private ReportFormatter() {}

    public static String formatJson(RunReport report) {
        ObjectNode json = JsonFiles.toTree(report);
        return json.put("headline", formatHeadline(report)).toString();
    }

    public static String formatText(RunReport report) {
        List<String> lines = new ArrayList<>();
        lines.add(formatSetup(report.setup()));
        lines.add(formatCpus(report.setup().cpus()));
        if (report.warmup() != null) {
            lines.add("Untimed warm-up of " + report.setup().workload().warmupSeconds() + " s, second half: "
                    + formatInterval(report.warmup()));
        }
        lines.add("");
        lines.add(TABLE_ROW.formatted(
                "(ms)",
                "requests",
                "failed",
                "not sent",
                "p50",
                "p99",
                "p99.9",
                "max",
                "p99 of worst second",
                "longest gap"));
        addTableRow(lines, "recalls", report.total().recalls());
        addTableRow(lines, "writes", report.total().writes());
        lines.add("");
        if (report.network() != null) {
            lines.add(report.network().formatText());
        }
        if (report.packets() != null) {
            lines.add(report.packets().formatText());
        }
        if (report.resultsInClientZone() != null) {
            lines.add(String.format(
                    Locale.ROOT, "Recalls answered in the client's zone: %.1f%%", 100 * report.resultsInClientZone()));
        }
        if (report.recallPaths() != null) {
            lines.add(report.recallPaths().formatText());
        }
        report.events().forEach(event -> lines.add(formatEvent(event)));
        report.backgroundResults().forEach(result -> lines.add(result.description()));
        addWorstCluster(lines, report.clusters(), "write gap", ClusterSummary::writeGapMs);
        addWorstCluster(lines, report.clusters(), "write p99", ClusterSummary::writeP99Ms);
        addWorstCluster(lines, report.clusters(), "recall p99", ClusterSummary::recallP99Ms);
        if (report.setup().workload().unjudgedPauseSeconds() > 0) {
            lines.add("The verdict omits the first " + report.setup().workload().unjudgedPauseSeconds()
                    + " s of the leader's pause; the percentiles include it");
        }
        if (!report.failures().isEmpty()) {
            lines.add("Failures: " + report.failures());
        }
        if (report.epochBefore() != null) {
            lines.add("Epoch: " + report.epochBefore() + " before, " + report.epochAfter() + " after");
        }
        addResources(lines, report.resources());
        addChecks(lines, report.checks(), report.replicas());
        lines.add(formatHeadline(report));
        return String.join("\n", lines);
    }

    private static String formatSetup(RunReport.Setup setup) {
        return String.format(
                Locale.ROOT,
                "%s%s on %s for %d s %s; seed %d, %d cores, generator threads: %d",
                setup.workload().name(),
                formatClients(setup.workload()),
                setup.target(),
                setup.workload().durationSeconds(),
                formatLoad(setup.offeredRate()),
                setup.seed(),
                setup.cores(),
                setup.generatorThreads());
    }

    private static String formatClients(Workload workload) {
        return switch (workload.client()) {
            case PLAIN -> " from " + workload.plainClientCount() + " plain clients";
            case API -> " through RelaymemClient";
            case JAVA -> workload.javaClientCount() == 0 ? "" : " from " + workload.javaClientCount() + " Java clients";
        };
    }

    private static String formatCpus(CpuAssignment cpus) {
        if (cpus.nodes().isEmpty()) {
            return "CPUs: not assigned";
        }
        return "CPUs: nodes " + cpus.nodes().stream().map(CpuSet::formatList).collect(Collectors.joining(" | "))
                + "; generator " + cpus.generator().formatList()
                + (cpus.forwarder().isEmpty()
                        ? ""
                        : "; packet forwarder " + cpus.forwarder().formatList());
    }

    private static void addTableRow(List<String> lines, String label, @Nullable LatencySummary summary) {
        if (summary != null) {
            lines.add(TABLE_ROW.formatted(
                    label,
                    formatCount(summary.count()),
                    formatCount(summary.failedCount()),
                    formatCount(summary.unsentCount()),
                    formatMillis(summary.p50Ms()),
                    formatMillis(summary.p99Ms()),
                    formatMillis(summary.p999Ms()),
                    formatMillis(summary.maxMs()),
                    formatMillis(summary.worstSecondP99Ms()) + " at " + summary.worstSecond() + " s",
                    formatMillis(summary.longestGapMs())));
        }
    }

    private static String formatEvent(EventReport event) {
        String recovery = event.recoverySeconds() == null
                ? "p99 did not stay within the limits"
                : "p99 stayed within the limits after " + event.recoverySeconds() + " s";
        return String.format(
                Locale.ROOT,
                "At %.1f s, %s (took %.2f s); %s%n    then %s",
                event.atSeconds(),
                event.description(),
                event.actionSeconds(),
                recovery,
                formatInterval(event.interval()));
    }

    private static void addWorstCluster(
            List<String> lines, List<ClusterSummary> clusters, String label, ToDoubleFunction<ClusterSummary> millis) {
        List<ClusterSummary> sorted =
                clusters.stream().sorted(Comparator.comparingDouble(millis)).toList();
        if (!sorted.isEmpty()) {
            lines.add("Worst cluster by %s: %s, %s ms (median cluster: %s ms)"
                    .formatted(
                            label,
                            sorted.getLast().name(),
                            formatMillis(millis.applyAsDouble(sorted.getLast())),
                            formatMillis(millis.applyAsDouble(sorted.get(sorted.size() / 2)))));
        }
    }

    private static void addResources(List<String> lines, ResourceReport resources) {
        if (resources.targetResidentBytes() > 0) {
            lines.add("Nodes: "
                    + formatProcessUsage(
                            resources.targetCpuMicrosPerRequest(),
                            resources.targetCores(),
                            resources.targetResidentBytes()));
        }
        lines.add("Generator: "
                + formatProcessUsage(
                        resources.generatorCpuMicrosPerRequest(),
                        resources.generatorCores(),
                        resources.generatorResidentBytes())
                + ", " + resources.generatorGcPauseCount() + " GC pauses totalling " + resources.generatorGcPauseMs()
                + " ms, " + resources.generatorLateSendCount() + " requests sent over "
                + Measurements.MAX_SEND_LAG.toMillis() + " ms late");
        lines.add(String.format(
                Locale.ROOT,
                "Machine: %.1f%% steal time, %.1f%% used by other processes",
                resources.stealPercent(),
                resources.otherCpuPercent()));
    }

    private static String formatProcessUsage(double microsPerRequest, double cores, long residentBytes) {
        return String.format(
                Locale.ROOT,
                "%.2f us of CPU per request (%.2f cores), %,d MiB resident",
                microsPerRequest,
                cores,
                residentBytes >> 20);
    }

    private static void addChecks(List<String> lines, CheckResult checks, ReplicaComparison replicas) {
        lines.add(String.format(
                Locale.ROOT,
                "Checks: %,d wrong of %,d answers; %,d of %,d lists and searches compared exactly; %,d ids read back; digests %s",
                checks.wrongCount(),
                checks.answerCount(),
                checks.exactCount(),
                checks.listAndSearchCount(),
                checks.readBackCount(),
                replicas));
        checks.wrongExamples().forEach(example -> lines.add("    " + example));
    }

    public static String formatHeadline(RunReport report) {
        return report.setup().workload().name() + ": " + formatResult(report);
    }

    private static String formatResult(RunReport report) {
        long rate = report.setup().offeredRate();
        if (!report.correct()) {
            return "FAILED with " + formatCount(report.checks().wrongCount()) + " wrong answers and digests "
                    + report.replicas();
        }
        if (rate == Traffic.SATURATION) {
            return formatCount(report.total().goodput()) + " requests/s at saturation";
        }
        Optional<EventReport> burst = report.events().stream()
                .filter(event -> event.description().equals(ReportBuilder.BURST_START))
                .findFirst();
        if (report.setup().workload().expectOverload() && burst.isPresent()) {
            long goodput = burst.get().interval().goodput();
            return String.format(
                    Locale.ROOT,
                    "%,d requests/s of goodput during the burst, %d%% of the base rate",
                    goodput,
                    100 * goodput / rate);
        }
        return formatCount(rate)
                + (report.withinLimits() ? " requests/s within the limits" : " requests/s offered, OVER the limits")
                + formatP99("recall", report.total().recalls())
                + formatP99("write", report.total().writes());
    }

    public static String formatLoad(long rate) {
        return rate == Traffic.SATURATION ? "at saturation" : "at " + formatCount(rate) + " requests/s";
    }

    public static String formatInterval(IntervalReport interval) {
        return formatCount(interval.goodput()) + " answers/s" + formatSummary("recall", interval.recalls())
                + formatSummary("write", interval.writes());
    }

    private static String formatSummary(String label, @Nullable LatencySummary summary) {
        return summary == null
                ? ""
                : formatP99(label, summary) + ", gap " + formatMillis(summary.longestGapMs()) + " ms, "
                        + formatCount(summary.failedCount()) + " failed"
                        + (summary.unsentCount() == 0 ? "" : ", " + formatCount(summary.unsentCount()) + " not sent");
    }

    private static String formatP99(String label, @Nullable LatencySummary summary) {
        return summary == null ? "" : "; " + label + " p99 " + formatMillis(summary.p99Ms()) + " ms";
    }

    private static String formatMillis(double millis) {
        return Double.isInfinite(millis) ? "inf" : String.format(Locale.ROOT, millis < 100 ? "%.2f" : "%.0f", millis);
    }

    private static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }
}
