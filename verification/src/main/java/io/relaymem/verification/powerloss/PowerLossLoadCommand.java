package io.relaymem.verification.powerloss;

import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.BackgroundTask;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.HandoffTiming;
import io.relaymem.verification.OutputOptions;
import io.relaymem.verification.ProgressPrinter;
import io.relaymem.verification.RunResult;
import io.relaymem.verification.check.Promise;
import io.relaymem.verification.history.EventKind;
import io.relaymem.verification.workload.WorkloadOptions;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code power-loss load} command. */
@Command(
        name = "load",
        description =
                "Starts or restarts the cluster, checks the earlier rounds, then sends load until the power is cut.")
final class PowerLossLoadCommand implements Callable<Integer> {
    private static final String READY_MESSAGE = "Ready for the power cut";

    @Mixin
    private final RoundOptions options = new RoundOptions();

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Requests per second; 0 is unthrottled (default: ${DEFAULT-VALUE}).")
    private int rate = 5000;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Selects the data and the instant within a handoff (default: random).")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(names = "--shadow", description = "Start Raft in shadow before the load, if the phase is legacy.")
    private boolean startsShadow;

    @Option(
            names = "--handoff-at",
            paramLabel = "S",
            description = "After S seconds of load, request the handoff and pause all nodes during it.")
    private @Nullable Integer handoffSeconds;

    @Option(
            names = "--timeout",
            paramLabel = "S",
            description = "Without a power cut in S seconds, kill the nodes and exit (default: ${DEFAULT-VALUE}).")
    private int timeoutSeconds = 300;

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        output.requireAtLeast("--rate", rate, 0);
        output.requireAtLeast("--timeout", timeoutSeconds, 0);
        output.requireAtLeast("--handoff-at", handoffSeconds, 0);
        ProgressPrinter progress = output.createProgressPrinter();
        try (PowerLossRound round = new PowerLossRound(
                options, WorkloadOptions.atRate(rate).withSeed(seed).withWriteFraction(0.7))) {
            if (round.hasEarlierRounds() && !verifyEarlierRounds(round)) {
                return 1;
            }
            progress.printStep("Sending load with seed " + seed + " in phase " + preparePhase(round));
            round.getRun().getWorkload().startLoad();
            round.getRun().waitForAcknowledgedWrites(500, CheckedRun.RECOVERY_TIMEOUT);
            if (handoffSeconds != null) {
                Polling.sleepMillis(handoffSeconds * 1000L);
                progress.printStep("All nodes are paused; " + pauseDuringHandoff(round.getCluster(), round.getRun()));
            }
            progress.printStep(READY_MESSAGE);
            Polling.sleepMillis(timeoutSeconds * 1000L);
            progress.printStep("No power cut within --timeout " + timeoutSeconds + "; killing the nodes");
        }
        return 0;
    }

    /** A late reply stays in the history, and must not block all later rounds; {@code verify} still fails on it. */
    private boolean verifyEarlierRounds(PowerLossRound round) {
        RunResult result = round.verifyEarlierRounds();
        output.printResult(result, Map.of());
        return result.promises().stream()
                .allMatch(promise -> promise.violationCount() == 0 || promise.promise() == Promise.ANSWER_BOUND);
    }

    private Phase preparePhase(PowerLossRound round) {
        LocalCluster cluster = round.getCluster();
        Phase phase = cluster.getAdmin(cluster.waitForLeader(CheckedRun.RECOVERY_TIMEOUT))
                .getStatus()
                .phase();
        if (phase == Phase.LEGACY && (startsShadow || handoffSeconds != null)) {
            return round.getRun()
                    .runMigrationStep(MigrationStep.START, CheckedRun.RECOVERY_TIMEOUT)
                    .phase();
        }
        if (handoffSeconds != null && phase != Phase.SHADOW) {
            throw new IllegalArgumentException("--handoff-at needs a cluster before its handoff, but the phase is "
                    + phase + "; use a new --dir and --history");
        }
        return phase;
    }

    /** A paused node issues no more writes or fsyncs, so a power cut seconds later finds the disks as they are now. */
    private String pauseDuringHandoff(LocalCluster cluster, CheckedRun run) throws IOException {
        int raftLeader = HandoffTiming.waitForRaftLeader(cluster);
        try (PreparedPause pause = new PreparedPause(cluster.getNodes());
                BackgroundTask handoff = BackgroundTask.createMigration(run, List.of(MigrationStep.HANDOFF))) {
            run.recordEvent(EventKind.PAUSE, cluster.getNodeIds(), "during the handoff");
            handoff.start();
            Phase lastPhase = HandoffTiming.waitForRandomStep(cluster, raftLeader, new SplittableRandom(seed));
            pause.pauseNodes();
            Polling.sleepMillis(200);
            return "the Raft leader last reported phase " + lastPhase + ", and the handoff request is "
                    + (handoff.isDone() ? "answered" : "unanswered");
        }
    }
}
