package io.relaymem.verification.chaos;

import io.relaymem.api.cluster.MigrationStep;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The cluster settings, episodes and maintenance that a seed selects, whatever the machine's speed. */
record ChaosPlan(
        int leaseMs,
        int snapshotTriggerBytes,
        int ioThreadCount,
        List<Episode> episodes,
        List<MaintenanceStep> maintenanceSteps,
        boolean usesApplyThreads) {
    private static final int MIN_EPISODE_COUNT = 4;
    private static final int ESTIMATED_NODE_START_MS = 800;

    /** This many loops give a node a dedicated replica thread and two apply threads. */
    private static final int IO_THREAD_COUNT_WITH_APPLY_THREADS = 4;

    /** A refusal can take 2 s, so a shorter isolation would give no evidence. */
    private static final int MIN_ISOLATION_MS = 2500;

    private static final List<FaultKind> WEIGHTED_FAULTS = Stream.concat(
                    Stream.of(FaultKind.values()),
                    Stream.of(FaultKind.KILL, FaultKind.PAUSE, FaultKind.REPLACE_DISK, FaultKind.REPLACE_DISK))
            .toList();

    static ChaosPlan create(long seed, int durationSeconds) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Episode> episodes = new ArrayList<>(List.of(drawEpisode(FaultKind.ISOLATE_MINORITY, random)));
        List<FaultKind> remainingFaults = new ArrayList<>();
        long plannedMs = estimateDurationMs(episodes.getFirst());
        while (episodes.size() < MIN_EPISODE_COUNT || plannedMs < durationSeconds * 1000L) {
            // Drawing without replacement gives a one-minute run every kind of fault.
            if (remainingFaults.isEmpty()) {
                remainingFaults.addAll(WEIGHTED_FAULTS);
            }
            episodes.add(drawEpisode(remainingFaults.remove(random.nextInt(remainingFaults.size())), random));
            plannedMs += estimateDurationMs(episodes.getLast());
        }
        Collections.shuffle(episodes, random);
        addMigration(episodes, random);
        return new ChaosPlan(
                random.nextInt(4) == 0 ? 4000 : 1000,
                (64 << 10) << random.nextInt(5),
                random.nextInt(1, 3),
                episodes,
                MaintenanceStep.drawSteps(episodes.size(), random),
                /* usesApplyThreads= */ seed % 2 == 0);
    }

    int selectIoThreadCount() {
        return usesApplyThreads ? IO_THREAD_COUNT_WITH_APPLY_THREADS : ioThreadCount;
    }

    private static Episode drawEpisode(FaultKind fault, RandomGenerator random) {
        FaultKind overlappingFault = null;
        if (!affectsAllNodes(fault) && random.nextInt(3) == 0) {
            overlappingFault = random.nextBoolean() ? FaultKind.KILL : FaultKind.PAUSE;
        }
        int holdMs = switch (fault) {
            case PAUSE -> random.nextInt(6) == 0 ? 8000 : random.nextInt(100, 3000);
            case ISOLATE_MINORITY -> random.nextInt(MIN_ISOLATION_MS, 4000);
            case PARTIAL_PARTITION, CUT_LINK -> random.nextInt(1000, 4000);
            case KILL, REPLACE_DISK -> random.nextInt(2000);
            case KILL_ALL, REBOOT_ALL -> 0;
        };
        // A short gap lets the next fault hit a node that is still catching up.
        int gapMs = random.nextInt(3) == 0 ? random.nextInt(300) : random.nextInt(1000, 3000);
        return new Episode(
                fault, overlappingFault, holdMs, gapMs, List.of(), random.nextInt(4) != 0, random.nextLong());
    }

    private static void addMigration(List<Episode> episodes, RandomGenerator random) {
        int count = episodes.size();
        int handoff = random.nextInt(count / 3, 2 * count / 3 + 1);
        int start = random.nextInt(handoff);
        int finalization = random.nextInt(handoff + 1, count);
        Episode first = episodes.get(start);
        episodes.set(
                start,
                random.nextBoolean()
                        ? first.withMigrationSteps(MigrationStep.START)
                        : first.withMigrationSteps(MigrationStep.START, MigrationStep.ABORT, MigrationStep.START));
        episodes.set(handoff, episodes.get(handoff).withMigrationSteps(MigrationStep.HANDOFF));
        episodes.set(finalization, episodes.get(finalization).withMigrationSteps(MigrationStep.FINALIZE));
    }

    private static boolean affectsAllNodes(FaultKind fault) {
        return fault == FaultKind.KILL_ALL || fault == FaultKind.REBOOT_ALL;
    }

    private static int estimateDurationMs(Episode episode) {
        return episode.holdMs()
                + episode.gapMs()
                + (affectsAllNodes(episode.fault()) ? 5 : 1) * ESTIMATED_NODE_START_MS;
    }
}
