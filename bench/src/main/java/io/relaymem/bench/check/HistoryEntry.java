package io.relaymem.bench.check;

import java.util.List;

/** A fact that is recorded during a run and checked after it. */
sealed interface HistoryEntry {
    /** Returns any key of the namespace that the entry concerns. */
    int key();

    /** An acknowledged write; {@code present} is false for a forget. */
    record Write(int key, int revision, boolean present, long index, long acknowledgedNanos) implements HistoryEntry {}

    /**
     * A recall showed a state of {@code key} that a later write had superseded when the answer arrived.
     *
     * @param revision the revision shown, or if {@code present} is false, the key's revision when the answer arrived
     */
    record SupersededRead(int key, int revision, boolean present, long version, long sentNanos)
            implements HistoryEntry {}

    /** The write of {@code revision} had a TTL, which ends between the two times. */
    record Lifetime(int key, int revision, long earliestEndNanos, long latestEndNanos) implements HistoryEntry {}

    /**
     * An answer showed that a memory which may have a TTL was present or absent at {@code index}.
     *
     * @param revision the revision concerned, or {@link #REVISION_AT_INDEX}
     * @param nanos if {@code present}, a time before the request; otherwise the time of the answer
     */
    record Observation(int key, int revision, boolean present, long index, long nanos) implements HistoryEntry {
        static final int REVISION_AT_INDEX = 0;
    }

    /** The whole answer to a list or search; {@code argument} is that of {@link GeneratedRequest}. */
    record Sample(int key, boolean search, long argument, long index, long answeredNanos, List<Row> rows)
            implements HistoryEntry {}

    /** One memory of a sample. */
    record Row(int key, int revision, double score) {}
}
