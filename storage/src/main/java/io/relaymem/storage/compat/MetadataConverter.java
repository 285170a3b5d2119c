package io.relaymem.storage.compat;

import io.relaymem.consensus.log.LeaderHistory;
import io.relaymem.consensus.port.CompactionStore;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.snapshot.SnapshotManifest;
import java.nio.ByteBuffer;

/** Converts the payloads of the witness and the manifests to the current layout. A current payload is returned unchanged. */
public final class MetadataConverter {
    private static final int WITNESS_VERSION_1_BYTES = 2 * Long.BYTES;
    private static final int COMPACTION_VERSION_1_BYTES = 2 * Long.BYTES;
    private static final int COMPACTION_VERSION_2_BYTES = 4 * Long.BYTES;
    private static final int COMPACTION_BYTES = 5 * Long.BYTES;

    private MetadataConverter() {}

    /** A witness of release 0.1.0 ends after the batch id, and gets the disk generation 0. */
    public static ByteBuffer convertWitness(ByteBuffer payload) {
        return payload.remaining() == WITNESS_VERSION_1_BYTES ? appendZero(payload) : payload;
    }

    /** A snapshot manifest of release 0.1.0 has no tag and no leader history. It starts with a Raft term, which is never negative. */
    public static ByteBuffer convertSnapshotManifest(ByteBuffer payload) {
        if (payload.duplicate().order(payload.order()).getLong() == SnapshotManifest.FORMAT_TAG) {
            return payload;
        }
        ByteBuffer output = Buffers.allocate(Long.BYTES + LeaderHistory.INITIAL.getEncodedSize() + payload.remaining());
        LeaderHistory.INITIAL.encode(output.putLong(SnapshotManifest.FORMAT_TAG));
        return output.put(payload).flip();
    }

    /**
     * Release c1a6d1b stored only a wall-clock time for the quarantine, which may be wrong, so its retention starts again.
     * Neither it nor release 1da26b19 stored an erased index, which becomes 0.
     */
    public static ByteBuffer convertCompactionManifest(ByteBuffer payload) {
        return switch (payload.remaining()) {
            case COMPACTION_VERSION_1_BYTES ->
                Buffers.allocate(COMPACTION_BYTES)
                        .putLong(payload.getLong())
                        .putLong(CompactionStore.NO_TIME)
                        .rewind();
            case COMPACTION_VERSION_2_BYTES -> appendZero(payload);
            default -> payload;
        };
    }

    private static ByteBuffer appendZero(ByteBuffer payload) {
        return Buffers.allocate(payload.remaining() + Long.BYTES)
                .put(payload)
                .putLong(0)
                .flip();
    }
}
