package io.relaymem.engine.offheap;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.getLong;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A hash index of items that start with a key of 8 to 16 bytes. The key's first 8 bytes, its <i>prefix</i>, stem from a
 * cryptographic hash. Clients therefore cannot construct equal prefixes, and mixing the prefix with a secret seed suffices.
 */
public final class FixedKeyIndex extends HashIndex {
    private final long seed;
    private final long suffixMask;

    public FixedKeyIndex(Allocator allocator, long seed, int keyBytes) {
        super(allocator, 0);
        this.seed = seed;
        this.suffixMask = keyBytes == 2 * Long.BYTES ? -1 : (1L << ((keyBytes - Long.BYTES) * Byte.SIZE)) - 1;
    }

    public long hashPrefix(long prefix) {
        return HashCommon.murmurHash3(prefix ^ seed);
    }

    /** Returns the item whose key is the little-endian {@code prefix} and the low bytes of {@code suffix}, or null. */
    public long findItem(long table, long prefix, long suffix) {
        long hash = hashPrefix(prefix);
        long segment = getSegment(table, hash);
        if (segment == NULL) {
            return NULL;
        }
        for (long position = hash; ; position++) {
            long slot = getSlot(segment, position);
            long item = getItem(slot);
            if (item == NULL
                    || (mayHaveHash(slot, hash)
                            && getLong(item) == prefix
                            && ((getLong(item + Long.BYTES) ^ suffix) & suffixMask) == 0)) {
                return item;
            }
        }
    }

    @Override
    public long hashItem(long item) {
        return hashPrefix(getLong(item));
    }
}
