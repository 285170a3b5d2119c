package io.relaymem.engine.format;

import io.relaymem.api.Operation;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One operation of a {@link Command}.
 *
 * @param fieldMask the fields that an update replaces
 * @param body an encoded {@link MemoryBody}; for a forget it holds only the id, and for a forget-all it is empty
 */
public record Mutation(Kind kind, int fieldMask, long ttlMs, long ifVersion, byte[] body) {
    public static final int TEXT = 1;
    public static final int TAGS = 2;
    public static final int VECTOR = 4;
    public static final int METADATA = 8;

    // Most operations have neither value, so each is encoded only if its flag is set.
    private static final int HAS_TTL = 16;
    private static final int HAS_CONDITION = 32;
    private static final List<Kind> KINDS = List.of(Kind.values());

    /** The ordinals are part of the command format. */
    public enum Kind {
        REMEMBER,
        UPDATE,
        FORGET,
        FORGET_ALL
    }

    static Mutation decode(ByteBuffer input, int dimension) {
        int ordinal = Byte.toUnsignedInt(input.get());
        if (ordinal >= KINDS.size()) {
            throw new IllegalArgumentException("unknown operation kind " + ordinal);
        }
        Kind kind = KINDS.get(ordinal);
        int flags = input.get();
        long ttlMs = (flags & HAS_TTL) == 0 ? Operation.NO_TTL : input.getLong();
        long ifVersion = (flags & HAS_CONDITION) == 0 ? Operation.ANY_VERSION : input.getLong();
        byte[] body = Buffers.readArray(input, input.getInt());
        if (kind != Kind.FORGET_ALL && !MemoryBody.isWellFormed(body, dimension)) {
            throw new IllegalArgumentException(
                    "malformed memory of " + body.length + " bytes for dimension " + dimension);
        }
        return new Mutation(kind, flags & (TEXT | TAGS | VECTOR | METADATA), ttlMs, ifVersion, body);
    }

    public boolean hasTtl() {
        return ttlMs != Operation.NO_TTL;
    }

    public boolean hasCondition() {
        return ifVersion != Operation.ANY_VERSION;
    }

    /** Returns {@code storedBody} with the fields of this update replaced. */
    public byte[] mergeInto(byte[] storedBody) {
        MemoryBody stored = MemoryBody.decode(storedBody);
        MemoryBody given = MemoryBody.decode(body);
        MemoryBody tagSource = (fieldMask & TAGS) == 0 ? stored : given;
        return new MemoryBody(
                        stored.id(),
                        tagSource.tagCount(),
                        tagSource.tags(),
                        (fieldMask & TEXT) == 0 ? stored.text() : given.text(),
                        (fieldMask & METADATA) == 0 ? stored.metadata() : given.metadata(),
                        (fieldMask & VECTOR) == 0 ? stored.vector() : given.vector())
                .encode();
    }

    int getEncodedSize() {
        return 2 + (hasTtl() ? Long.BYTES : 0) + (hasCondition() ? Long.BYTES : 0) + Integer.BYTES + body.length;
    }

    void encode(ByteBuffer output) {
        output.put((byte) kind.ordinal());
        output.put((byte) (fieldMask | (hasTtl() ? HAS_TTL : 0) | (hasCondition() ? HAS_CONDITION : 0)));
        if (hasTtl()) {
            output.putLong(ttlMs);
        }
        if (hasCondition()) {
            output.putLong(ifVersion);
        }
        output.putInt(body.length).put(body);
    }
}
