package io.relaymem.storage;

import io.relaymem.storage.file.CorruptionException;
import io.relaymem.storage.file.DiskFile;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Function;

/**
 * The envelope of the manifests and the witness: magic, format version, node id, cluster id, payload and CRC-32C. All
 * format versions keep the first two fields and the last, so that a newer file is distinguishable from a damaged one.
 */
public final class MetadataCodec {
    /** The version of all storage formats except the WAL's batches. */
    public static final int FORMAT_VERSION = 1;

    /** "RMEM" in ASCII. */
    private static final int MAGIC = 0x4d454d52;

    private static final int FIXED_BYTES = 4 * Integer.BYTES + 1;
    private static final int MAX_FILE_BYTES = 32 << 20;

    private final StorageConfig config;
    private final byte[] clusterId;

    public MetadataCodec(StorageConfig config) {
        this.config = config;
        this.clusterId = config.clusterId().getBytes(StandardCharsets.US_ASCII);
    }

    /** Throws {@link StorageException} unless the {@code version} found in {@code subject} is from 1 to {@code maxVersion}. */
    public static void requireSupportedVersion(int version, int maxVersion, Object subject) {
        if (version < 1 || version > maxVersion) {
            throw createVersionException(version, maxVersion, subject);
        }
    }

    public static StorageException createVersionException(int version, int maxVersion, Object subject) {
        return new StorageException(
                "%s has format version %d, but this release reads up to version %d; run the release that wrote it"
                        .formatted(subject, version, maxVersion));
    }

    public ByteBuffer encode(ByteBuffer payload) {
        ByteBuffer output = Buffers.allocate(FIXED_BYTES + clusterId.length + payload.remaining());
        output.putInt(MAGIC).putInt(FORMAT_VERSION).putInt(config.nodeId());
        output.put((byte) clusterId.length).put(clusterId).put(payload);
        return output.putInt(Buffers.computeChecksum(output, output.position())).flip();
    }

    /**
     * Verifies {@code file} and decodes its payload.
     *
     * @throws CorruptionException if it is damaged
     * @throws StorageException if it is intact but has another format version, node id or cluster id
     */
    public <T> T readFile(DiskFile file, Path path, Function<ByteBuffer, T> decoder) throws IOException {
        long size = file.getSize();
        if (size < FIXED_BYTES || size > MAX_FILE_BYTES) {
            throw new CorruptionException(path.getFileName() + " has an invalid size of " + size + " bytes");
        }
        ByteBuffer input = Buffers.allocate((int) size);
        file.read(input, 0);
        int checksumOffset = input.flip().limit() - Integer.BYTES;
        if (input.getInt() != MAGIC || input.getInt(checksumOffset) != Buffers.computeChecksum(input, checksumOffset)) {
            throw new CorruptionException(path.getFileName() + " has a wrong checksum");
        }
        requireSupportedVersion(input.getInt(), FORMAT_VERSION, path);
        try {
            verifyOwner(input.limit(checksumOffset), path);
            return decoder.apply(input);
        } catch (BufferUnderflowException | IllegalArgumentException error) {
            throw new CorruptionException(String.valueOf(path.getFileName()), error);
        }
    }

    private void verifyOwner(ByteBuffer input, Path path) {
        int storedNodeId = input.getInt();
        byte[] storedClusterId = new byte[Byte.toUnsignedInt(input.get())];
        input.get(storedClusterId);
        if (storedNodeId != config.nodeId() || !Arrays.equals(storedClusterId, clusterId)) {
            throw new StorageException(
                    "%s belongs to node %d of cluster %s, but this is node %d of cluster %s; correct the configured directory"
                            .formatted(
                                    path,
                                    storedNodeId,
                                    new String(storedClusterId, StandardCharsets.US_ASCII),
                                    config.nodeId(),
                                    config.clusterId()));
        }
    }
}
