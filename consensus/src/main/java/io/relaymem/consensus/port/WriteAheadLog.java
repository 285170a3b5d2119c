package io.relaymem.consensus.port;

/**
 * The single WAL of both layers. No method blocks. After a crash, replay yields the retained records in order, each
 * whole or not at all, up to some record at or after the last one that was reported durable.
 */
public interface WriteAheadLog extends WalRecordSink {
    /**
     * Starts to make all records appended so far durable. Once they are fsynced and the witness names them, the host
     * calls {@code Replica.onDurable} with {@code syncId} or a later one. Sync ids increase from 1 in each process.
     */
    void requestSync(long syncId);

    /** Returns the size of the appended records whose write has not started. Producers of entries must bound it. */
    long getUnwrittenBytes();

    /** Returns a mark that separates the records appended so far from later ones. */
    long createMark();

    /**
     * Permits the deletion of any prefix of the WAL that lies before {@code mark} and in which no record reaches a log
     * index above {@code legacyIndex} or {@code raftIndex}, according to its layer.
     */
    void releasePrefix(long mark, long legacyIndex, long raftIndex);
}
