package io.relaymem.engine.query;

import java.util.concurrent.Phaser;
import java.util.function.BooleanSupplier;

/** Lets other threads run the steps of one recall until {@link #finishWork}. See journal/parallel-search.md. */
public final class HelperGroup implements SharedWork {
    /** Its parties are the recall's own thread and the active helpers. It terminates when all have left. */
    private final Phaser threads = new Phaser(1);

    private final SharedWork work;
    private volatile boolean isClosed;

    public HelperGroup(SharedWork work) {
        this.work = work;
    }

    @Override
    public void runSteps(BooleanSupplier mustYield) {
        if (threads.register() < 0) {
            return;
        }
        try {
            work.runSteps(() -> isClosed || mustYield.getAsBoolean());
        } finally {
            threads.arriveAndDeregister();
        }
    }

    /** Waits until each helper has finished its step, after which none starts. The caller holds no lock, and calls it once. */
    public void finishWork() {
        isClosed = true;
        threads.awaitAdvance(threads.arriveAndDeregister());
    }
}
