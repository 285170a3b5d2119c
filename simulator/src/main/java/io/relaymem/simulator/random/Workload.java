package io.relaymem.simulator.random;

import io.relaymem.api.WriteRequest;
import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import io.relaymem.consensus.request.WriteOutcome;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.cluster.WriteAttempt;
import io.relaymem.simulator.event.EventQueue;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.network.NodeMasks;
import java.util.List;
import java.util.function.Consumer;

/** The clients and the operator. A client repeats a write under the same request id until it has a result. */
final class Workload {
    private static final int MAX_ATTEMPT_COUNT = 4;

    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final RequestGenerator requests;
    private final Schedule schedule;
    private final Phase targetPhase;

    private Consumer<SimulatedNode> operator = this::submitMigrationCommand;
    private int unreachableMask;

    Workload(SimulatedCluster cluster, Schedule schedule) {
        this.cluster = cluster;
        this.random = cluster.getRandom();
        this.requests = new RequestGenerator(cluster);
        this.schedule = schedule;
        this.targetPhase = random.drawElement(List.of(
                Phase.LEGACY,
                Phase.SHADOW,
                Phase.RAFT,
                Phase.RAFT,
                Phase.RAFT,
                Phase.FINALIZED,
                Phase.FINALIZED,
                Phase.FINALIZED));
    }

    RequestGenerator getRequests() {
        return requests;
    }

    /** Sends one write, or several at once as a pipelined connection does. */
    void submitWrites(SimulatedNode node) {
        boolean forwardable = random.nextBoolean();
        for (int count = random.drawChoice(1, 1, 1, 3); count > 0; count--) {
            submitAttempt(node.getId(), requests.drawWrite(), forwardable, MAX_ATTEMPT_COUNT);
        }
    }

    void submitRecall(SimulatedNode node) {
        cluster.submitRecall(node.getId(), requests.drawRecall(requests.drawNamespace()));
    }

    /** Clients cannot reach the machines in {@code mask}, and ask another one to forward their writes. */
    void setUnreachableMask(int mask) {
        unreachableMask = mask;
    }

    /** Sends the step that leads from the node's phase towards the run's target, or a command that races with it. */
    void setOperator(Consumer<SimulatedNode> value) {
        operator = value;
    }

    void submitOperatorCommand(SimulatedNode node) {
        operator.accept(node);
    }

    private void submitMigrationCommand(SimulatedNode node) {
        if (!node.isRunning()) {
            return;
        }
        Phase phase = node.getState().getRecordedPhase();
        if (random.drawEvent(100)) {
            cluster.submitMigration(node.getId(), null);
        } else if (random.drawEvent(targetPhase == Phase.LEGACY ? 30 : 200)) {
            cluster.submitMigration(node.getId(), random.drawElement(List.of(MigrationStep.values())));
        } else if (phase.compareTo(targetPhase) < 0) {
            // Without the preparation, which can fail, the layers usually have different leaders.
            if (node.getId() % 2 == 0) {
                cluster.submitPreparedMigration(node.getId(), getNextStep(phase));
            } else {
                cluster.submitMigration(node.getId(), getNextStep(phase));
            }
            if (random.drawEvent(150)) {
                cluster.submitMigration(schedule.drawNode().getId(), MigrationStep.ABORT);
            }
        }
    }

    private static MigrationStep getNextStep(Phase phase) {
        return switch (phase) {
            case UNKNOWN, LEGACY -> MigrationStep.START;
            case SHADOW, SEALING -> MigrationStep.HANDOFF;
            case RAFT, FINALIZED -> MigrationStep.FINALIZE;
        };
    }

    private void submitAttempt(int nodeId, WriteRequest request, boolean forwardable, int remainingCount) {
        if (NodeMasks.containsNode(unreachableMask, nodeId)) {
            submitAttempt(schedule.drawNode().getId(), request, true, remainingCount);
            return;
        }
        WriteAttempt attempt = cluster.submitWrite(nodeId, request, forwardable);
        attempt.runWhenFinished(() -> {
            if (attempt.isAcknowledged()) {
                // Directly after an acknowledgement, another node is most likely to be behind.
                cluster.submitRecall(schedule.drawNode().getId(), requests.drawRecall(request.namespace()));
            } else if (remainingCount > 1) {
                int nextId = attempt.getOutcome() instanceof WriteOutcome.Redirected(int leader)
                        ? leader
                        : schedule.drawNode().getId();
                schedule.runLater(
                        random.drawDuration(10 * EventQueue.MILLISECOND),
                        () -> submitAttempt(nextId, request, forwardable, remainingCount - 1));
            }
        });
    }
}
