package io.relaymem.simulator.cluster;

import io.relaymem.server.core.ApplyThreads;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The apply threads of one process. Their number, step size and latencies come from their own random stream. */
final class SimulatedApplyThreads {
    private final List<SimulatedExecutor> threads;
    private final int stepBytes;
    private final int maxInlineBytes;

    SimulatedApplyThreads(SimulatedNode node, SeededRandom random, BooleanSupplier canRun) {
        // The other nodes leave everything to their threads, so that a scenario can stall their applying.
        maxInlineBytes = node.getNodeId() == 3 ? 8_000 : 0;
        stepBytes = random.drawChoice(1, 1_000, 32_000);
        // A thread with small steps needs many of them.
        long latencyNanos = random.drawChoice(5, 50, stepBytes == 1 ? 100 : 2_000) * EventQueue.MICROSECOND;
        threads = Stream.generate(() -> new SimulatedExecutor(node, random, latencyNanos, canRun))
                .limit(random.nextInt(1, 4))
                .toList();
    }

    ApplyThreads toPort() {
        return new ApplyThreads(threads, stepBytes, /* stepsPerTask= */ 1, maxInlineBytes, _ -> {});
    }

    void resumeThreads() {
        threads.forEach(SimulatedExecutor::scheduleNextTask);
    }
}
