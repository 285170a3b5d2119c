package io.relaymem.consensus.log;

import io.relaymem.consensus.request.NamespaceHashes;
import io.relaymem.consensus.request.ReadSubmission;

/**
 * Finds a namespace's last write in one log without reading the entries. A recall does this while its node has a
 * backlog, when the node can least afford a scan. The result may be too high, which only makes the recall wait longer.
 */
final class RecentWrites {
    private static final int RING_SIZE = 2_048;
    private static final int KEYS_PER_BUCKET = 4;
    private static final int NO_NAMESPACE = 0;
    private static final int EXPIRY = -1;

    /** For each bucket of namespace hashes, an upper bound on the index of its last write. Truncation keeps it true. */
    private final long[] lastWriteBounds;

    /** The same for each bucket of slots and the expiry entries that name one of them. */
    private final long[] lastExpiryBounds;

    /** The namespace fingerprints of the entries through {@link #highestIndex}, by index. */
    private final int[] fingerprints = new int[RING_SIZE];

    /** The bound for expiry entries that name no slot, and can therefore change any namespace. */
    private long lastGlobalExpiryBound;

    private long highestIndex;

    /** By index, the namespace hash of each recent write, and 0 for any other entry. A dense copy saves a cache miss for each entry. */
    private final long[] writeKeys;

    /** {@code bucketCount} must be a power of two. */
    RecentWrites(int bucketCount) {
        lastWriteBounds = new long[bucketCount];
        writeKeys = new long[KEYS_PER_BUCKET * bucketCount];
        lastExpiryBounds = new long[Math.min(bucketCount, NamespaceHashes.SLOT_COUNT)];
    }

    /** Records the log's new last entry, which is not an expiry entry. */
    void addEntry(long index, EntryType type, long key) {
        if (type == EntryType.WALL_OFFSET || (type == EntryType.WRITE && key == ReadSubmission.ALL_NAMESPACES)) {
            addExpiry(index, new int[0]);
            return;
        }
        if (type == EntryType.WRITE) {
            lastWriteBounds[getFingerprint(key) & (lastWriteBounds.length - 1)] = index;
        }
        addFingerprint(
                index, type == EntryType.WRITE ? getFingerprint(key) : NO_NAMESPACE, type == EntryType.WRITE ? key : 0);
    }

    /** Records the log's new last entry, which counts as a write to every namespace in {@code slots}. */
    void addExpiry(long index, int[] slots) {
        if (slots.length == 0) {
            lastGlobalExpiryBound = index;
        }
        for (int slot : slots) {
            lastExpiryBounds[slot & (lastExpiryBounds.length - 1)] = index;
        }
        addFingerprint(index, EXPIRY, 0);
    }

    /** Returns an index at or after the last write through {@code maxIndex}. The search stops at {@code minIndex}. */
    long findLastWrite(long namespaceHash, long minIndex, long maxIndex) {
        int expected = getFingerprint(namespaceHash);
        long slotBound = lastExpiryBounds[NamespaceHashes.getSlot(namespaceHash) & (lastExpiryBounds.length - 1)];
        long expiryBound = Math.max(slotBound, lastGlobalExpiryBound);
        long writeBound = lastWriteBounds[expected & (lastWriteBounds.length - 1)];
        long index = Math.min(Math.max(writeBound, expiryBound), maxIndex);
        long stopIndex = Math.max(minIndex, highestIndex - RING_SIZE);
        int[] ring = fingerprints;
        // The loop has no call, because its callers can reach the compiler's limit on the depth of inlining.
        for (; index > stopIndex; index--) {
            int fingerprint = ring[(int) index & (ring.length - 1)];
            if ((fingerprint == EXPIRY && index <= expiryBound) || fingerprint == expected) {
                break;
            }
        }
        return index;
    }

    /** Returns the namespace hash of the entry at {@code index} if it is a recent write, and otherwise 0. */
    long findWriteKey(long index) {
        return index > highestIndex - writeKeys.length ? writeKeys[(int) index & (writeKeys.length - 1)] : 0;
    }

    private void addFingerprint(long index, int fingerprint, long writeKey) {
        writeKeys[(int) index & (writeKeys.length - 1)] = writeKey;
        highestIndex = Math.max(highestIndex, index);
        fingerprints[(int) index & (RING_SIZE - 1)] = fingerprint;
    }

    /** Ignores the bits of the slot, because the keys in the log of an earlier release have other values there. */
    private static int getFingerprint(long namespaceHash) {
        return (int) namespaceHash;
    }
}
