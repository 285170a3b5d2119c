package io.relaymem.simulator.random;

import io.relaymem.simulator.cluster.SimulatedBackup;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedRestore;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.script.BackupSteps;
import io.relaymem.simulator.script.LivenessCheck;
import io.relaymem.simulator.script.Script;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Continues a run through two restores: the second of the same backup, or of one that the restored cluster made. */
final class RandomRestores {
    /** Differs from every injected clock offset, because two restores at one clock reading are only probably disjoint. */
    private static final long SECOND_RESTORE_DELAY_NANOS = Duration.ofHours(5).toNanos();

    private final Consumer<SimulatedCluster> observerInstaller;
    private final Predicate<Script> schedule;

    /** {@code schedule} runs a new cluster, and returns whether it ends with a quorum. */
    RandomRestores(Consumer<SimulatedCluster> observerInstaller, Predicate<Script> schedule) {
        this.observerInstaller = observerInstaller;
        this.schedule = schedule;
    }

    /** {@code source} has no fault. */
    void runRestores(Script source) {
        SimulatedBackup backup = createOutdatedBackup(source);
        try (Script first = restoreCluster(source, backup, EventQueue.SECOND)) {
            if (schedule.test(first) && first.getCluster().getRandom().nextBoolean()) {
                backup = createOutdatedBackup(first);
            }
            try (Script second = restoreCluster(first, backup, SECOND_RESTORE_DELAY_NANOS)) {
                var _ = schedule.test(second);
            }
        }
    }

    private static SimulatedBackup createOutdatedBackup(Script script) {
        SimulatedCluster cluster = script.getCluster();
        SimulatedBackup backup = BackupSteps.createBackup(
                script, cluster.getRandom().drawElement(cluster.getNodes()).getId());
        new LivenessCheck(script).requireProgress();
        return backup;
    }

    private Script restoreCluster(Script previous, SimulatedBackup backup, long delayNanos) {
        SimulatedRestore restore = SimulatedRestore.createAfter(previous.getCluster(), backup, delayNanos);
        SimulatedCluster cluster = new SimulatedCluster(
                previous.getCluster().getSettings(), previous.getCluster().getRandom());
        cluster.restoreBackup(restore);
        observerInstaller.accept(cluster);
        cluster.addObserver(new RestoreActivity(cluster, restore));
        cluster.reportAction("new cluster from the backup of index "
                + backup.history().getLast().index());
        return new Script(cluster);
    }
}
