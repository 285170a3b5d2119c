package io.relaymem.verification;

import io.relaymem.cluster.ClusterException;
import io.relaymem.cluster.Polling;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Migration steps that run on their own thread while the caller injects a fault. */
public final class BackgroundMigration implements AutoCloseable {
    private final List<String> steps;
    private final FutureTask<Boolean> task;

    public BackgroundMigration(CheckedRun run, List<String> steps) {
        this.steps = steps;
        task = new FutureTask<>(() -> steps.forEach(step -> run.migrate(step, CheckedRun.RECOVERY_TIMEOUT)), true);
    }

    public void start() {
        Thread.ofPlatform().daemon().name("migration").start(task);
    }

    public boolean isDone() {
        return task.isDone();
    }

    public void waitUntilDone() {
        Polling.waitUntil("the migration steps " + steps, CheckedRun.RECOVERY_TIMEOUT.multipliedBy(2), task::isDone);
        if (task.state() == Future.State.FAILED) {
            throw new ClusterException(
                    "the migration steps " + steps + " failed: "
                            + task.exceptionNow().getMessage(),
                    task.exceptionNow());
        }
    }

    /** Cancels the steps that are not done. */
    @Override
    public void close() {
        task.cancel(true);
    }
}
