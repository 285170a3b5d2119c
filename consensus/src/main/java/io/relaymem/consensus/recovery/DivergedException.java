package io.relaymem.consensus.recovery;

/** A majority contradicts this node's applied entries. The host must stop the node, and must not call the replica again. */
public final class DivergedException extends RuntimeException {
    public DivergedException(String message) {
        super(message);
    }
}
