package io.relaymem.simulator.random;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.consensus.Replica;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;
import io.relaymem.simulator.cluster.CrashKind;
import io.relaymem.simulator.cluster.MigrationAttempt;
import io.relaymem.simulator.cluster.SimulatedCluster;
import io.relaymem.simulator.cluster.SimulatedNode;
import io.relaymem.simulator.event.SeededRandom;
import io.relaymem.simulator.script.LivenessCheck;
import io.relaymem.simulator.script.Script;
import java.util.List;

/** Gives one machine a different digest, which a check finds before the run's faults. It ends only after them. */
final class DigestDifference {
    private final Script script;
    private final SimulatedCluster cluster;
    private final Schedule schedule;

    DigestDifference(Script script, Schedule schedule) {
        this.script = script;
        this.cluster = script.getCluster();
        this.schedule = schedule;
    }

    /** Finds the difference in the phase legacy or shadow, and then restarts a random group of nodes. */
    void runPrefix() {
        SeededRandom random = cluster.getRandom();
        SimulatedNode raftLeader = schedule.drawNode();
        SimulatedNode differing = schedule.drawNode();
        differing.setDigestDiverged(true);
        if (random.nextBoolean()) {
            script.enterShadowPhase(schedule.drawNode().getId(), raftLeader.getId());
        } else {
            script.enterLegacyPhase(schedule.drawNode().getId());
        }
        MigrationAttempt check = cluster.submitMigration(schedule.drawNode().getId(), null);
        if (raftLeader.equals(differing) || differing.isLeader(Layer.LEGACY)) {
            // The differing node resigns, and cannot be elected.
            script.allowElections();
        } else {
            script.runUntil(
                    "Raft is enabled", () -> raftLeader.getState().getApplied().isRaftEnabled());
            script.electLeader(raftLeader.getId(), Layer.RAFT);
        }
        script.waitForAnswer(check);
        for (int nodeId : schedule.drawGroup(
                schedule.drawNode(), 1 + random.nextInt(cluster.getNodes().size()))) {
            cluster.getNode(nodeId).restartProcess(CrashKind.PROCESS);
        }
    }

    /** Attempts the handoff after the faults have ended, and then lets a check resolve the difference. */
    void resolveDifference(LivenessCheck check) {
        for (MigrationStep step : List.of(MigrationStep.START, MigrationStep.HANDOFF)) {
            script.waitForAnswer(cluster.submitMigration(schedule.drawNode().getId(), step));
        }
        cluster.getNodes().stream().filter(SimulatedNode::isDigestDiverged).forEach(this::endDifference);
        check.requireEqualDigests(cluster.getNodes());
        check.requireProgress();
    }

    /** If a disk fault has left committed entries only in the differing snapshot, only an operator may decide to use it. */
    private void endDifference(SimulatedNode differing) {
        differing.setDigestDiverged(false);
        Position base = differing.getState().getLog(Layer.LEGACY).getBase();
        if (cluster.getNodes().stream()
                .noneMatch(node ->
                        !node.equals(differing) && node.getState().getEnd().isAtLeast(base))) {
            differing.callReplica(Replica::declareCurrent);
        }
    }
}
