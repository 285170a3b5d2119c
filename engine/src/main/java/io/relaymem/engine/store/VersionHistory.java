package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedByte;

import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The earlier versions of a memory, which give it a stable position in a paged list while it is rewritten. A history
 * has the version that created the memory, the {@link #RECENT_VERSION_COUNT} latest, and three between them.
 *
 * <p>The encoding is the number of bytes that follow, then the differences between consecutive versions as unsigned
 * LEB128, from the record's own version downwards. Digests cover it, so {@link #selectRemovedIndex} is part of the log's
 * semantics. After a refresh, the first byte also has {@link #IS_REFRESHED}, and 8 more bytes hold the difference between the
 * record's version and its {@link MemoryRecord#getContentVersion}.
 */
public final class VersionHistory {
    /** {@link #findVersionAt} is exact for a memory that has had up to this many writes since the index. */
    public static final int RECENT_VERSION_COUNT = 8;

    /** The version of a memory at an index before its creation. */
    public static final long ABSENT = 0;

    static final byte[] EMPTY = {};

    private static final int MAX_VERSION_COUNT = RECENT_VERSION_COUNT + 4;
    private static final int IS_REFRESHED = 128;
    private static final int DIGIT_BITS = 7;
    private static final int CONTINUATION = 1 << DIGIT_BITS;

    /** The continuation bits of eight bytes. A difference is one word, because a branch on each byte is mispredicted. */
    private static final long CONTINUATIONS = 0x8080808080808080L;

    private VersionHistory() {}

    /**
     * Returns the highest known version of the memory that is at most {@code index}, or {@link #ABSENT}. Later writes
     * can lower the result for a past index, but never raise it and never make it {@link #ABSENT}.
     */
    public static long findVersionAt(long record, long index) {
        Decoder versions = new Decoder(record);
        while (versions.version > index) {
            if (!versions.decodeNext()) {
                return ABSENT;
            }
        }
        return versions.version;
    }

    /** Returns whether no version between {@link #findVersionAt} and {@code index} can have been dropped. */
    public static boolean isExactAt(long record, long index) {
        Decoder versions = new Decoder(record);
        int count = 0;
        do {
            if (versions.version == index || (versions.version < index && count <= RECENT_VERSION_COUNT)) {
                return true;
            }
            count++;
        } while (versions.decodeNext());
        return count <= MAX_VERSION_COUNT;
    }

    /** Returns the version of {@code replacedRecord} that the history of {@code record} omits, or {@link #ABSENT}. */
    static long findDroppedVersion(long replacedRecord, long record) {
        Decoder previous = new Decoder(replacedRecord);
        Decoder current = new Decoder(record);
        while (current.decodeNext()) {
            if (current.version != previous.version) {
                return previous.version;
            }
            previous.decodeNext();
        }
        return ABSENT;
    }

    /** Returns the history of the record with {@code version} that replaces {@code replacedRecord}. */
    static byte[] encodeSuccessor(long replacedRecord, long version, long contentVersion) {
        // An age is the distance below version. The array is in ascending order.
        long[] ages = new long[MAX_VERSION_COUNT + 1];
        int count = 0;
        Decoder versions = new Decoder(replacedRecord);
        do {
            ages[count++] = version - versions.version;
        } while (versions.decodeNext());
        if (count > MAX_VERSION_COUNT) {
            int removedIndex = selectRemovedIndex(ages);
            count--;
            System.arraycopy(ages, removedIndex + 1, ages, removedIndex, count - removedIndex);
        }
        return encodeAges(ages, count, version - contentVersion);
    }

    static int getEncodedLength(long history) {
        return decodeLength(getUnsignedByte(history));
    }

    /** Returns the record's version minus its {@link MemoryRecord#getContentVersion}. */
    static long getRefreshDistance(long history) {
        int header = getUnsignedByte(history);
        return header < IS_REFRESHED ? 0 : getLong(history + getDifferencesEnd(header));
    }

    private static int decodeLength(int header) {
        return getDifferencesEnd(header) + (header < IS_REFRESHED ? 0 : Long.BYTES);
    }

    private static int getDifferencesEnd(int header) {
        return 1 + (header & ~IS_REFRESHED);
    }

    /** Returns whether the range from {@code start} to {@code end} is one history, which is then safe to decode. */
    static boolean isWellFormed(byte[] bytes, int start, int end) {
        if (end - start < 2 || decodeLength(Byte.toUnsignedInt(bytes[start])) != end - start) {
            return false;
        }
        int differencesEnd = start + getDifferencesEnd(Byte.toUnsignedInt(bytes[start]));
        int versionCount = 0;
        int continuedCount = 0;
        for (int i = start + 1; i < differencesEnd && continuedCount < Long.BYTES; i++) {
            continuedCount = (bytes[i] & CONTINUATION) == 0 ? 0 : continuedCount + 1;
            versionCount += continuedCount == 0 ? 1 : 0;
        }
        return continuedCount == 0 && versionCount <= MAX_VERSION_COUNT;
    }

    /**
     * Selects the version whose two neighbors have the lowest ratio of ages. That keeps the last version before a burst
     * of writes, which is the one that a list needs if its client rewrites what it reads.
     */
    private static int selectRemovedIndex(long[] ages) {
        int removedIndex = RECENT_VERSION_COUNT;
        double lowestRatio = Double.POSITIVE_INFINITY;
        for (int i = RECENT_VERSION_COUNT; i < MAX_VERSION_COUNT; i++) {
            double ratio = (double) ages[i + 1] / (double) ages[i - 1];
            if (ratio < lowestRatio) {
                lowestRatio = ratio;
                removedIndex = i;
            }
        }
        return removedIndex;
    }

    private static byte[] encodeAges(long[] ages, int count, long refreshDistance) {
        byte[] bytes = new byte[1 + (count + 1) * Long.BYTES];
        UnsafeBuffer output = new UnsafeBuffer(bytes);
        int length = 1;
        long previousAge = 0;
        for (int i = 0; i < count; i++) {
            long digits = Long.expand(ages[i] - previousAge, ~CONTINUATIONS);
            int lastDigitIndex = (Long.SIZE - 1 - Long.numberOfLeadingZeros(digits)) / Byte.SIZE;
            output.putLong(length, digits | (CONTINUATIONS & ~(-1L << (lastDigitIndex * Byte.SIZE))));
            length += lastDigitIndex + 1;
            previousAge = ages[i];
        }
        bytes[0] = (byte) (length - 1);
        if (refreshDistance != 0) {
            bytes[0] |= (byte) IS_REFRESHED;
            output.putLong(length, refreshDistance);
            length += Long.BYTES;
        }
        return Arrays.copyOf(bytes, length);
    }

    /** Iterates over a record's versions in descending order, starting at its own. */
    private static final class Decoder {
        private final long end;
        private long address;
        private long version;

        Decoder(long record) {
            long history = MemoryRecord.getHistoryAddress(record);
            address = history + 1;
            end = history == NULL ? address : history + getDifferencesEnd(getUnsignedByte(history));
            version = MemoryRecord.getVersion(record);
        }

        boolean decodeNext() {
            if (address >= end) {
                return false;
            }
            long word = getLong(address);
            int bitCount = Long.numberOfTrailingZeros(~word & CONTINUATIONS) + 1;
            version -= Long.compress(word & (-1L >>> (Long.SIZE - bitCount)), ~CONTINUATIONS);
            address += bitCount / Byte.SIZE;
            return true;
        }
    }
}
