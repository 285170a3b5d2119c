package io.relaymem.simulator.random;

import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.simulator.cluster.ClusterSettings;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.coverage.Coverage;
import io.relaymem.simulator.coverage.CoverageRecorder;
import io.relaymem.simulator.coverage.ProbeCoverage;
import io.relaymem.simulator.coverage.RareState;
import io.relaymem.simulator.coverage.RequestIdCoverage;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.script.Script;
import io.relaymem.simulator.trace.TraceHash;
import io.relaymem.simulator.trace.TracePrinter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The run of one seed: random settings, a scripted prefix, coarse or timed faults or both, and the liveness check. */
public final class RandomRun {
    /** Prime, so that the seeds with restores include those of every other kind. */
    private static final int RESTORE_SEED_INTERVAL = 23;

    /** Of this many seeds, four start at cluster version 1, and three of those are upgraded under faults. */
    private static final int VERSION_SEED_INTERVAL = 11;

    /** In five of this many seeds, the disks have 4 KiB to 1 MiB for the entries of lagging peers. */
    private static final int RETENTION_SEED_INTERVAL = 17;

    private static final int CONNECTION_SEED_INTERVAL = 199;
    private static final int MOVE_SEED_INTERVAL = 97;
    private static final int MEMBERSHIP_SEED_INTERVAL = 19;
    private static final int EXCLUSION_SEED_INTERVAL = 29;

    /** Four of this many seeds have gray faults. */
    private static final int GRAY_SEED_INTERVAL = 37;

    /** Five of this many seeds send refreshes, if they start at the newest cluster version. */
    private static final int REFRESH_SEED_INTERVAL = 41;

    /** What a run did. {@code failure} is null if it passed. */
    public record Result(
            long seed,
            @Nullable Throwable failure,
            long traceHash,
            long eventCount,
            long simulatedNanos,
            Coverage coverage) {}

    private RandomRun() {}

    public static Result runSeed(long seed) {
        return runSeed(seed, null);
    }

    /** Runs {@code seed}. {@code traceOutput}, if given, receives each line of the trace and does not change the run. */
    public static Result runSeed(long seed, @Nullable Consumer<String> traceOutput) {
        SeededRandom random = new SeededRandom(seed);
        ClusterSettings settings = RandomSettings.drawSettings(random)
                .withInitialVersion(
                        Math.floorMod(seed, VERSION_SEED_INTERVAL) < 4
                                ? NodeVersions.FIRST_VERSION
                                : NodeVersions.NEWEST_VERSION);
        try (SimulatedCluster cluster = new SimulatedCluster(settings, random)) {
            if (traceOutput != null) {
                traceOutput.accept(cluster.getSettings().toString());
                cluster.addObserver(new TracePrinter(cluster, traceOutput));
            }
            TraceHash traceHash = new TraceHash(cluster);
            Coverage coverage = new Coverage();
            cluster.addObserver(traceHash);
            cluster.addObserver(new CoverageRecorder(cluster, coverage));
            cluster.addObserver(new RequestIdCoverage(coverage));
            cluster.addObserver(new ProbeCoverage(coverage));
            Throwable failure = null;
            try {
                ClockFaults clockFaults = new ClockFaults(cluster, seed);
                clockFaults.startSteps();
                if (hasApplyThreads(seed)) {
                    cluster.enableApplyThreads(new SeededRandom(Long.reverse(seed)));
                }
                if (Math.floorMod(seed, RETENTION_SEED_INTERVAL) < RETENTION_SEED_INTERVAL / 3) {
                    cluster.getNodes()
                            .forEach(node -> node.getDisk()
                                    .setFreeBytes(1L << (12 + Math.floorMod(seed, RETENTION_SEED_INTERVAL) * 2)));
                }
                Script script = new Script(cluster);
                boolean hadQuorum = runSchedule(script, clockFaults, seed);
                coverage.recordState(hadQuorum ? RareState.LIVENESS_CHECKED : RareState.NO_QUORUM_LEFT);
                if (hadQuorum && Math.floorMod(seed, RESTORE_SEED_INTERVAL) == 0) {
                    Consumer<SimulatedCluster> observerInstaller = restored -> {
                        if (traceOutput != null) {
                            restored.addObserver(new TracePrinter(restored, traceOutput));
                        }
                        restored.addObserver(traceHash);
                        restored.addObserver(new CoverageRecorder(restored, coverage));
                    };
                    new RandomRestores(
                                    observerInstaller,
                                    restored ->
                                            runSchedule(restored, new ClockFaults(restored.getCluster(), seed), seed))
                            .runRestores(script);
                }
                Consumer<SimulatedCluster> tracer = further -> {
                    if (traceOutput != null) {
                        further.addObserver(new TracePrinter(further, traceOutput));
                    }
                    further.addObserver(traceHash);
                };
                if (Math.floorMod(seed, CONNECTION_SEED_INTERVAL) == 0) {
                    RandomConnections.runSeed(seed, tracer);
                }
                if (Math.floorMod(seed, MEMBERSHIP_SEED_INTERVAL) == 0) {
                    MembershipRun.runSeed(seed, tracer);
                }
                if (Math.floorMod(seed, EXCLUSION_SEED_INTERVAL) == 0) {
                    var _ = ExclusionRun.runSeed(seed, tracer);
                }
                if (Math.floorMod(seed, MOVE_SEED_INTERVAL) == 0) {
                    var _ = RandomMoves.runSeed(seed, tracer);
                }
            } catch (RuntimeException | AssertionError error) {
                failure = error;
            }
            EventQueue events = cluster.getEvents();
            return new Result(
                    seed, failure, traceHash.getValue(), events.getEventCount(), events.getNowNanos(), coverage);
        }
    }

