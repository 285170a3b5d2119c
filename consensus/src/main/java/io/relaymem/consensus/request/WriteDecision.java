package io.relaymem.consensus.request;

import java.util.OptionalLong;

/** Tells when a write that got {@link Refusal#OUTCOME_UNKNOWN} has been applied or can no longer commit. */
public interface WriteDecision {
    /** Returns a committed index above which the write cannot commit, if one is known yet. Any thread may call it. */
    OptionalLong findDecidedIndex();
}
