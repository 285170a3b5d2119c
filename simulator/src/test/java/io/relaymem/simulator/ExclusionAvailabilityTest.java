package io.relaymem.simulator;

import static io.relaymem.simulator.event.EventQueue.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.script.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs the same overlapping failures with and without exclusion. {@code -Davailability.seeds=N} runs more, and prints both sides. */
class ExclusionAvailabilityTest {
    private static final List<List<Integer>> ZONES = List.of(List.of(1, 2), List.of(3, 4), List.of(5));
    private static final long STEP_MS = 250;

    private record Failure(List<Integer> nodeIds, CrashKind kind, long startMs, long endMs) {}

    private record Outage(long withExclusionMs, long withoutExclusionMs) {}

    @Test
    void exclusionShortensOutagesBesideADeadMachine() {
        List<Outage> outages = compareOutages(
                Integer.getInteger("availability.rebootPercent", 50),
                Boolean.parseBoolean(System.getProperty("availability.deadNode", "true")));

        assertThat(outages.stream().mapToLong(Outage::withExclusionMs).sum())
                .isLessThan(
                        outages.stream().mapToLong(Outage::withoutExclusionMs).sum());
    }

    private static List<Outage> compareOutages(int rebootPercent, boolean hasDeadNode) {
        ClusterSettings settings = ClusterSettings.DEFAULT;
        ClusterSettings withoutExclusion =
                settings.withTimeouts(settings.timeouts().withExclusionNanos(Long.MAX_VALUE));
        List<Outage> outages = LongStream.range(0, Long.getLong("availability.seeds", 6))
                .parallel()
                .mapToObj(seed -> drawFailures(new SplittableRandom(seed), rebootPercent, hasDeadNode))
                .map(failures ->
                        new Outage(measureOutageMs(settings, failures), measureOutageMs(withoutExclusion, failures)))
                .toList();
        System.out.printf(
                "mean outage: %.0f ms with exclusion, %.0f ms without; over 2 s shorter in %d runs and longer in %d, of %d%n",
                outages.stream().mapToLong(Outage::withExclusionMs).average().orElseThrow(),
                outages.stream().mapToLong(Outage::withoutExclusionMs).average().orElseThrow(),
                outages.stream()
                        .filter(outage -> outage.withoutExclusionMs - outage.withExclusionMs > 2_000)
                        .count(),
                outages.stream()
                        .filter(outage -> outage.withExclusionMs - outage.withoutExclusionMs > 2_000)
                        .count(),
                outages.size());
        return outages;
    }

    /** Three failures of a node or a zone begin within 2 minutes, and last 10 s to 5 minutes, uniformly in the logarithm. With a dead node, the first lasts from the start for 10 minutes. */
    private static List<Failure> drawFailures(SplittableRandom random, int rebootPercent, boolean hasDeadNode) {
        List<Failure> failures = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            long startMs = random.nextLong(120_000);
            failures.add(new Failure(
                    random.nextBoolean() ? ZONES.get(random.nextInt(ZONES.size())) : List.of(random.nextInt(1, 6)),
                    random.nextInt(100) < rebootPercent ? CrashKind.REBOOT : CrashKind.PROCESS,
                    startMs,
                    startMs + (long) (10_000 * Math.pow(30, random.nextDouble()))));
        }
        if (hasDeadNode) {
            failures.set(0, new Failure(List.of(random.nextInt(1, 6)), CrashKind.REBOOT, 0, 600_000));
        }
        return failures;
    }

    private static long measureOutageMs(ClusterSettings settings, List<Failure> failures) {
        try (Script script = new Script(settings, 1)) {
            script.enterRaftPhase(1);
            script.allowElections();
            long lastEndMs = failures.stream().mapToLong(Failure::endMs).max().orElseThrow();
            long outageMs = 0;
            for (long nowMs = 0; nowMs < lastEndMs + 10_000; nowMs += STEP_MS) {
                applyFailures(script, failures, nowMs);
                script.runFor(STEP_MS * MILLISECOND);
                boolean acceptsWrites = script.getCluster().getNodes().stream()
                        .anyMatch(node -> node.isRunning() && node.getView().acceptsWrites());
                outageMs += acceptsWrites ? 0 : STEP_MS;
            }
            return outageMs;
        }
    }

    private static void applyFailures(Script script, List<Failure> failures, long nowMs) {
        script.getCluster().getNodes().forEach(node -> {
            List<Failure> active = failures.stream()
                    .filter(failure ->
                            failure.nodeIds.contains(node.getId()) && failure.startMs <= nowMs && nowMs < failure.endMs)
                    .toList();
            active.stream()
                    .filter(failure -> nowMs - failure.startMs < STEP_MS)
                    .forEach(failure -> node.crashProcess(failure.kind));
            if (active.isEmpty()) {
                node.startProcess();
            }
        });
    }
}
