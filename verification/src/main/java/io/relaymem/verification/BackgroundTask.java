package io.relaymem.verification;

import io.relaymem.admin.ClusterException;
import io.relaymem.admin.support.Polling;
import io.relaymem.api.cluster.MigrationStep;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** An action that runs on its own thread while the caller injects a fault. */
public final class BackgroundTask implements AutoCloseable {
    private final String description;
    private final FutureTask<Boolean> task;

    public BackgroundTask(String description, Runnable action) {
        this.description = description;
        task = new FutureTask<>(action, true);
    }

    public static BackgroundTask createMigration(CheckedRun run, List<MigrationStep> steps) {
        return new BackgroundTask(
                "the migration steps " + steps,
                () -> steps.forEach(step -> run.runMigrationStep(step, CheckedRun.RECOVERY_TIMEOUT)));
    }

    public void start() {
        Thread.ofPlatform().daemon().name("background-task").start(task);
    }

    public boolean isDone() {
        return task.isDone();
    }

    public void waitUntilDone() {
        Polling.waitUntil(description, CheckedRun.RECOVERY_TIMEOUT.multipliedBy(2), task::isDone);
        if (task.state() == Future.State.FAILED) {
            throw new ClusterException(
                    description + " failed: " + task.exceptionNow().getMessage(), task.exceptionNow());
        }
    }

    /** Interrupts the action unless it is done. */
    @Override
    public void close() {
        task.cancel(true);
    }
}
