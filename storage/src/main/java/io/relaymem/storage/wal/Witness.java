package io.relaymem.storage.wal;

import io.relaymem.storage.Buffers;
import io.relaymem.storage.MetadataCodec;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.file.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Names the last fsynced WAL batch in a file on tmpfs. An old copy of a disk is valid in itself; only this record,
 * which is not copied with the disk, shows that it lacks acknowledged writes.
 */
public final class Witness {
    private final DiskFile file;
    private final Path path;
    private final MetadataCodec codec;
    private boolean truncated;

    public Witness(DiskFile file, StorageConfig config) {
        this.file = file;
        this.path = config.getWitnessFile();
        this.codec = new MetadataCodec(config);
    }

    /** Returns the witnessed batch, or null if none was written since the machine started. */
    public @Nullable BatchId readBatchId() throws IOException {
        return file.getSize() == 0 ? null : codec.readFile(file, path, BatchId::decode);
    }

    /** One write within a page, which the death of the process cannot tear. */
    void writeBatchId(BatchId batch) throws IOException {
        ByteBuffer content = codec.encode(
                batch.encode(Buffers.allocate(BatchId.ENCODED_BYTES)).flip());
        file.write(content, 0);
        if (!truncated) {
            // A damaged witness may have been longer.
            file.truncate(content.limit());
            truncated = true;
        }
    }
}
