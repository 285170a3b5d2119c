package io.relaymem.cluster;

import io.relaymem.consensus.request.MigrationStep;

/** A node, or a whole cluster, that takes migration commands. */
public interface MigrationTarget {
    /** Runs {@code step}, and returns the status of the answering node once it is done. */
    NodeStatus migrate(MigrationStep step);

    /** Compares the state digests of all nodes at one index. */
    DigestReport checkDigests();
}
