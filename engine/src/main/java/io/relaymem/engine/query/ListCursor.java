package io.relaymem.engine.query;

import io.relaymem.api.ErrorCode;
import io.relaymem.api.RequestException;
import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.store.MemoryRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;

/**
 * The version and id of the last memory of a page. It names no local state, so it is valid on every node. Its text is
 * the URL-safe Base64 of a format version, both values and a checksum.
 */
record ListCursor(long version, byte[] id) {
    private static final byte FORMAT_VERSION = 1;
    private static final int FIXED_BYTES = 1 + Long.BYTES + Integer.BYTES;
    private static final Base64.Encoder ENCODER = Base64.getUrlEncoder().withoutPadding();

    static ListCursor decode(byte[] text) {
        byte[] bytes;
        try {
            bytes = Base64.getUrlDecoder().decode(text);
        } catch (IllegalArgumentException notBase64) {
            throw createMalformedException();
        }
        ByteBuffer input = Buffers.wrap(bytes);
        if (bytes.length <= FIXED_BYTES
                || input.get() != FORMAT_VERSION
                || input.getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes)) {
            throw createMalformedException();
        }
        return new ListCursor(input.getLong(), Buffers.readArray(input, bytes.length - FIXED_BYTES));
    }

    byte[] encode() {
        byte[] bytes = new byte[FIXED_BYTES + id.length];
        Buffers.wrap(bytes).put(FORMAT_VERSION).putLong(version).put(id).putInt(computeChecksum(bytes));
        return ENCODER.encode(bytes);
    }

    /** Returns whether {@code record} belongs to a later page. */
    boolean precedesRecord(long record) {
        long recordVersion = MemoryRecord.getVersion(record);
        return recordVersion < version
                || (recordVersion == version && Arrays.compareUnsigned(MemoryRecord.copyId(record), id) > 0);
    }

    private static int computeChecksum(byte[] bytes) {
        return StableHash.HASHER.hashBytesToInt(bytes, 0, bytes.length - Integer.BYTES);
    }

    private static RequestException createMalformedException() {
        return new RequestException(
                ErrorCode.INVALID_ARGUMENT, "cursor is malformed: pass the cursor of the previous page unchanged");
    }
}
