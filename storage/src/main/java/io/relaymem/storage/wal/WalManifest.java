package io.relaymem.storage.wal;

import io.relaymem.storage.Buffers;
import io.relaymem.storage.DataDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Says where the WAL starts, so that a missing first segment is distinguishable from a released one. It is replaced at
 * each start and before segments are released.
 *
 * @param predecessor the batch before the first one of {@code firstSegment}
 * @param durableSequence a batch that was fsynced before this manifest was written
 * @param writerId the writer id of the process that wrote this manifest
 */
record WalManifest(long firstSegment, BatchId predecessor, long durableSequence, long writerId) {
    static WalManifest read(DataDirectory directory) throws IOException {
        return directory.readManifest(
                DataDirectory.WAL_MANIFEST,
                input -> new WalManifest(input.getLong(), BatchId.decode(input), input.getLong(), input.getLong()));
    }

    void write(DataDirectory directory) throws IOException {
        ByteBuffer payload =
                Buffers.allocate(3 * Long.BYTES + BatchId.ENCODED_BYTES).putLong(firstSegment);
        predecessor.encode(payload).putLong(durableSequence).putLong(writerId);
        directory.stageManifest(DataDirectory.WAL_MANIFEST, payload.flip());
        directory.commitManifest(DataDirectory.WAL_MANIFEST);
    }
}
