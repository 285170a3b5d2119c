package io.relaymem.engine.query;

import java.util.function.BooleanSupplier;

/** The steps of a long recall that other threads may take over. The recall completes with or without them. */
public interface SharedWork {
    /** Runs steps of at most a few milliseconds until none remains or {@code mustYield}. After the recall has ended, it does nothing. */
    void runSteps(BooleanSupplier mustYield);
}
