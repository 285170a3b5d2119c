package io.relaymem.storage.wal;

import io.relaymem.storage.Buffers;
import io.relaymem.storage.ClusterParameters;
import io.relaymem.storage.DataDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Says where the WAL starts, so that a missing first segment is distinguishable from a released one. It is replaced at
 * each start and before segments are released.
 *
 * @param predecessor the batch before the first one of {@code firstSegment}
 * @param durableSequence a batch that was fsynced before this manifest was written
 * @param writerId the writer id of the process that wrote this manifest
 * @param parameters null in the manifest of release 0.1.0 or c1a6d1b, which ends after {@code writerId}
 */
record WalManifest(
        long firstSegment,
        BatchId predecessor,
        long durableSequence,
        long writerId,
        @Nullable ClusterParameters parameters) {
    static WalManifest read(DataDirectory directory) throws IOException {
        return directory.readManifest(
                DataDirectory.WAL_MANIFEST,
                input -> new WalManifest(
                        input.getLong(),
                        BatchId.decode(input),
                        input.getLong(),
                        input.getLong(),
                        input.hasRemaining() ? ClusterParameters.decode(input) : null));
    }

    void write(DataDirectory directory) throws IOException {
        ClusterParameters stored = Objects.requireNonNull(parameters);
        ByteBuffer payload = Buffers.allocate(3 * Long.BYTES + BatchId.ENCODED_BYTES + stored.getEncodedSize())
                .putLong(firstSegment);
        predecessor.encode(payload).putLong(durableSequence).putLong(writerId);
        stored.encode(payload);
        directory.stageManifest(DataDirectory.WAL_MANIFEST, payload.flip());
        directory.commitManifest(DataDirectory.WAL_MANIFEST);
    }
}
