package io.relaymem.engine.store;

import java.nio.ByteBuffer;

/** A small part of the replicated state, which every snapshot stores whole in its summary. */
public interface SummarySection {
    /** The ordinals are stored in snapshots. */
    enum Id {
        REQUEST_IDS,
        CLOCK,
        QUOTAS,
        SLOTS,
        FINGERPRINTS
    }

    /** A section without bytes is omitted, as the snapshots of cluster version 1 require of later sections. */
    byte[] encodeSection();

    /** Reads the result of {@link #encodeSection}. If a snapshot lacks the section, it keeps its initial state. */
    void restoreSection(ByteBuffer input);

    /** Takes constant time. It is 0 in the initial state, so that a snapshot without the section matches its digest. */
    long getSectionDigest();
}
