package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.copyFromArray;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;
import static io.relaymem.engine.offheap.NativeMemory.hashBytes;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putShort;

import io.relaymem.engine.format.Command;
import io.relaymem.engine.format.StableHash;

/** The off-heap layout of one entry of the {@link RequestIdTable}. An entry is its address. */
public final class RequestIdEntry {
    static final int KEY = 0;
    static final int BYTES = 40;

    private static final int CONTENT_HASH = 12;
    private static final int REQUEST_TIME = 16;
    private static final int INDEX = 22;
    private static final int EPOCH = 28;
    private static final int COUNT_AND_STATUS = 32;
    private static final int TIMESTAMP_SECONDS = 36;
    private static final int STATUS_BITS = 2;
    private static final long MS_PER_SECOND = 1000;

    private RequestIdEntry() {}

    public static int getContentHash(long entry) {
        return getInt(entry + CONTENT_HASH);
    }

    public static int getStatus(long entry) {
        return getInt(entry + COUNT_AND_STATUS) & ((1 << STATUS_BITS) - 1);
    }

    public static int getCount(long entry) {
        return getInt(entry + COUNT_AND_STATUS) >>> STATUS_BITS;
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
        putInt(entry + CONTENT_HASH, command.contentHash());
        putUnsigned48(entry + REQUEST_TIME, command.requestTimeMs() - Command.NO_REQUEST_TIME);
        putInt(entry + TIMESTAMP_SECONDS, (int) Math.ceilDiv(timestampMs, MS_PER_SECOND));
    }

    static void setResult(long entry, int status, long epoch, long index, int count) {
        putUnsigned48(entry + INDEX, index);
        putInt(entry + EPOCH, (int) epoch);
        putInt(entry + COUNT_AND_STATUS, (count << STATUS_BITS) | status);
    }

    private static long getUnsigned48(long address) {
        return Integer.toUnsignedLong(getInt(address))
                | ((long) getUnsignedShort(address + Integer.BYTES) << Integer.SIZE);
    }

    private static void putUnsigned48(long address, long value) {
        putInt(address, (int) value);
        putShort(address + Integer.BYTES, (int) (value >>> Integer.SIZE));
    }
}
