package io.relaymem.consensus.recovery;

import io.relaymem.consensus.config.Generation;
import io.relaymem.consensus.config.Generations;

/** Another machine has replaced this one. The host must stop the node, and must not call the replica again. */
public final class SupersededException extends RuntimeException {
    public SupersededException(int nodeId, int ownNumber, int successorNumber) {
        super(("another machine has replaced this one as node %d: its generation is %d, and this machine's is %d;"
                        + " do not start this machine with this configuration again. A node that was removed gets this message too")
                .formatted(nodeId, successorNumber, ownNumber));
    }

    /** Throws if {@code known} names a later machine for {@code nodeId} than {@code own} does. */
    static void throwIfSuperseded(int nodeId, Generations own, Generations known) {
        Generation ownGeneration = own.getGeneration(nodeId);
        Generation knownGeneration = known.getGeneration(nodeId);
        if (knownGeneration.supersedes(ownGeneration)) {
            throw new SupersededException(nodeId, ownGeneration.number(), knownGeneration.number());
        }
    }
}
