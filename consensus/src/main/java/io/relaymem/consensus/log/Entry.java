package io.relaymem.consensus.log;

import java.nio.ByteBuffer;

/** A view of one encoded entry. It is valid until its log is next truncated or compacted. */
public record Entry(ByteBuffer buffer, int offset) {
    public EntryType getType() {
        return EntryFormat.getType(buffer, offset);
    }

    public long getEpoch() {
        return EntryFormat.getEpoch(buffer, offset);
    }

    public long getTimestampMs() {
        return EntryFormat.getTimestampMs(buffer, offset);
    }

    /** Returns the namespace hash of a write, or the token of a control entry. */
    public long getKey() {
        return EntryFormat.getKey(buffer, offset);
    }

    public int getPayloadOffset() {
        return offset + EntryFormat.HEADER_BYTES;
    }

    public int getPayloadLength() {
        return EntryFormat.getPayloadLength(buffer, offset);
    }
}
