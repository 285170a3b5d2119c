package io.relaymem.consensus.replication;

/**
 * Lets a leader send a few writes at first only to the followers that completed its last quorum. The others get them
 * with their commit, in one message instead of two, and need no fsync for each. No choice affects safety; see
 * journal/mean-load-cpu.md.
 */
final class QuorumFirstPolicy {
    /** Larger batches already share their messages and fsyncs. */
    private static final int MAX_UNCOMMITTED_COUNT = 3;

    /** After this time without a commit, all followers get the entries. It is a few times an SSD's fsync. */
    private static final long TIMEOUT_NANOS = 3_000_000;

    /** Bit n stands for the node id n. */
    private int quorumNodeMask;

    private boolean hasUncommittedEntries;
    private boolean wasLastCommitTimely;
    private boolean withholding;
    private long deadlineNanos;

    void onAppended(boolean mayWithhold, long uncommittedCount, long nowNanos) {
        if (!hasUncommittedEntries) {
            hasUncommittedEntries = true;
            withholding = wasLastCommitTimely;
            deadlineNanos = nowNanos + TIMEOUT_NANOS;
        }
        withholding &= mayWithhold && uncommittedCount <= MAX_UNCOMMITTED_COUNT;
    }

    void onCommitted(int acknowledgingNodeMask, long uncommittedCount, long nowNanos) {
        quorumNodeMask = acknowledgingNodeMask;
        wasLastCommitTimely = nowNanos - deadlineNanos < 0;
        hasUncommittedEntries = uncommittedCount > 0;
        withholding &= hasUncommittedEntries;
        deadlineNanos = nowNanos + TIMEOUT_NANOS;
    }

    /** Lets all followers get the entries so far. */
    void releaseEntries() {
        withholding = false;
    }

    /** Releases the entries if they are overdue. Returns the nanoseconds until it must be called again. */
    long checkTimeout(long nowNanos) {
        withholding &= nowNanos - deadlineNanos < 0;
        return withholding ? deadlineNanos - nowNanos : Long.MAX_VALUE;
    }

    boolean withholdsFrom(int followerId) {
        return withholding && (quorumNodeMask & (1 << followerId)) == 0;
    }
}
