package io.relaymem.consensus.log;

/**
 * Finds a namespace's last write in one log without reading the entries. A recall does this while its node has a
 * backlog, when the node can least afford a scan. The result may be too high, which only makes the recall wait longer.
 */
final class RecentWrites {
    private static final int RING_SIZE = 2_048;
    private static final int NO_NAMESPACE = 0;
    private static final int ALL_NAMESPACES = -1;

    /** For each bucket of namespace hashes, an upper bound on the index of its last write. Truncation keeps it true. */
    private final long[] lastWriteBounds;

    /** The namespace fingerprints of the entries through {@link #highestIndex}, by index. */
    private final int[] fingerprints = new int[RING_SIZE];

    private long lastExpiryBound;
    private long highestIndex;

    /** {@code bucketCount} must be a power of two. */
    RecentWrites(int bucketCount) {
        lastWriteBounds = new long[bucketCount];
    }

    /** Records the log's new last entry. */
    void addEntry(long index, EntryType type, long key) {
        highestIndex = Math.max(highestIndex, index);
        fingerprints[(int) index & (RING_SIZE - 1)] = switch (type) {
            case WRITE -> {
                lastWriteBounds[getBucket(key)] = index;
                yield Long.hashCode(key);
            }
            case EXPIRE -> {
                lastExpiryBound = index;
                yield ALL_NAMESPACES;
            }
            default -> NO_NAMESPACE;
        };
    }

    /** Returns an index at or after the last write through {@code maxIndex}. The search stops at {@code minIndex}. */
    long findLastWrite(long namespaceHash, long minIndex, long maxIndex) {
        long index = Math.min(Math.max(lastWriteBounds[getBucket(namespaceHash)], lastExpiryBound), maxIndex);
        long stopIndex = Math.max(minIndex, highestIndex - RING_SIZE);
        int expected = Long.hashCode(namespaceHash);
        int[] ring = fingerprints;
        // The loop has no call, because its callers can reach the compiler's limit on the depth of inlining.
        for (; index > stopIndex; index--) {
            int fingerprint = ring[(int) index & (ring.length - 1)];
            if (fingerprint == ALL_NAMESPACES || fingerprint == expected) {
                break;
            }
        }
        return index;
    }

    private int getBucket(long namespaceHash) {
        return Long.hashCode(namespaceHash) & (lastWriteBounds.length - 1);
    }
}
