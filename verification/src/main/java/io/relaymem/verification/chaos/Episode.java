package io.relaymem.verification.chaos;

import io.relaymem.api.cluster.MigrationStep;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One fault, held for {@code holdMs} and followed by {@code gapMs} without faults. {@code overlappingFault} hits one
 * more node meanwhile. {@code migrationSteps} are requested just before the fault if {@code migratesFirst}, and
 * otherwise during it. {@code seed} selects the nodes and the remaining details.
 */
record Episode(
        FaultKind fault,
        @Nullable FaultKind overlappingFault,
        int holdMs,
        int gapMs,
        List<MigrationStep> migrationSteps,
        boolean migratesFirst,
        long seed) {

    Episode withMigrationSteps(MigrationStep... steps) {
        return new Episode(fault, overlappingFault, holdMs, gapMs, List.of(steps), migratesFirst, seed);
    }
}
