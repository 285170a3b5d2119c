package io.relaymem.consensus.request;

/** A retryable failure. Only after {@link #OUTCOME_UNKNOWN} can the attempt still commit. */
public enum Refusal {
    NO_LEADER,
    NO_QUORUM,
    RECOVERING,
    REPLICA_BEHIND,
    OVERLOADED,
    OUTCOME_UNKNOWN
}
