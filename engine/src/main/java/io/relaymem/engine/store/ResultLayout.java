package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.putInt;

import io.relaymem.engine.format.Command;

/**
 * The off-heap layout of a request id with its first result. An entry is its address. It starts with the key and ends
 * with the write's timestamp.
 */
public interface ResultLayout {
    int ENTRY_BYTES = 40;
    int TIMESTAMP_SECONDS = 36;
    long MS_PER_SECOND = 1000;

    long getKeyPrefix(Command command);

    /** Returns the hash slot of a key whose first bytes are {@code fingerprint}. */
    int getSlot(long fingerprint);

    /** Returns the time in a UUIDv7, exact to the second, or {@link Command#NO_REQUEST_TIME}. */
    long getRequestTimeMs(long entry);

    FirstResult readResult(long entry, Command repeat);

    /** Writes all fields between the key and the timestamp. */
    void writeResult(long entry, Command command, int status, long epoch, long index, int count);

    /** Returns the write's timestamp, rounded up to a second so that the retention is never shortened. */
    static long getTimestampMs(long entry) {
        return Integer.toUnsignedLong(getInt(entry + TIMESTAMP_SECONDS)) * MS_PER_SECOND;
    }

    static void setTimestampMs(long entry, long timestampMs) {
        putInt(entry + TIMESTAMP_SECONDS, (int) Math.ceilDiv(timestampMs, MS_PER_SECOND));
    }
}
