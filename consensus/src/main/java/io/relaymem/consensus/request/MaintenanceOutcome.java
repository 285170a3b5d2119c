package io.relaymem.consensus.request;

/** The result of a leadership transfer or of a {@link ReplacementRequest}. */
public sealed interface MaintenanceOutcome {
    /** The command has taken effect on this node. */
    record Done() implements MaintenanceOutcome {}

    /** The command is invalid in the cluster's present state, and changed nothing. */
    record Rejected(String reason) implements MaintenanceOutcome {}

    /** The command could not be completed. It is safe to repeat. */
    record Unavailable(Refusal refusal, String reason) implements MaintenanceOutcome {}
}
