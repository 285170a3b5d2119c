package io.relaymem.consensus.view;

/** The layer that owns writes. */
public enum Owner {
    LEGACY,
    NONE,
    RAFT
}
