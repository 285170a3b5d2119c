package io.relaymem.engine.quota;

import io.relaymem.engine.format.Buffers;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The limits on the logical bytes of the namespaces whose names start with {@code prefix}.
 *
 * @param maxBytes the limit of each namespace, or {@link #NO_LIMIT} to leave that to a shorter prefix
 * @param maxTotalBytes the limit of all of them together, or {@link #NO_LIMIT}
 * @param revision the revision of the {@link Quotas} that last changed this quota
 */
@SuppressWarnings("ArrayRecordComponent") // Quotas are compared by their encoding.
public record Quota(byte[] prefix, long maxBytes, long maxTotalBytes, long revision) {
    public static final long NO_LIMIT = -1;

    static Quota decode(ByteBuffer input) {
        return new Quota(Buffers.readArray(input, input.getChar()), input.getLong(), input.getLong(), input.getLong());
    }

    byte[] encode() {
        return Buffers.allocate(Character.BYTES + prefix.length + 3 * Long.BYTES)
                .putChar((char) prefix.length)
                .put(prefix)
                .putLong(maxBytes)
                .putLong(maxTotalBytes)
                .putLong(revision)
                .array();
    }

    boolean hasLimit() {
        return maxBytes != NO_LIMIT || maxTotalBytes != NO_LIMIT;
    }

    boolean coversName(byte[] name) {
        return Arrays.equals(name, 0, Math.min(name.length, prefix.length), prefix, 0, prefix.length);
    }
}
