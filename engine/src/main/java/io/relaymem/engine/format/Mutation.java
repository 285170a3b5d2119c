package io.relaymem.engine.format;

import io.relaymem.api.MemoryTimes;
import io.relaymem.api.Operation;
import io.relaymem.api.RequestException;
import io.relaymem.api.filter.Filter;
import io.relaymem.api.parse.JsonRequestParser;
import io.relaymem.api.vector.VectorType;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One operation of a {@link Command}.
 *
 * @param fieldMask the fields that an update replaces
 * @param body an encoded {@link MemoryBody}; for a forget or a refresh it holds only the id, for a forget-all it is empty, and
 *     for {@link Kind#FORGET_MATCHING} it is the JSON of the filter
 */
public record Mutation(Kind kind, int fieldMask, long ttlMs, long ifVersion, MemoryTimes times, UnsafeBuffer body) {
    public static final int TEXT = 1;
    public static final int TAGS = 2;
    public static final int VECTOR = 4;
    public static final int METADATA = 8;

    /** With {@link #METADATA}, the body holds a patch instead of a replacement. From cluster version 2. */
    public static final int METADATA_PATCH = 128;

    // Most operations have none of these values, so each is encoded only if its flag is set.
    private static final int HAS_TTL = 16;
    private static final int HAS_CONDITION = 32;
    private static final int HAS_TIMES = 64;

    private static final int TIMES_BYTES = 3 * Long.BYTES;

    /** The kind, the flags and the body's length. The times, the time to live, the condition and the body follow. */
    static final int HEADER_BYTES = 6;

    private static final int FLAGS = 1;
    private static final int BODY_LENGTH = 2;
    private static final List<Kind> KINDS = List.of(Kind.values());

    /** The ordinals are part of the command format. */
    public enum Kind {
        REMEMBER,
        UPDATE,
        FORGET,
        FORGET_ALL,
        FORGET_MATCHING,

        /** From cluster version 2. */
        REFRESH
    }

    /** Tests the header of the encoded mutation at {@code offset}. */
    interface HeaderPredicate {
        boolean test(UnsafeBuffer input, int offset);
    }

    /** Returns the mutation at {@code offset}, or null if it is malformed or truncated. */
    static @Nullable Mutation decode(UnsafeBuffer input, int offset, int dimension) {
        if (offset > input.capacity() - HEADER_BYTES) {
            return null;
        }
        int ordinal = Byte.toUnsignedInt(input.getByte(offset));
        int flags = Byte.toUnsignedInt(input.getByte(offset + FLAGS));
        int bodyLength = input.getInt(offset + BODY_LENGTH);
        int ttlOffset = offset + getBodyOffset(flags & HAS_TIMES);
        int bodyOffset = offset + getBodyOffset(flags);
        if (ordinal >= KINDS.size() || bodyLength < 0 || bodyLength > input.capacity() - bodyOffset) {
            return null;
        }
        Mutation mutation = new Mutation(
                KINDS.get(ordinal),
                flags & (TEXT | TAGS | VECTOR | METADATA | METADATA_PATCH),
                (flags & HAS_TTL) == 0 ? Operation.NO_TTL : input.getLong(ttlOffset),
                (flags & HAS_CONDITION) == 0 ? Operation.ANY_VERSION : input.getLong(bodyOffset - Long.BYTES),
                (flags & HAS_TIMES) == 0 ? MemoryTimes.NONE : decodeTimes(input, offset + HEADER_BYTES),
                new UnsafeBuffer(input, bodyOffset, bodyLength));
        return flags == mutation.getFlags() && mutation.hasWellFormedBody(dimension) ? mutation : null;
    }

    static boolean hasTtlAt(UnsafeBuffer input, int offset) {
        return (input.getByte(offset + FLAGS) & (HAS_TTL | HAS_TIMES)) != 0;
    }

    static boolean storesContentAt(UnsafeBuffer input, int offset) {
        return input.getByte(offset) == Kind.REMEMBER.ordinal() || input.getByte(offset) == Kind.UPDATE.ordinal();
    }

    /** A refresh also copies the stored record. */
    static boolean isUpdateAt(UnsafeBuffer input, int offset) {
        return input.getByte(offset) == Kind.UPDATE.ordinal() || input.getByte(offset) == Kind.REFRESH.ordinal();
    }

    static long readEncodedSize(UnsafeBuffer input, int offset) {
        return getBodyOffset(input.getByte(offset + FLAGS))
                + Integer.toUnsignedLong(input.getInt(offset + BODY_LENGTH));
    }

    /** Returns the filter of a {@link Kind#FORGET_MATCHING}. */
    public Filter decodeFilter() {
        return JsonRequestParser.parseLoggedFilter(Buffers.copyRange(body, 0, body.capacity()));
    }

    public boolean isForgetAll() {
        return kind == Kind.FORGET_ALL || kind == Kind.FORGET_MATCHING;
    }

    public boolean hasTtl() {
        return ttlMs != Operation.NO_TTL;
    }

    public boolean hasCondition() {
        return ifVersion != Operation.ANY_VERSION;
    }

    public boolean hasMetadataPatch() {
        return (fieldMask & METADATA_PATCH) != 0;
    }

    /** Returns this update with {@code metadata} as the replacement, in place of its patch. */
    public Mutation withPatchedMetadata(byte[] metadata) {
        MemoryBody given = MemoryBody.decode(body);
        MemoryBody patched = new MemoryBody(
                given.id(),
                given.tagCount(),
                given.tags(),
                given.text(),
                metadata,
                given.vectorFormat(),
                given.vector());
        return new Mutation(kind, fieldMask & ~METADATA_PATCH, ttlMs, ifVersion, times, patched.encode());
    }

    /** Returns this mutation with its float32 vector, if it has one, converted to the compact {@code type}. */
    public Mutation convertVector(VectorType type) {
        return isForgetAll() || !MemoryBody.hasVector(body)
                ? this
                : new Mutation(
                        kind,
                        fieldMask,
                        ttlMs,
                        ifVersion,
                        times,
                        MemoryBody.decode(body).convertVector(type).encode());
    }

    /** Returns {@code storedBody} with the fields of this update replaced. */
    public UnsafeBuffer mergeInto(UnsafeBuffer storedBody) {
        return MemoryBody.mergeFields(storedBody, body, fieldMask);
    }

    int getEncodedSize() {
        return HEADER_BYTES
                + (times.isEmpty() ? 0 : TIMES_BYTES)
                + (hasTtl() ? Long.BYTES : 0)
                + (hasCondition() ? Long.BYTES : 0)
                + body.capacity();
    }

    void encode(UnsafeBuffer output, int offset) {
        int bodyOffset = offset + getEncodedSize() - body.capacity();
        output.putByte(offset, (byte) kind.ordinal());
        output.putByte(offset + FLAGS, (byte) getFlags());
        output.putInt(offset + BODY_LENGTH, body.capacity());
        int valueOffset = offset + HEADER_BYTES;
        if (!times.isEmpty()) {
            output.putLong(valueOffset, times.createdAtMs());
            output.putLong(valueOffset + Long.BYTES, times.updatedAtMs());
            output.putLong(valueOffset + 2 * Long.BYTES, times.expiresAtMs());
            valueOffset += TIMES_BYTES;
        }
        if (hasTtl()) {
            output.putLong(valueOffset, ttlMs);
        }
        if (hasCondition()) {
            output.putLong(bodyOffset - Long.BYTES, ifVersion);
        }
        output.putBytes(bodyOffset, body, 0, body.capacity());
    }

    private int getFlags() {
        return fieldMask
                | (hasTtl() ? HAS_TTL : 0)
                | (hasCondition() ? HAS_CONDITION : 0)
                | (times.isEmpty() ? 0 : HAS_TIMES);
    }

    private static int getBodyOffset(int flags) {
        return HEADER_BYTES
                + ((flags & HAS_TIMES) == 0 ? 0 : TIMES_BYTES)
                + Integer.bitCount(flags & (HAS_TTL | HAS_CONDITION)) * Long.BYTES;
    }

    private static MemoryTimes decodeTimes(UnsafeBuffer input, int offset) {
        return new MemoryTimes(
                input.getLong(offset), input.getLong(offset + Long.BYTES), input.getLong(offset + 2 * Long.BYTES));
    }

    private boolean hasWellFormedBody(int dimension) {
        try {
            if (kind == Kind.FORGET_MATCHING) {
                decodeFilter();
                return true;
            }
            if (kind == Kind.REFRESH && (!hasTtl() || fieldMask != 0 || !times.isEmpty())) {
                return false;
            }
            return kind == Kind.FORGET_ALL
                    || (MemoryBody.isWellFormed(body, dimension) && (!hasMetadataPatch() || hasWellFormedPatch()));
        } catch (RequestException malformedJson) {
            return false;
        }
    }

    private boolean hasWellFormedPatch() {
        byte[] patch = MemoryBody.decodeMetadata(body);
        return kind == Kind.UPDATE
                && (fieldMask & METADATA) != 0
                && Arrays.equals(patch, JsonRequestParser.parseMetadata(patch));
    }
}
