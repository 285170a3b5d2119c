package io.relaymem.consensus.request;

import io.relaymem.api.cluster.MigrationStep;
import java.util.List;

/** The result of a {@link MigrationStep} or of a digest check. */
public sealed interface MigrationOutcome {
    /** The step is done, and the published view shows it. */
    record Done() implements MigrationOutcome {}

    /**
     * The result of a digest check: every node's state at {@code index}, compared with the answering node's.
     *
     * @param unresolvedNodeIds the nodes whose difference, in this check or an earlier one, blocks the handoff
     */
    record Checked(long index, List<NodeDigest> nodes, List<Integer> unresolvedNodeIds) implements MigrationOutcome {}

    /** The phase or a known digest difference forbids the step. */
    record Blocked(String reason) implements MigrationOutcome {}

    /** The step did not finish in time. It is safe to repeat. */
    record Unavailable(Refusal refusal, String reason) implements MigrationOutcome {}

    /** One node's part of a digest check. {@code digest} is 0 if the node is unverified. */
    record NodeDigest(int nodeId, Comparison comparison, long digest) {}

    /** How a node's digest compares. */
    enum Comparison {
        EQUAL,
        DIFFERENT,
        UNVERIFIED
    }
}
