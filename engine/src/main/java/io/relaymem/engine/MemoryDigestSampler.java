package io.relaymem.engine;

import io.relaymem.engine.store.EngineState;
import io.relaymem.engine.store.MemoryStore;

/**
 * Finds the digest of all memories at indexes that every node chooses alike, although the engine is never idle. The digest is a
 * sum, so the changes of finished tasks can be added up in log order. Only the submitting thread uses it.
 */
public final class MemoryDigestSampler {
    private static final long INTERVAL_MS = 250;

    /** The digest of the memories at {@code index}. */
    public record Sample(long index, long digest) {}

    private Sample latest = new Sample(0, 0);
    private long digest;
    private long intervalNumber;

    /** Returns the sample before the last applied task that began an interval of timestamps. */
    Sample getLatest() {
        return latest;
    }

    /** Precedes the first task of an idle engine, whose state can have changed without tasks. */
    void restartFrom(EngineState state) {
        digest = 0;
        for (MemoryStore memories : state.getStores()) {
            digest += memories.getDigest();
        }
    }

    /** Takes each finished task, in log order. */
    void addTask(ApplyTask task) {
        if (task.timestampMs / INTERVAL_MS != intervalNumber) {
            intervalNumber = task.timestampMs / INTERVAL_MS;
            latest = new Sample(task.previousIndex, digest);
        }
        digest += task.digestChange;
    }
}
