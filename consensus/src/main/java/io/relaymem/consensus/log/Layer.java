package io.relaymem.consensus.log;

import io.relaymem.api.cluster.Owner;

/** A consensus layer. The declaration order is the order of the layers in the committed history. */
public enum Layer {
    LEGACY,
    RAFT;

    /** Returns the layer that accepts writes for {@code owner}; until the fence, that is the legacy layer. */
    public static Layer ofOwner(Owner owner) {
        return owner == Owner.RAFT ? RAFT : LEGACY;
    }
}
