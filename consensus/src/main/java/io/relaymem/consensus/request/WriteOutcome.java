package io.relaymem.consensus.request;

/** The result of a {@link WriteSubmission}. */
public sealed interface WriteOutcome {
    /** The entry was applied. The state machine defines all fields; {@code status} 0 is success. */
    record Applied(int status, long epoch, long index, int count) implements WriteOutcome {}

    /** The attempt will never commit; the view names {@code leader} as the write authority. */
    record Redirected(int leader) implements WriteOutcome {}

    /** The attempt failed. */
    record Refused(Refusal refusal) implements WriteOutcome {}
}
