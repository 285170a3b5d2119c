package io.relaymem.storage.wal;

import io.relaymem.storage.DataDirectory;

/** A retained segment file. {@code predecessor} is the batch before its first one. */
record Segment(long number, BatchId predecessor, RecordBounds bounds) {
    static String getFileName(long number) {
        return DataDirectory.Series.WAL_SEGMENT.getFileName(number);
    }

    Segment withRecords(RecordBounds added) {
        return new Segment(number, predecessor, bounds.merge(added));
    }
}
