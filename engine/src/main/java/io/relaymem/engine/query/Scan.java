package io.relaymem.engine.query;

import io.relaymem.engine.store.Pin;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A recall's traversal of one namespace, in bounded steps. Each step runs under the shard's read lock. If there is more
 * than one, the namespace is pinned and the writer may change it between them.
 */
public abstract class Scan {
    /** Precedes the first step. The scan skips the records that expire at or before {@code timeMs}. */
    public abstract void setExpiryTimeMs(long timeMs);

    /** Continues the scan of the state at {@code index}, and returns whether it is complete. */
    public abstract boolean runStep(long namespace, long index);

    /** Runs a step after the first. */
    public boolean runPinnedStep(Pin pin) {
        return runStep(pin.getNamespace(), pin.getIndex());
    }

    /** Returns whether the last step has left records for {@link #testDeferredRecords}. */
    public boolean hasDeferredRecords() {
        return false;
    }

    /**
     * Follows each step, under the pin but without the lock. It runs the filters whose time depends on the size of the
     * records, so that no write waits for them.
     */
    public void testDeferredRecords() {}

    /** Returns the steps that other threads may run too, or null if too few remain. The caller holds no lock. */
    public @Nullable SharedWork shareWork(Pin pin) {
        return null;
    }

    /** Considers the records that the writer removed during the scan. A step may have seen some of them already. */
    public abstract void mergeRemovedRecords(LongArrayList records);

    /** Returns whether the completed scan has only prepared an index, so that the recall must begin again. */
    public boolean needsRestart() {
        return false;
    }

    /** Ends a scan that was pinned, also after an exception. */
    public void releaseResources() {}

    /** Returns the records of the result, in order. The list is reused by the next scan. */
    public abstract LongArrayList getResults();

    /** Returns the score of the result at {@code rank}, or NaN. Follows {@link #getResults}. */
    public double getScore(int rank) {
        return Double.NaN;
    }

    /** Returns the cursor of the next page, if there is one. Follows {@link #getResults}. */
    public byte @Nullable [] getNextCursor() {
        return null;
    }
}
