package io.relaymem.consensus.request;

/** An operator's migration command. */
public enum MigrationStep {
    START,
    ABORT,
    HANDOFF,
    FINALIZE
}
