package io.relaymem.consensus.request;

/** The result of an operator's compaction or backup request. */
public sealed interface CompactionOutcome {
    /**
     * The node's files hold only the state at {@code index} and later entries.
     *
     * @param metadata the snapshot's encoded metadata, which a restore needs beside its stream
     */
    record Done(long index, long snapshotId, long snapshotBytes, byte[] metadata) implements CompactionOutcome {}

    /** The request is safe to repeat. */
    record Failed(String reason) implements CompactionOutcome {}
}
