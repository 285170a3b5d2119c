package io.relaymem.consensus.port;

import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Position;

/** Receives WAL records in order: the WAL while the node runs, and the recovered state during replay. */
public interface WalRecordSink {
    void appendHardState(HardState hardState);

    /**
     * Records that the log of {@code previous.layer()} now consists of the entries through {@code previous}, followed
     * by {@code entries}, and is committed through {@code commitIndex}. With no entries, this is a truncation.
     */
    void appendEntries(Position previous, long commitIndex, EntryBatch entries);
}
