package io.relaymem.consensus.request;

import java.util.function.LongPredicate;

/**
 * A recall that waits for permission to read the state machine. The replica calls either {@link #allow} or
 * {@link #refuse} once, on its thread, possibly during submission. Neither may call the replica.
 */
public interface ReadSubmission {
    /** The hash of a recall that waits for the writes of every namespace, and of a write for which every recall waits. */
    long ALL_NAMESPACES = Long.MIN_VALUE;

    /** Returns the same hash as {@link WriteSubmission#getNamespaceHash}. */
    long getNamespaceHash();

    /** Returns the index that must be applied, or a negative number for a linearizable recall. */
    long getMinIndex();

    /** Returns whether an index that the client sent, as {@code min_index} or in a cursor, meets {@code condition}. */
    boolean namesIndex(LongPredicate condition);

    /** Returns false if the applied state of the namespace has no memory that expires at or before {@code timeMs}. */
    boolean mayHaveDueMemory(long timeMs);

    /** Returns the monotonic time at which the replica stops waiting and refuses the recall. */
    long getDeadlineNanos();

    /** From now on, the applied state of the namespace is new enough for this recall. */
    void allow();

    void refuse(Refusal refusal);
}
