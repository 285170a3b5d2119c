package io.relaymem.consensus.log;

/** A consensus layer. The declaration order is the order of the layers in the committed history. */
public enum Layer {
    LEGACY,
    RAFT
}
