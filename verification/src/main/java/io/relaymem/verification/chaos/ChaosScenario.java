package io.relaymem.verification.chaos;

import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.verification.BackgroundTask;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.FaultInjector;
import io.relaymem.verification.HandoffTiming;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Executes a {@link ChaosPlan}: faults on the calling thread, and migration and maintenance steps beside them. */
final class ChaosScenario {
    private static final int EPISODES_PER_STARVATION = 4;

    /** Long enough for a leader to resign. */
    private static final long STARVATION_MS = 3000;

    private final LocalCluster cluster;
    private final CheckedRun run;
    private final FaultInjector faults;
    private final ClientPartitions clientPartitions;
    private final DiskFaults disks;
    private final MaintenanceActions maintenance;

    ChaosScenario(LocalCluster cluster, CheckedRun run, Backups backups) {
        this.cluster = cluster;
        this.run = run;
        faults = new FaultInjector(cluster, run);
        clientPartitions = new ClientPartitions(cluster.getNodeIds(), run);
        disks = new DiskFaults(cluster, run);
        maintenance = new MaintenanceActions(cluster, run, disks, backups);
    }

    /** {@code runStepsBefore} gets each episode's index before it, and returns further actions that overlap it. */
    void runPlan(ChaosPlan plan, IntFunction<List<Runnable>> runStepsBefore) {
        run.waitForAcknowledgedWrites(200, CheckedRun.RECOVERY_TIMEOUT);
        for (int nodeId : cluster.getNodeIds()) {
            Runnable resume = faults.pauseNodes(List.of(nodeId));
            disks.saveCopy(nodeId);
            resume.run();
        }
        for (int index = 0; index < plan.episodes().size(); index++) {
            List<Runnable> overlappingActions = new ArrayList<>(runStepsBefore.apply(index));
            overlappingActions.addAll(runMaintenanceBefore(index, plan.maintenanceSteps()));
            try (BackgroundTask task = new BackgroundTask(
                    "the maintenance during episode " + index, () -> overlappingActions.forEach(Runnable::run))) {
                runEpisode(plan.episodes().get(index), task);
            }
            // Between the episodes, so that a seed keeps its plan.
            if (index % EPISODES_PER_STARVATION == EPISODES_PER_STARVATION - 1) {
                faults.starveNode(run.getWorkload().getLeaderId(), STARVATION_MS);
            }
        }
    }

    /** Runs the steps that precede the episode, and returns the prepared actions of those that overlap it. */
    private List<Runnable> runMaintenanceBefore(int episodeIndex, List<MaintenanceStep> steps) {
        List<Runnable> overlappingActions = new ArrayList<>();
        for (MaintenanceStep step : steps) {
            if (step.episodeIndex() == episodeIndex) {
                Deque<Integer> targets =
                        drawTargets(run.getWorkload().getLeaderId(), new SplittableRandom(step.seed()));
                Runnable action = maintenance.prepareAction(step.kind(), targets.getFirst(), targets.getLast());
                if (step.overlapsFault()) {
                    overlappingActions.add(action);
                } else {
                    action.run();
                }
            }
        }
        return overlappingActions;
    }

