package io.relaymem.api.cluster;

/** How far a node's disk can be trusted, in ascending order. */
public enum DiskStatus {
    /** Empty, corrupt or known to be old. The node counts only as present. */
    STALE,
    /** Valid but without a witness, as after a reboot. The node counts only in quorums of all nodes. */
    UNVERIFIED,
    /** Holds everything that the node ever acknowledged. */
    CURRENT;

    public static DiskStatus min(DiskStatus first, DiskStatus second) {
        return first.compareTo(second) <= 0 ? first : second;
    }
}
