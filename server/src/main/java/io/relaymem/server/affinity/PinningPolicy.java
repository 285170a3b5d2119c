package io.relaymem.server.affinity;

import java.util.random.RandomGenerator;

/** Decides, from one thread's scheduler statistics alone, whether it should stay on its current CPU. */
final class PinningPolicy {
    private static final double PIN_DEMAND = 0.35;
    private static final double RELEASE_DEMAND = 0.15;

    /** Waiting for this fraction of the time means that another busy thread shares the CPU. */
    private static final double CONTENDED_WAIT = 0.2;

    private final RandomGenerator random;
    private boolean pinned;
    private boolean wasContended;

    PinningPolicy(RandomGenerator random) {
        this.random = random;
    }

    boolean isPinned() {
        return pinned;
    }

    /** Takes the fractions of the last interval in which the thread ran, and in which it waited for a CPU. */
    void recordInterval(double runFraction, double waitFraction) {
        double demand = runFraction + waitFraction;
        boolean contended = waitFraction > CONTENDED_WAIT;
        if (!pinned) {
            pinned = demand > PIN_DEMAND && !contended;
        } else if (demand < RELEASE_DEMAND || (contended && wasContended && random.nextBoolean())) {
            // At random, so that only one of two threads that are pinned to the same CPU leaves it.
            pinned = false;
        }
        wasContended = contended;
    }
}
