package io.relaymem.storage;

import io.relaymem.storage.file.LocalDisk;

/**
 * The sizes of files and buffers.
 *
 * @param sectorBytes the unit that the device writes atomically; WAL batches start at its multiples, so it must not
 *     change for an existing data directory
 * @param pageBytes the alignment of WAL and snapshot writes
 * @param blockBytes the unit of bulk I/O on WAL segments
 * @param partBlockBytes the unit of I/O and of checksums in snapshot parts
 * @param batchBytes the most that one WAL fsync covers; one larger record is written alone
 * @param maxPendingBytes the unwritten WAL buffers above which the node stops
 * @param minSegmentBytes the size of the first WAL segment; each later one doubles, up to {@code maxSegmentBytes}
 * @param maxRecycledSegmentCount the most released segments that are kept for reuse
 */
public record StorageLimits(
        int sectorBytes,
        int pageBytes,
        int blockBytes,
        int partBlockBytes,
        int batchBytes,
        long maxPendingBytes,
        int minSegmentBytes,
        int maxSegmentBytes,
        int maxRecycledSegmentCount) {
    public static final StorageLimits DEFAULT = new StorageLimits(
            512, LocalDisk.PAGE_BYTES, 256 << 10, 1 << 20, 1 << 20, 128 << 20, 256 << 10, 16 << 20, 40);

    public StorageLimits {
        requireMultiple("pageBytes", pageBytes, sectorBytes);
        requireMultiple("blockBytes", blockBytes, pageBytes);
        requireMultiple("partBlockBytes", partBlockBytes, pageBytes);
        requireMultiple("minSegmentBytes", minSegmentBytes, blockBytes);
        requireMultiple("maxSegmentBytes", maxSegmentBytes, minSegmentBytes);
    }

    /** Returns these limits with {@code maxSegmentBytes} lowered to a power of two of at most {@code byteCount}. */
    public StorageLimits limitSegmentBytes(long byteCount) {
        int segmentBytes = Math.clamp(Long.highestOneBit(byteCount), minSegmentBytes, maxSegmentBytes);
        return new StorageLimits(
                sectorBytes,
                pageBytes,
                blockBytes,
                partBlockBytes,
                batchBytes,
                maxPendingBytes,
                minSegmentBytes,
                segmentBytes,
                maxRecycledSegmentCount);
    }

    public int roundUpToSector(int byteCount) {
        return Math.ceilDiv(byteCount, sectorBytes) * sectorBytes;
    }

    public int roundUpToPage(int byteCount) {
        return Math.ceilDiv(byteCount, pageBytes) * pageBytes;
    }

    private static void requireMultiple(String name, int value, int unit) {
        if (unit <= 0 || value <= 0 || value % unit != 0) {
            throw new IllegalArgumentException(
                    "%s must be a positive multiple of %d, got %d".formatted(name, unit, value));
        }
    }
}
