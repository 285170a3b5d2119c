package io.relaymem.consensus.state;

/**
 * Detects that reads of the snapshot hang. An idle node has no fsync that would reveal a hung disk, so it would remain
 * the leader, or the source of a fetch, although it cannot deliver the snapshot that it offers.
 */
public final class SnapshotReads {
    private final ReplicaContext context;
    private int pendingCount;
    private long progressNanos;

    SnapshotReads(ReplicaContext context) {
        this.context = context;
    }

    public void onReadStarted() {
        if (pendingCount++ == 0) {
            progressNanos = context.getNowNanos();
        }
    }

    public void onReadFinished() {
        pendingCount--;
        progressNanos = context.getNowNanos();
    }

    /** Reads share their thread with snapshot writes, so they get twice as long as an fsync. */
    public boolean isStalled() {
        return pendingCount > 0
                && context.getNowNanos() - progressNanos
                        > 2 * context.getTimeouts().getContactNanos();
    }
}
