package io.relaymem.storage.wal;

import java.util.List;

/**
 * The result of replay, from which writing continues.
 *
 * @param lastBatchOffset where {@code lastBatch} starts in the last of {@code segments}
 * @param endOffset where it ends, with its padding
 * @param hasParameters whether the manifest stores the cluster's parameters, which releases 0.1.0 and c1a6d1b did not
 */
public record WalTail(
        List<Segment> segments,
        BatchId lastBatch,
        long lastBatchOffset,
        long endOffset,
        WitnessMatch witnessMatch,
        boolean hasParameters) {
    /** How a WAL relates to the witness. */
    public enum WitnessMatch {
        /** The node was stale when it stopped, so it wrote no witness. */
        NOT_WITNESSED,
        NO_WITNESS,
        /** The WAL ends at the witnessed batch, apart from batches whose processes died before they could witness them. */
        EXACT,
        /** The WAL was continued without this witness. */
        NEWER,
        /** The WAL lacks the witnessed batch. */
        OLDER
    }
}
