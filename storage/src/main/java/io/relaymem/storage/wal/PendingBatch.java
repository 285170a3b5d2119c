package io.relaymem.storage.wal;

import io.relaymem.consensus.port.HardState;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The records of a batch that is not yet written, and the requests that complete once it is durable. */
final class PendingBatch {
    final ByteBuffer bytes;
    RecordBounds bounds = RecordBounds.EMPTY;

    /** The highest sync id that this batch completes, or 0. */
    long syncId;

    @Nullable
    RecordBounds releaseLimit;

    @Nullable
    HardState lastHardState;

    PendingBatch(ByteBuffer bytes) {
        this.bytes = bytes.clear().position(BatchHeader.BYTES);
    }

    boolean hasRecords() {
        return bytes.position() > BatchHeader.BYTES;
    }

    boolean hasRequest() {
        return syncId != 0 || releaseLimit != null;
    }
}
