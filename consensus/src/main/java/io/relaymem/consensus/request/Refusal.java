package io.relaymem.consensus.request;

/** A failure that is retryable unless it says otherwise. Only after {@link #OUTCOME_UNKNOWN} can the attempt still commit. */
public enum Refusal {
    NO_LEADER,
    NO_QUORUM,
    RECOVERING,
    REPLICA_BEHIND,
    /** The recall names an index of a history that a restore discarded. A retry cannot succeed. */
    INDEX_LOST,
    OVERLOADED,
    OUTCOME_UNKNOWN
}
