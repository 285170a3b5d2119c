package io.relaymem.storage.wal;

/** Consecutive WAL batches of one segment, from {@code startOffset} to {@code endOffset}, which includes the padding. */
record BatchRange(long segmentNumber, long startOffset, long endOffset) {
    long getByteCount() {
        return endOffset - startOffset;
    }
}
