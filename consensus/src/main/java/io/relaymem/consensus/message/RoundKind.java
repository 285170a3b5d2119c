package io.relaymem.consensus.message;

import io.relaymem.consensus.log.Layer;

/** What a quorum round collects. */
public enum RoundKind {
    GRANT(Layer.LEGACY),
    VOTE(Layer.RAFT),
    SEAL(Layer.LEGACY);

    private final Layer layer;

    RoundKind(Layer layer) {
        this.layer = layer;
    }

    /** Returns the layer whose disk status, epoch and log end the replies carry. */
    public Layer getLayer() {
        return layer;
    }
}
