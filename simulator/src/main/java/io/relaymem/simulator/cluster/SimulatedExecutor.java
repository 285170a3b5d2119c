package io.relaymem.simulator.cluster;

import io.relaymem.simulator.event.SeededRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** A storage or apply thread. It runs its tasks in order, each after a random latency, while {@code canRun} holds. */
final class SimulatedExecutor implements Executor {
    private final SimulatedNode node;
    private final SeededRandom random;
    private final long latencyNanos;
    private final BooleanSupplier canRun;
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private boolean scheduled;

    SimulatedExecutor(SimulatedNode node, long latencyNanos, BooleanSupplier canRun) {
        this(node, node.getCluster().getRandom(), latencyNanos, canRun);
    }

    SimulatedExecutor(SimulatedNode node, SeededRandom random, long latencyNanos, BooleanSupplier canRun) {
        this.random = random;
        this.node = node;
        this.latencyNanos = latencyNanos;
        this.canRun = canRun;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        scheduleNextTask();
    }

    void scheduleNextTask() {
        if (!scheduled && !tasks.isEmpty()) {
            scheduled = true;
            SimulatedCluster cluster = node.getCluster();
            cluster.getEvents().scheduleEvent(random.drawDuration(latencyNanos), this::runNextTask);
        }
    }

    private void runNextTask() {
        scheduled = false;
        if (canRun.getAsBoolean()) {
            node.runProcessCode(tasks.removeFirst());
            scheduleNextTask();
        }
    }
}