    private void runEpisode(Episode episode, BackgroundTask overlappingMaintenance) {
        RandomGenerator random = new SplittableRandom(episode.seed());
        if (episode.fault() == FaultKind.REPLACE_DISK || episode.fault() == FaultKind.REBOOT_ALL) {
            disks.waitUntilAllCurrent();
        }
        boolean targetsHandoff =
                episode.migratesFirst() && episode.migrationSteps().contains(MigrationStep.HANDOFF);
        int raftLeader = targetsHandoff ? HandoffTiming.waitForRaftLeader(cluster) : 0;
        // The lease holder takes over from raftLeader and coordinates the handoff, so it is the usual target.
        Deque<Integer> targets = drawTargets(
                targetsHandoff && random.nextInt(3) == 0
                        ? raftLeader
                        : run.getWorkload().getLeaderId(),
                random);
        try (BackgroundTask migration = BackgroundTask.createMigration(run, episode.migrationSteps())) {
            overlappingMaintenance.start();
            if (episode.migratesFirst()) {
                migration.start();
            }
            if (targetsHandoff) {
                HandoffTiming.waitForRandomStep(cluster, raftLeader, random);
            }
            int minorityCount = random.nextInt(1, 3);
            List<Integer> firstTargets = targets.stream().limit(minorityCount).toList();
            Runnable repair = injectFault(episode.fault(), targets, minorityCount, random);
            if (!episode.migratesFirst()) {
                migration.start();
            }
            Runnable reconnectClients = clientPartitions.separateClients(firstTargets, episode.seed());
            holdAndRepair(episode, repair, targets, random);
            reconnectClients.run();
            migration.waitUntilDone();
            overlappingMaintenance.waitUntilDone();
        }
        Polling.sleepMillis(episode.gapMs());
    }

    private void holdAndRepair(Episode episode, Runnable repair, Deque<Integer> targets, RandomGenerator random) {
        List<Runnable> repairs = new ArrayList<>(List.of(repair));
        int overlapDelayMs = random.nextInt(episode.holdMs() + 1);
        Polling.sleepMillis(overlapDelayMs);
        if (episode.overlappingFault() != null) {
            repairs.add(injectFault(episode.overlappingFault(), targets, 1, random));
        }
        Polling.sleepMillis(episode.holdMs() - overlapDelayMs);
        Collections.shuffle(repairs, random);
        repairs.removeFirst().run();
        for (Runnable secondRepair : repairs) {
            Polling.sleepMillis(random.nextInt(1500));
            secondRepair.run();
        }
    }

    /** Returns all node ids in random order, usually with {@code leaderId} first. */
    private Deque<Integer> drawTargets(int leaderId, RandomGenerator random) {
        List<Integer> nodeIds = new ArrayList<>(cluster.getNodeIds());
        Collections.shuffle(nodeIds, random);
        if (random.nextInt(4) != 0) {
            Collections.swap(nodeIds, 0, nodeIds.indexOf(leaderId));
        }
        return new ArrayDeque<>(nodeIds);
    }

    /** Injects a fault into the first nodes of {@code targets}, removes those, and returns the repair. */
    private Runnable injectFault(FaultKind kind, Deque<Integer> targets, int minorityCount, RandomGenerator random) {
        return switch (kind) {
            case KILL -> killNodes(takeNodes(targets, minorityCount), stopped -> disks.saveCopy(stopped.getFirst()));
            case KILL_ALL -> killNodes(takeNodes(targets, targets.size()), stopped -> stopped.forEach(disks::saveCopy));
            case REBOOT_ALL -> killNodes(takeNodes(targets, targets.size()), disks::removeWitnesses);
            case REPLACE_DISK ->
                killNodes(takeNodes(targets, minorityCount), stopped -> disks.replaceDisks(stopped, random));
            case PAUSE -> faults.pauseNodes(takeNodes(targets, minorityCount));
            case ISOLATE_MINORITY -> faults.isolateMinority(takeNodes(targets, minorityCount));
            case PARTIAL_PARTITION ->
                faults.cutLinks(takeNodes(targets, minorityCount), takeNodes(targets, targets.size() - 1));
            case CUT_LINK -> faults.cutLinks(takeNodes(targets, 1), takeNodes(targets, 1));
        };
    }

    private Runnable killNodes(List<Integer> nodeIds, Consumer<List<Integer>> diskAction) {
        Runnable restart = faults.killNodes(nodeIds);
        diskAction.accept(nodeIds);
        return restart;
    }

    private static List<Integer> takeNodes(Deque<Integer> targets, int count) {
        return Stream.generate(targets::removeFirst).limit(count).toList();
    }
}
