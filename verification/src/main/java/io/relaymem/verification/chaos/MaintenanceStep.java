package io.relaymem.verification.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * An operator's action. It ends just before the fault of the episode at {@code episodeIndex} or, if {@code
 * overlapsFault}, starts just before it and is repeated until it succeeds. {@code seed} selects the nodes.
 */
record MaintenanceStep(Kind kind, int episodeIndex, boolean overlapsFault, long seed) {
    /** The action. */
    enum Kind {
        TRANSFER_LEADER,
        STOP_GRACEFULLY,
        REPLACE_MACHINE,
        COMPACT,
        BACK_UP;

        /** An action that ends and starts a process cannot overlap a fault, which may do so to the same process. */
        boolean canOverlapFault() {
            return this != STOP_GRACEFULLY && this != REPLACE_MACHINE;
        }
    }

    /** Draws each kind once without an overlap, and more steps up to one for every two episodes. */
    static List<MaintenanceStep> drawSteps(int episodeCount, RandomGenerator random) {
        Kind[] kinds = Kind.values();
        List<MaintenanceStep> steps = new ArrayList<>();
        for (int i = 0; i < Math.max(kinds.length, episodeCount / 2); i++) {
            Kind kind = kinds[i % kinds.length];
            boolean overlapsFault = i >= kinds.length && kind.canOverlapFault() && random.nextInt(4) != 0;
            steps.add(new MaintenanceStep(kind, random.nextInt(episodeCount), overlapsFault, random.nextLong()));
        }
        return steps;
    }
}
