package io.relaymem.simulator.invariant;

import io.relaymem.simulator.cluster.Attempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;

/** A running node answers every request within one heartbeat interval of its deadline. */
final class AnswersByDeadline extends Invariant {
    private final long toleranceNanos;

    AnswersByDeadline(SimulatedCluster cluster) {
        this.toleranceNanos = cluster.getSettings().timeouts().heartbeatNanos();
    }

    @Override
    public void onPolled(SimulatedNode node) {
        long nowNanos = node.getClock().getMonotonicNanos();
        for (Attempt<?> attempt : node.getPendingAttempts()) {
            long overdueNanos = nowNanos - attempt.getDeadlineNanos();
            if (overdueNanos > toleranceNanos) {
                throw createViolation(attempt + " is unanswered " + overdueNanos + " ns after its deadline");
            }
        }
    }
}
