package io.relaymem.storage.wal;

import io.relaymem.consensus.log.Layer;
import io.relaymem.consensus.port.HardState;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The records of a batch that is not yet written, and the requests that complete once it is durable. */
final class PendingBatch {
    private static final int LAYER_COUNT = Layer.values().length;

    final ByteBuffer bytes;
    RecordBounds bounds = RecordBounds.EMPTY;

    /** For each layer's ordinal, the mark of its last record or 0, and the index at which that record ends. */
    final long[] lastMarks = new long[LAYER_COUNT];

    final long[] endIndexes = new long[LAYER_COUNT];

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
