package io.relaymem.storage.wal;

import io.relaymem.consensus.log.EntryBatch;
import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.log.Position;

/**
 * Upper bounds of a set of records, or of the records that may be released.
 *
 * @param mark the number of records that this process had appended after the last of them; 0 for replayed records
 */
record RecordBounds(long mark, long legacyIndex, long raftIndex) {
    static final RecordBounds EMPTY = new RecordBounds(0, 0, 0);

    static RecordBounds ofEntries(long mark, Position previous, EntryBatch entries) {
        long lastIndex = previous.index() + entries.entryCount();
        return previous.layer() == Layer.LEGACY
                ? new RecordBounds(mark, lastIndex, 0)
                : new RecordBounds(mark, 0, lastIndex);
    }

    RecordBounds merge(RecordBounds other) {
        return new RecordBounds(
                Math.max(mark, other.mark),
                Math.max(legacyIndex, other.legacyIndex),
                Math.max(raftIndex, other.raftIndex));
    }

    boolean isWithin(RecordBounds limit) {
        return mark <= limit.mark && legacyIndex <= limit.legacyIndex && raftIndex <= limit.raftIndex;
    }
}
