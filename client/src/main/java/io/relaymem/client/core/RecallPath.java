package io.relaymem.client.core;

/** How a recall was made linearizable. */
public enum RecallPath {
    /** The recall had a {@code minIndex}, or its answer did not come through this client. */
    NONE,
    /** Probes confirmed the first result. */
    CONFIRMED,
    /** Probes confirmed a second result, after the first had remained unconfirmed. */
    REPEATED,
    /** The node ran its read barrier. */
    BARRIER;

    public boolean usesProbes() {
        return this == CONFIRMED || this == REPEATED;
    }
}
