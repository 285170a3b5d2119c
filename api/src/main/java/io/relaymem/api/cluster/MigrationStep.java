package io.relaymem.api.cluster;

/** An operator's migration command. */
public enum MigrationStep {
    START,
    ABORT,
    HANDOFF,
    FINALIZE
}
