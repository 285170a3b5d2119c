package io.relaymem.storage.wal;

import java.util.List;

/**
 * The result of replay, from which writing continues.
 *
 * @param lastBatchOffset where {@code lastBatch} starts in the last of {@code segments}
 * @param endOffset where it ends, with its padding
 */
public record WalTail(
        List<Segment> segments, BatchId lastBatch, long lastBatchOffset, long endOffset, boolean containsWitness) {}
