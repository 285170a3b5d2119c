package io.relaymem.engine.offheap;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.equalsBytes;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;
import static io.relaymem.engine.offheap.NativeMemory.hashBytes;

import com.dynatrace.hash4j.hashing.Hasher64;

/** A hash index of items that contain a byte string as their key, and its 16-bit length. */
public final class ByteKeyIndex extends HashIndex {
    private final Hasher64 hasher;
    private final int keyOffset;
    private final int lengthOffset;

    public ByteKeyIndex(Allocator allocator, Hasher64 hasher, int keyOffset, int lengthOffset) {
        super(allocator, keyOffset);
        this.hasher = hasher;
        this.keyOffset = keyOffset;
        this.lengthOffset = lengthOffset;
    }

    public long hashKey(byte[] key) {
        return hasher.hashBytesToLong(key);
    }

    /** Returns the item with {@code key}, whose {@link #hashKey} is {@code hash}, or null. */
    public long findItem(long table, byte[] key, long hash) {
        long segment = getSegment(table, hash);
        if (segment == NULL) {
            return NULL;
        }
        for (long position = hash; ; position++) {
            long slot = getSlot(segment, position);
            long item = getItem(slot);
            if (item == NULL
                    || (mayHaveHash(slot, hash)
                            && equalsBytes(item + keyOffset, getUnsignedShort(item + lengthOffset), key))) {
                return item;
            }
        }
    }

    @Override
    public long hashItem(long item) {
        return hashBytes(hasher, item + keyOffset, getUnsignedShort(item + lengthOffset));
    }
}
