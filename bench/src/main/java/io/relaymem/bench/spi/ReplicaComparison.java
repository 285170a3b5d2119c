package io.relaymem.bench.spi;

/** The result of comparing the digests of all replicas. */
public enum ReplicaComparison {
    EQUAL,
    DIFFERENT,
    /** A running replica reported no digest. */
    INCOMPLETE,
    NOT_SUPPORTED
}
