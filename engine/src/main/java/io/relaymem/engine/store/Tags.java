package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.equalsBytes;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;
import static io.relaymem.engine.offheap.NativeMemory.hashBytes;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.relaymem.engine.format.StableHash;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * Reads a record's tags and computes tag signatures. A signature is a 32-bit Bloom filter of a tag set. The indexes
 * store it beside each record's address, so that a filter reads few records that do not match.
 */
public final class Tags {
    private static final int BITS_PER_TAG = 3;

    private Tags() {}

    public static long getAddress(long tag) {
        return tag + Short.BYTES;
    }

    public static int getLength(long tag) {
        return getUnsignedShort(tag);
    }

    public static long getNext(long tag) {
        return getAddress(tag) + getLength(tag);
    }

    public static int computeSignature(List<byte[]> tags) {
        int signature = 0;
        for (int i = 0; i < tags.size(); i++) {
            signature |= selectBits(StableHash.HASHER.hashBytesToLong(tags.get(i)));
        }
        return signature;
    }

    public static int computeSignature(long record) {
        int signature = 0;
        long end = MemoryRecord.getTextAddress(record);
        for (long tag = MemoryRecord.getFirstTag(record); tag < end; tag = getNext(tag)) {
            signature |= selectBits(hashBytes(StableHash.HASHER, getAddress(tag), getLength(tag)));
        }
        return signature;
    }

    /** Adds the hash of each of the record's tags to {@code hashes}. */
    public static void collectHashes(long record, Hasher64 hasher, LongArrayList hashes) {
        long end = MemoryRecord.getTextAddress(record);
        for (long tag = MemoryRecord.getFirstTag(record); tag < end; tag = getNext(tag)) {
            hashes.add(hashBytes(hasher, getAddress(tag), getLength(tag)));
        }
    }

    /** Returns an upper estimate of the probability that a signature of {@code tagCount} tags matches another tag. */
    public static double estimateFalsePositiveRate(double tagCount) {
        double bitRate = Math.min(1, tagCount * BITS_PER_TAG / Integer.SIZE);
        return bitRate * bitRate * bitRate;
    }

    public static boolean containsAll(long record, List<byte[]> tags) {
        for (int i = 0; i < tags.size(); i++) {
            if (!containsTag(record, tags.get(i))) {
                return false;
            }
        }
        return true;
    }

    public static boolean containsAny(long record, List<byte[]> tags) {
        for (int i = 0; i < tags.size(); i++) {
            if (containsTag(record, tags.get(i))) {
                return true;
            }
        }
        return false;
    }

    private static boolean containsTag(long record, byte[] expected) {
        long end = MemoryRecord.getTextAddress(record);
        for (long tag = MemoryRecord.getFirstTag(record); tag < end; tag = getNext(tag)) {
            if (equalsBytes(getAddress(tag), getLength(tag), expected)) {
                return true;
            }
        }
        return false;
    }

    /** Selects distinct bits, because a tag with fewer bits would match far more signatures. */
    private static int selectBits(long hash) {
        int bits = 0;
        for (int i = 0; i < BITS_PER_TAG; i++) {
            int bit = 1 << (int) (hash >>> (i * Byte.SIZE));
            while ((bits & bit) != 0) {
                bit = Integer.rotateLeft(bit, 1);
            }
            bits |= bit;
        }
        return bits;
    }
}
