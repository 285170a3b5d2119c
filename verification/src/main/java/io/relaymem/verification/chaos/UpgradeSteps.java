package io.relaymem.verification.chaos;

import io.relaymem.admin.NodeStatus;
import io.relaymem.cluster.LocalCluster;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.verification.CheckedRun;
import io.relaymem.verification.FaultInjector;
import io.relaymem.verification.history.EventKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Moves the nodes of a chaos run from the previous release to this build, one of them back and forward again, and finalizes the
 * upgrade during a fault. The last quarter of the faults then restores disks from before the finalization.
 */
final class UpgradeSteps {
    private final LocalCluster cluster;
    private final CheckedRun run;
    private final Path releaseLauncher;
    private final RandomGenerator random;
    private final int finalizationEpisode;

    /** Each entry changes its node to the other build. */
    private final List<Integer> switchedIds;

    private final Set<Integer> upgradedIds = new HashSet<>();
    private int doneSwitchCount;

    UpgradeSteps(LocalCluster cluster, CheckedRun run, Path releaseLauncher, int episodeCount, long seed) {
        this.cluster = cluster;
        this.run = run;
        this.releaseLauncher = releaseLauncher;
        random = new SplittableRandom(seed).split();
        finalizationEpisode = 3 * episodeCount / 4;
        switchedIds = new ArrayList<>(cluster.getNodeIds());
        Collections.shuffle(switchedIds, random);
        switchedIds.add(3, switchedIds.getFirst());
        switchedIds.add(switchedIds.getFirst());
    }

    /** Runs the steps that precede the episode, and returns the actions that overlap it. */
    List<Runnable> runStepsBefore(int episodeIndex) {
        if (episodeIndex > finalizationEpisode) {
            return List.of();
        }
        while (doneSwitchCount < (episodeIndex + 1) * switchedIds.size() / (finalizationEpisode + 1)) {
            switchBuild(switchedIds.get(doneSwitchCount++));
        }
        if (episodeIndex < finalizationEpisode) {
            return List.of();
        }
        for (int nodeId : cluster.getNodeIds()) {
            NodeStatus status =
                    CheckedRun.repeatUntilSuccess(CheckedRun.RECOVERY_TIMEOUT, cluster.getAdmin(nodeId)::getStatus);
            if (status.getMaxClusterVersion() < NodeVersions.NEWEST_VERSION) {
                restartNode(nodeId);
            }
        }
        return List.of(this::finalizeUpgrade);
    }

    /** A third of the changes take effect only when a fault restarts the node, so that a crashed or replaced disk meets the other build. */
    private void switchBuild(int nodeId) {
        boolean isUpgrade = !upgradedIds.remove(nodeId) && upgradedIds.add(nodeId);
        cluster.setLauncher(nodeId, isUpgrade ? null : releaseLauncher);
        run.recordEvent(EventKind.MAINTENANCE, List.of(nodeId), isUpgrade ? "upgrade" : "downgrade");
        if (random.nextInt(3) != 0) {
            restartNode(nodeId);
        }
    }

    private void restartNode(int nodeId) {
        new FaultInjector(cluster, run).stopNode(nodeId).run();
    }

    private void finalizeUpgrade() {
        run.recordEvent(EventKind.MAINTENANCE, List.of(), "finalize-upgrade requested");
        CheckedRun.repeatUntilSuccess(
                CheckedRun.RECOVERY_TIMEOUT, () -> cluster.selectAdmin().finalizeUpgrade());
        run.recordEvent(EventKind.MAINTENANCE, List.of(), "finalize-upgrade done");
    }
}
