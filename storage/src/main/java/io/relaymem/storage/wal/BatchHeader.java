package io.relaymem.storage.wal;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.relaymem.consensus.view.NodeVersions;
import io.relaymem.storage.StorageConfig;
import java.nio.ByteBuffer;

/**
 * The start of a WAL batch. Each batch is fsynced before the next is written, so {@code previous} is both the link of
 * the hash chain and the last fsynced batch.
 *
 * @param hash covers the rest of the header and the records
 * @param writerId random for each process start, so that neither a client's bytes nor those of a cut tail can pass for
 *     a batch of a later process
 * @param byteCount the size of the header and the records, without padding
 */
record BatchHeader(long hash, long writerId, BatchId previous, int byteCount, int version) {
    static final int BYTES = 2 * Long.BYTES + BatchId.ENCODED_BYTES + 2 * Integer.BYTES;

    /** The highest version that this build reads. */
    static final int FORMAT_VERSION = getFormatVersion(NodeVersions.NEWEST_VERSION);

    /**
     * Returns the version of a disk with the mark {@code diskVersion}. All versions have the same layout, and differ in the
     * entries that they may hold: version 1 has commands up to version 3. Every release refuses a version above its own.
     */
    static int getFormatVersion(int diskVersion) {
        return diskVersion + 1;
    }

    /** Returns the hash function of one node's batches, under which no other node's batch is valid. */
    static Hasher64 createHasher(StorageConfig config) {
        return Hashing.komihash5_0(Hashing.komihash5_0(config.nodeId()).hashCharsToLong(config.clusterId()));
    }

    static BatchHeader decode(ByteBuffer input) {
        return new BatchHeader(input.getLong(), input.getLong(), BatchId.decode(input), input.getInt(), input.getInt());
    }

    /** Fills in the first {@link #BYTES} bytes of {@code batch}, which extends from index 0 to its limit. */
    static BatchId encode(ByteBuffer batch, long writerId, BatchId previous, int diskVersion, Hasher64 hasher) {
        batch.position(Long.BYTES).putLong(writerId);
        previous.encode(batch).putInt(batch.limit()).putInt(getFormatVersion(diskVersion));
        long hash = computeHash(batch, hasher);
        batch.rewind().putLong(0, hash);
        return new BatchId(previous.sequence() + 1, hash);
    }

    static long computeHash(ByteBuffer batch, Hasher64 hasher) {
        int offset = batch.arrayOffset() + Long.BYTES;
        return hasher.hashBytesToLong(batch.array(), offset, batch.limit() - Long.BYTES);
    }

    BatchId getId() {
        return new BatchId(previous.sequence() + 1, hash);
    }
}
