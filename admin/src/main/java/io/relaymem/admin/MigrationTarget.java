package io.relaymem.admin;

import io.relaymem.api.cluster.MigrationStep;
import io.relaymem.api.cluster.Phase;
import java.util.List;
import java.util.Map;

/** A node, or a whole cluster, that takes migration commands. */
public interface MigrationTarget {
    /** Runs {@code step}, and returns the status of the answering node once it is done. */
    NodeStatus migrate(MigrationStep step);

    /** Compares the state digests of all nodes at one index. */
    DigestReport checkDigests();

    /** Returns the steps that lead forward from {@code currentPhase} to {@code targetPhase}. */
    static List<MigrationStep> listSteps(Phase currentPhase, Phase targetPhase) {
        Map<Phase, MigrationStep> stepByResult = Map.of(
                Phase.SHADOW,
                MigrationStep.START,
                Phase.RAFT,
                MigrationStep.HANDOFF,
                Phase.FINALIZED,
                MigrationStep.FINALIZE);
        return stepByResult.keySet().stream()
                .sorted()
                .filter(phase -> phase.compareTo(currentPhase) > 0 && phase.compareTo(targetPhase) <= 0)
                .map(stepByResult::get)
                .toList();
    }
}
