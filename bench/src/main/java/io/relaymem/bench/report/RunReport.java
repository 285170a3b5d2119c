package io.relaymem.bench.report;

import io.relaymem.bench.check.CheckResult;
import io.relaymem.bench.measure.ClusterSummary;
import io.relaymem.bench.measure.RecallPaths;
import io.relaymem.bench.spi.BackgroundResult;
import io.relaymem.bench.spi.CpuAssignment;
import io.relaymem.bench.spi.ReplicaComparison;
import io.relaymem.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of one run, in the shape of the JSON output.
 *
 * @param correct no answer was wrong, and the replicas are equal or cannot be compared
 * @param withinLimits the run was correct and met both latency limits
 * @param network null on loopback without a delay
 * @param packets null unless the network is delayed
 * @param resultsInClientZone the fraction of the recall results that came from the client's zone; null if it has none
 * @param recallPaths null unless recalls went through the Java client
 * @param failures the number of failed requests by cause
 * @param clusters empty unless the target is a fleet
 * @param epochBefore the leader's epoch at the start of the timed part
 * @param warmup the second half of the warm-up
 */
public record RunReport(
        Setup setup,
        boolean correct,
        boolean withinLimits,
        @Nullable IntervalReport warmup,
        IntervalReport total,
        @Nullable NetworkReport network,
        @Nullable PacketReport packets,
        @Nullable Double resultsInClientZone,
        @Nullable RecallPaths recallPaths,
        Map<String, Long> failures,
        List<EventReport> events,
        List<BackgroundResult> backgroundResults,
        List<ClusterSummary> clusters,
        @Nullable Long epochBefore,
        @Nullable Long epochAfter,
        ResourceReport resources,
        CheckResult checks,
        ReplicaComparison replicas,
        List<SecondReport> timeline) {
    /** The inputs; {@code offeredRate} is 0 for a closed loop. */
    public record Setup(
            String target,
            long seed,
            long offeredRate,
            int generatorThreads,
            int cores,
            CpuAssignment cpus,
            Workload workload) {}

    /**
     * An action, or the start or end of a burst.
     *
     * @param recoverySeconds the time until both p99 limits held in every second before the next event, or null
     * @param interval the seconds from this event to the next
     */
    public record EventReport(
            String description,
            double atSeconds,
            double actionSeconds,
            @Nullable Double recoverySeconds,
            IntervalReport interval) {}

    /**
     * CPU time is per successful request, and resident memory is the highest sample.
     *
     * @param generatorLateSendCount the requests that the generator sent over 1 ms after their send interval
     */
    public record ResourceReport(
            double targetCpuMicrosPerRequest,
            double generatorCpuMicrosPerRequest,
            double targetCores,
            double generatorCores,
            double stealPercent,
            double otherCpuPercent,
            long targetResidentBytes,
            long generatorResidentBytes,
            long generatorGcPauseCount,
            long generatorGcPauseMs,
            long generatorLateSendCount) {}

    /** One second of the run. */
    public record SecondReport(
            IntervalReport requests,
            ResourceReport resources,
            @Nullable PacketReport packets) {}
}
