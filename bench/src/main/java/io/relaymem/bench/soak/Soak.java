package io.relaymem.bench.soak;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.bench.relaymem.ClientProtocol;
import io.relaymem.bench.relaymem.ClusterTarget;
import io.relaymem.bench.report.RunReport;
import io.relaymem.bench.run.Benchmark;
import io.relaymem.bench.run.RunSettings;
import io.relaymem.bench.spi.CpuAssignment;
import io.relaymem.bench.workload.Action;
import io.relaymem.bench.workload.Workload;
import io.relaymem.bench.workload.Workloads;
import io.relaymem.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Runs a cluster in the phase shadow through cycles of load and restarts, and then hands it off. Each cycle loads its own
 * namespaces, checks its history and deletes them, so all data turns over and the checker holds only one cycle.
 */
final class Soak {
    private static final List<Action> FAULTS = List.of(Action.STOP_LEADER, Action.KILL_FOLLOWER, Action.WIPE_FOLLOWER);
    private static final int MEAN_TEXT_BYTES = 220;

    /** The distribution of the record sizes alternates, while their sum stays level. */
    private static final List<Integer> TEXT_SPREADS = List.of(180, 10);

    private static final int MAX_SHORT_STAGE_SECONDS = 20;

    private final LocalCluster cluster;
    private final Settings settings;
    private final Consumer<String> progress;

    /** {@code namespaceCount} namespaces of 1,000 memories receive {@code rate} requests per second. */
    record Settings(int cycleCount, int cycleSeconds, int rate, int namespaceCount, long seed) {}

    Soak(LocalCluster cluster, Settings settings, Consumer<String> progress) {
        this.cluster = cluster;
        this.settings = settings;
        this.progress = progress;
    }

    SoakReport runCycles() {
        // This fails if the cluster has already handed off.
        cluster.migrate(MigrationStep.START);
        List<CycleReport> cycles = new ArrayList<>();
        for (int index = 0; index < settings.cycleCount; index++) {
            Action fault = FAULTS.get(index % FAULTS.size());
            // A fault hits the leader or the first follower. The last node is spared, because a restart hides a leak.
            cluster.selectAdmin()
                    .transferLeadership(
                            fault == Action.STOP_LEADER
                                    ? 2
                                    : cluster.getNodeIds().size());
            cycles.add(runCycle(index, fault, settings.cycleSeconds));
        }
        return SoakReport.evaluateCycles(cycles, runCycle(settings.cycleCount, Action.HANDOFF, getShortStageSeconds()));
    }

    private CycleReport runCycle(int index, Action action, int seconds) {
        RunSettings run = new RunSettings(
                (_, _) -> ClusterTarget.attachCluster(cluster, ClientProtocol.RESP),
                createWorkload(index, action, seconds),
                settings.seed + index,
                1,
                CpuAssignment.SHARED,
                /* delayed= */ false,
                /* startTime= */ null,
                _ -> {});
        try (PeakUsageSampler sampler = new PeakUsageSampler(cluster)) {
            RunReport result = Benchmark.runOnNewTarget(run, benchmark -> benchmark.runWorkload(settings.rate));
            CycleReport report = CycleReport.summarizeRun(result, sampler.getPeaks());
            progress.accept("Cycle " + (index + 1) + ": " + report.formatText());
            return report;
        }
    }

    private Workload createWorkload(int index, Action action, int seconds) {
        ArrayNode events = JsonNodeFactory.instance.arrayNode();
        events.addObject().put("at_seconds", 0.3 * seconds).put("action", action.name());
        if (action != Action.HANDOFF) {
            events.addObject().put("at_seconds", 0.4 * seconds).put("action", Action.RESTART.name());
        }
        int textSpread = TEXT_SPREADS.get(index % TEXT_SPREADS.size());
        Map<String, String> fields = Map.of(
                "duration_seconds", Integer.toString(seconds),
                "warmup_seconds", Integer.toString(index == 0 ? getShortStageSeconds() : 0),
                "namespaces", "[{\"count\":" + settings.namespaceCount + ",\"memories\":1000,\"traffic_weight\":1}]",
                "min_text_bytes", Integer.toString(MEAN_TEXT_BYTES - textSpread),
                "max_text_bytes", Integer.toString(MEAN_TEXT_BYTES + textSpread),
                "events", events.toString());
        return Workloads.loadWorkload("steady", fields, null);
    }

    /** Returns the duration of the warm-up and of the cycle with the handoff. */
    private int getShortStageSeconds() {
        return Math.min(settings.cycleSeconds, MAX_SHORT_STAGE_SECONDS);
    }
}
