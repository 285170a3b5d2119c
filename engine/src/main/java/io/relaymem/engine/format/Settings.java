package io.relaymem.engine.format;

import java.nio.ByteBuffer;

/** The replicated limits that decide the result of applying an entry. They change only through the log. */
public record Settings(long maxMemoryBytes, long requestIdRetentionMs, int maxRequestIdCount, int maxExpiriesPerEntry) {
    public static final int ENCODED_BYTES = 1 + 2 * Long.BYTES + 2 * Integer.BYTES;

    private static final byte FORMAT_VERSION = 1;

    public static Settings decode(ByteBuffer input) {
        byte version = input.get();
        if (version != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "settings format version is " + version + ", expected " + FORMAT_VERSION);
        }
        return new Settings(input.getLong(), input.getLong(), input.getInt(), input.getInt());
    }

    public byte[] encode() {
        return Buffers.allocate(ENCODED_BYTES)
                .put(FORMAT_VERSION)
                .putLong(maxMemoryBytes)
                .putLong(requestIdRetentionMs)
                .putInt(maxRequestIdCount)
                .putInt(maxExpiriesPerEntry)
                .array();
    }
}
