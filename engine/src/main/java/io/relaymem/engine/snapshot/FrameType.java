package io.relaymem.engine.snapshot;

/**
 * The kinds of frame in a snapshot part. A frame is its payload's 32-bit length, the ordinal of its type, and the
 * payload. A snapshot's parts are a summary, ranges of request ids, a base of all memories, any number of deltas, and runs of fingerprints.
 */
enum FrameType {
    /** A {@link Summary}, which starts with the format version. It starts the first part. */
    SUMMARY,
    /** Starts a base or a delta. */
    MEMORIES,
    /** Entries of the deletion log. In a delta, they precede all records. */
    DELETIONS,
    /** The name of the namespace of the following records. */
    NAMESPACE,
    /** The image of a record, which replaces any record with its id. Records are in the version index's order. */
    RECORD,
    /** Only from release 0.1.0: like {@link #REQUEST_ID_LOG}, without the index, which is 0. */
    REQUEST_IDS,
    /** A time up to which the namespace's records have expired. In a delta, it follows the namespace's records. */
    EXPIRY,
    /** The index of a log of the request-id table, an offset in it, then the entries from that offset. */
    REQUEST_ID_LOG,
    /** From cluster version 2 on, in the summary's part: a partition, then archived fingerprints with their days. */
    PENDING_FINGERPRINTS,
    /** From cluster version 2 on: a block of a sorted run, whose part has no other frames. */
    FINGERPRINT_BLOCK;

    static final int HEADER_BYTES = Integer.BYTES + 1;
    static final int MAX_PAYLOAD_BYTES = 4 << 20;
}
