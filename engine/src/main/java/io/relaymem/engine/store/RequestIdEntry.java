package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.copyFromArray;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsigned48;
import static io.relaymem.engine.offheap.NativeMemory.hashBytes;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putUnsigned48;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.StableHash;

/**
 * The off-heap layout of one entry of the {@link RequestIdTable}. An entry is its address.
 *
 * <p>One word holds, from the low bits up, the status, a flag, a 10-bit count and the high 51 bits of the content hash.
 * The flag marks a forget-all. Its count takes the hash's bits, because every forget-all has the same content.
 */
public final class RequestIdEntry {
    static final int KEY = 0;
    static final int BYTES = 40;

    private static final int RESULT_WORD = 12;
    private static final int REQUEST_TIME = 20;
    private static final int INDEX = 26;
    private static final int EPOCH = 32;
    private static final int TIMESTAMP_SECONDS = 36;

    private static final int STATUS_MASK = 3;
    private static final int FORGET_ALL_FLAG = 4;
    private static final int COUNT_SHIFT = 3;
    private static final long HASH_MASK = -1L << (COUNT_SHIFT + 10);
    private static final long MS_PER_SECOND = 1000;

    private RequestIdEntry() {}

    /** Returns whether {@code command} has the contents of the write that added the entry. */
    public static boolean hasSameContent(long entry, Command command) {
        long word = getLong(entry + RESULT_WORD);
        return (word & FORGET_ALL_FLAG) != 0
                ? command.isForgetAll()
                : ((word ^ command.contentHash()) & HASH_MASK) == 0;
    }

    public static int getStatus(long entry) {
        return getInt(entry + RESULT_WORD) & STATUS_MASK;
    }

    public static int getCount(long entry) {
        long word = getLong(entry + RESULT_WORD);
        return (int) (((word & FORGET_ALL_FLAG) != 0 ? word : word & ~HASH_MASK) >>> COUNT_SHIFT);
    }

    public static long getEpoch(long entry) {
        return Integer.toUnsignedLong(getInt(entry + EPOCH));
    }

    public static long getIndex(long entry) {
        return getUnsigned48(entry + INDEX);
    }

    static long getRequestTimeMs(long entry) {
        return getUnsigned48(entry + REQUEST_TIME) + Command.NO_REQUEST_TIME;
    }

    /** Returns the write's timestamp, rounded up to a second so that the retention is never shortened. */
    static long getTimestampMs(long entry) {
        return Integer.toUnsignedLong(getInt(entry + TIMESTAMP_SECONDS)) * MS_PER_SECOND;
    }

    static long computeDigest(long entry) {
        return hashBytes(StableHash.HASHER, entry, BYTES);
    }

    static void setRequest(long entry, Command command, long timestampMs) {
        copyFromArray(command.requestKey(), 0, entry + KEY, Command.REQUEST_KEY_BYTES);
        putUnsigned48(entry + REQUEST_TIME, command.requestTimeMs() - Command.NO_REQUEST_TIME);
        putInt(entry + TIMESTAMP_SECONDS, (int) Math.ceilDiv(timestampMs, MS_PER_SECOND));
    }

    static void setResult(long entry, Command command, int status, long epoch, long index, int count) {
        putUnsigned48(entry + INDEX, index);
        putInt(entry + EPOCH, (int) epoch);
        long content = command.isForgetAll() ? FORGET_ALL_FLAG : command.contentHash() & HASH_MASK;
        putLong(entry + RESULT_WORD, content | ((long) count << COUNT_SHIFT) | status);
    }
}
