package io.relaymem.api.cluster;

/** The limits of a cluster that both its nodes and the operator's commands know. */
public final class ClusterLimits {
    public static final int MAX_NODE_COUNT = 7;

    /** 99 days at 350 writes per second, in 30 GB of disk. */
    public static final long DEFAULT_MAX_FINGERPRINT_COUNT = 3_000_000_000L;

    private ClusterLimits() {}
}
