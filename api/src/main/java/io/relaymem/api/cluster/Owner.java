package io.relaymem.api.cluster;

/** The layer that owns writes. */
public enum Owner {
    LEGACY,
    NONE,
    RAFT
}
