package io.relaymem.consensus.port;

import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;

/**
 * The committed entries that the WAL still holds, for a peer that needs more of them than fit into memory. No method blocks, and
 * all run on the replica's thread.
 */
public interface StoredLog {
    /** Receives the one result of a read. */
    interface Reader {
        /** {@code entries} follow {@code previous}, and are borrowed. */
        void onEntries(Position previous, EntryBatch entries);

        void onUnavailable();
    }

    /**
     * Returns the index after which the committed entries can be read, or {@link Long#MAX_VALUE}. It rises after a compaction, an
     * installed snapshot, a start or a read error, and when the disk lacks space.
     */
    long getBaseIndex(Layer layer);

    /** Returns about how many bytes of disk it takes to retain the entries after {@code previousIndex}, beyond the WAL's own need. */
    long getByteCount(Layer layer, long previousIndex);

    /**
     * Keeps the entries after {@code index} when {@link WriteAheadLog#releasePrefix} releases them, within the free disk space and
     * until a compaction. {@link Long#MAX_VALUE}, the initial value, keeps none.
     */
    void retainAfter(Layer layer, long index);

    /**
     * Reads at least one entry after {@code previousIndex}, which must not be below the base index, and at most through the committed
     * {@code lastIndex}. {@code reader} is called later, in the order of the requests.
     */
    void readEntries(Layer layer, long previousIndex, long lastIndex, int maxBytes, Reader reader);
}