    /** Decided by the number instead of a draw, so that these faults do not change the runs of other seeds. */
    private static boolean hasMaintenanceFaults(long seed) {
        return Math.floorMod(seed, 10) == 8;
    }

    /** The modulus is prime, so that these seeds include those of every other kind. */
    private static boolean hasApplyThreads(long seed) {
        return Math.floorMod(seed, 13) < 5;
    }

    private static boolean runSchedule(Script script, ClockFaults clockFaults, long seed) {
        SeededRandom random = script.getCluster().getRandom();
        long electionNanos = script.getCluster().getSettings().timeouts().electionNanos();
        RandomActivity activity = new RandomActivity(script);
        script.getCluster().addObserver(new RandomProbes(script.getCluster(), seed));
        if (hasMaintenanceFaults(seed)) {
            activity.enableMaintenanceFaults();
        }
        if (Math.floorMod(seed, VERSION_SEED_INTERVAL) < 3) {
            activity.enableUpgradeFaults();
        }
        if (Math.floorMod(seed, GRAY_SEED_INTERVAL) < 4) {
            activity.enableGrayFaults();
        }
        if (Math.floorMod(seed, REFRESH_SEED_INTERVAL) < 5
                && script.getCluster().getSettings().initialVersion() == NodeVersions.NEWEST_VERSION) {
            activity.enableRefreshes();
        }
        if (Math.floorMod(seed, 3) == 1) {
            activity.enableRequestIdFaults(seed);
        }
        if (Math.floorMod(seed, 50) == 26 && script.getCluster().getRestore() == null) {
            activity.runDigestDifferencePrefix();
        } else {
            if (Math.floorMod(seed, 7) == 3) {
                activity.enableHostFaults(seed);
            }
            if (script.getCluster().getFenceEntry() == null) {
                activity.runRandomPrefix();
            }
        }
        if (Math.floorMod(seed, 10) == 3) {
            activity.startMassExpiry(new SeededRandom(~seed));
        }
        if (Math.floorMod(seed, 31) == 0) {
            activity.startBusyPhases();
        }
        int coarsePercent = random.drawChoice(0, 0, 50, 100, 100);
        int lengthFactor = random.drawEvent(20) ? 5 : 1;
        if (coarsePercent > 0) {
            if (random.nextBoolean()) {
                script.getNetwork().setFaults(RandomSettings.drawNetworkFaults(random));
            }
            activity.runCoarseFaults(lengthFactor * 40 * coarsePercent / 100);
        }
        if (coarsePercent < 100) {
            activity.runTimedFaults(electionNanos * lengthFactor * 20 * (100 - coarsePercent) / 100);
        }
        clockFaults.stopSteps();
        return activity.checkLiveness();
    }
}
