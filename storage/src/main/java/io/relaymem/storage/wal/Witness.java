package io.relaymem.storage.wal;

import io.relaymem.api.cluster.DiskStatus;
import io.relaymem.consensus.port.HardState;
import io.relaymem.storage.Buffers;
import io.relaymem.storage.MetadataCodec;
import io.relaymem.storage.StorageConfig;
import io.relaymem.storage.compat.MetadataConverter;
import io.relaymem.storage.file.Disk;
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
    private final Path path;
    private final MetadataCodec codec;
    private final int nodeId;
    private DiskFile file;
    private ByteBuffer lastContent = Buffers.allocate(0);
    private boolean truncated;

    /** The last witnessed batch, and the node's disk generation at that time. */
    public record Content(BatchId batch, long diskGeneration) {
        private static Content decode(ByteBuffer payload) {
            ByteBuffer input = MetadataConverter.convertWitness(payload);
            return new Content(BatchId.decode(input), input.getLong());
        }
    }

    public Witness(DiskFile file, StorageConfig config) {
        this.file = file;
        this.path = config.getWitnessFile();
        this.codec = new MetadataCodec(config);
        this.nodeId = config.nodeId();
    }

    /**
     * Returns whether batches are witnessed under {@code hardState}. A stale node promises nothing, and the previous witness
     * is still needed if the node started without its data volume.
     */
    public static boolean isWrittenUnder(HardState hardState) {
        return hardState.getHighestStatus() != DiskStatus.STALE;
    }

    public static boolean exists(Disk disk, StorageConfig config) throws IOException {
        return disk.listFiles(config.witnessDirectory())
                .contains(String.valueOf(config.getWitnessFile().getFileName()));
    }

    /** Continues in {@code newFile}, which receives what this process last witnessed. */
    public void replaceFile(DiskFile newFile) throws IOException {
        newFile.write(lastContent.rewind(), 0);
        file = newFile;
        truncated = false;
    }

    /** Returns null if no witness was written since the machine started. */
    public @Nullable Content readContent() throws IOException {
        return file.getSize() == 0 ? null : codec.readFile(file, path, Content::decode);
    }

    /** One write within a page, which the death of the process cannot tear. */
    void recordBatch(BatchId batch, HardState hardState) throws IOException {
        if (!isWrittenUnder(hardState)) {
            return;
        }
        ByteBuffer payload = batch.encode(Buffers.allocate(BatchId.ENCODED_BYTES + Long.BYTES));
        payload.putLong(hardState.diskGenerations().getGeneration(nodeId));
        ByteBuffer content = codec.encode(payload.flip());
        file.write(content, 0);
        lastContent = content;
        if (!truncated) {
            // A damaged witness may have been longer.
            file.truncate(content.limit());
            truncated = true;
        }
    }
}
