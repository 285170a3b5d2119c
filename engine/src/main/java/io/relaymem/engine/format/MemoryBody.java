package io.relaymem.engine.format;

import io.relaymem.api.vector.VectorEncoding;
import io.relaymem.api.vector.VectorType;
import io.relaymem.engine.vector.CompactVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The caller-supplied fields of a memory, each in its stored form. The encoding is the same in commands, in RAM and in
 * snapshots, so a replica stores a memory with one copy: a header of lengths, then id, tags, text, metadata and vector.
 *
 * @param tags the distinct tags in bytewise order, each after its 16-bit length
 * @param metadata empty if there is none
 * @param vectorFormat the dimension, or 0 without a vector. From cluster version 2, its high bits are the {@link VectorType}.
 * @param vector little-endian float32 values, or a {@link CompactVector}; empty if there is none
 */
public record MemoryBody(
        byte[] id, int tagCount, byte[] tags, byte[] text, byte[] metadata, int vectorFormat, byte[] vector) {
    // Offsets in the header. The last word holds the text's length in 24 bits, then the tag count.
    public static final int ID_LENGTH = 0;
    public static final int TAGS_LENGTH = 2;
    public static final int METADATA_LENGTH = 4;
    public static final int VECTOR_FORMAT = 6;
    public static final int TEXT_LENGTH = 8;
    public static final int TAG_COUNT = 11;
    public static final int HEADER_BYTES = 12;
    public static final int TEXT_LENGTH_MASK = 0xFFFFFF;

    /** The logical size of a memory's version and three timestamps. */
    static final int FIXED_LOGICAL_BYTES = 4 * Long.BYTES;

    private static final int TYPE_SHIFT = 14;
    private static final byte[] EMPTY = {};

    /** Converts request fields to their stored form. A null field is stored as empty. */
    public static MemoryBody of(
            byte[] id,
            byte @Nullable [] text,
            @Nullable List<byte[]> tags,
            float @Nullable [] vector,
            byte @Nullable [] metadata) {
        Set<byte[]> distinctTags = new TreeSet<>(Arrays::compareUnsigned);
        if (tags != null) {
            distinctTags.addAll(tags);
        }
        return new MemoryBody(
                id,
                distinctTags.size(),
                encodeTags(distinctTags),
                text == null ? EMPTY : text,
                metadata == null ? EMPTY : metadata,
                vector == null ? 0 : vector.length,
                vector == null ? EMPTY : encodeVector(vector));
    }

    /** Returns this body with its float32 vector, which it must have, converted to the compact {@code type}. */
    public MemoryBody convertVector(VectorType type) {
        float[] components = new float[vectorFormat];
        Buffers.wrap(vector).asFloatBuffer().get(components);
        return new MemoryBody(
                id,
                tagCount,
                tags,
                text,
                metadata,
                type.ordinal() << TYPE_SHIFT | vectorFormat,
                VectorEncoding.encodeVector(type, components));
    }

    public static boolean isCompact(int vectorFormat) {
        return vectorFormat >>> TYPE_SHIFT != 0;
    }

    public static VectorType getVectorType(int vectorFormat) {
        return VectorType.fromOrdinal(vectorFormat >>> TYPE_SHIFT);
    }

    public static int getDimension(int vectorFormat) {
        return vectorFormat & ((1 << TYPE_SHIFT) - 1);
    }

    /** Accepts a malformed {@code vectorFormat}. */
    public static int getVectorBytes(int vectorFormat) {
        if (!isCompact(vectorFormat)) {
            return vectorFormat * Float.BYTES;
        }
        boolean isInt8 = vectorFormat >>> TYPE_SHIFT == VectorType.INT8.ordinal();
        return VectorEncoding.getByteCount(isInt8 ? VectorType.INT8 : VectorType.FLOAT16, getDimension(vectorFormat));
    }

    public static MemoryBody decode(UnsafeBuffer body) {
        ByteBuffer input =
                Buffers.wrap(Buffers.copyRange(body, 0, body.capacity())).position(HEADER_BYTES);
        return new MemoryBody(
                Buffers.readArray(input, input.getChar(ID_LENGTH)),
                getTagCount(body),
                Buffers.readArray(input, input.getChar(TAGS_LENGTH)),
                Buffers.readArray(input, input.getInt(TEXT_LENGTH) & TEXT_LENGTH_MASK),
                Buffers.readArray(input, input.getChar(METADATA_LENGTH)),
                input.getChar(VECTOR_FORMAT),
                Buffers.readArray(input, getVectorBytes(input.getChar(VECTOR_FORMAT))));
    }

    public UnsafeBuffer encode() {
        byte[] bytes = new byte[HEADER_BYTES + id.length + tags.length + text.length + metadata.length + vector.length];
        UnsafeBuffer body = new UnsafeBuffer(bytes);
        body.putChar(ID_LENGTH, (char) id.length);
        body.putChar(TAGS_LENGTH, (char) tags.length);
        body.putChar(METADATA_LENGTH, (char) metadata.length);
        body.putChar(VECTOR_FORMAT, (char) vectorFormat);
        body.putInt(TEXT_LENGTH, text.length | (tagCount << 24));
        int offset = HEADER_BYTES;
        for (byte[] field : new byte[][] {id, tags, text, metadata, vector}) {
            System.arraycopy(field, 0, bytes, offset, field.length);
            offset += field.length;
        }
        return body;
    }

    /** Returns {@code stored} with the fields of {@code given} that are in {@code fieldMask}. It copies each field once. */
    static UnsafeBuffer mergeFields(UnsafeBuffer stored, UnsafeBuffer given, int fieldMask) {
        UnsafeBuffer tags = (fieldMask & Mutation.TAGS) == 0 ? stored : given;
        UnsafeBuffer text = (fieldMask & Mutation.TEXT) == 0 ? stored : given;
        UnsafeBuffer metadata = (fieldMask & Mutation.METADATA) == 0 ? stored : given;
        UnsafeBuffer vector = (fieldMask & Mutation.VECTOR) == 0 ? stored : given;
        UnsafeBuffer[] sources = {stored, tags, text, metadata, vector};
        int length = HEADER_BYTES;
        for (int field = 0; field < sources.length; field++) {
            length += getFieldLength(sources[field], field);
        }
        UnsafeBuffer merged = new UnsafeBuffer(new byte[length]);
        merged.putChar(ID_LENGTH, stored.getChar(ID_LENGTH));
        merged.putChar(TAGS_LENGTH, tags.getChar(TAGS_LENGTH));
        merged.putChar(METADATA_LENGTH, metadata.getChar(METADATA_LENGTH));
        merged.putChar(VECTOR_FORMAT, vector.getChar(VECTOR_FORMAT));
        merged.putInt(TEXT_LENGTH, text.getInt(TEXT_LENGTH));
        merged.putByte(TAG_COUNT, tags.getByte(TAG_COUNT));
        for (int field = 0, offset = HEADER_BYTES; field < sources.length; field++) {
            int sourceOffset = HEADER_BYTES;
            for (int earlier = 0; earlier < field; earlier++) {
                sourceOffset += getFieldLength(sources[field], earlier);
            }
            int fieldLength = getFieldLength(sources[field], field);
            merged.putBytes(offset, sources[field], sourceOffset, fieldLength);
            offset += fieldLength;
        }
        return merged;
    }

    /** The fields are numbered in their stored order: id, tags, text, metadata and vector. */
    private static int getFieldLength(UnsafeBuffer body, int field) {
        return switch (field) {
            case 0 -> body.getChar(ID_LENGTH);
            case 1 -> body.getChar(TAGS_LENGTH);
            case 2 -> body.getInt(TEXT_LENGTH) & TEXT_LENGTH_MASK;
            case 3 -> body.getChar(METADATA_LENGTH);
            default -> getVectorBytes(body.getChar(VECTOR_FORMAT));
        };
    }

    public static byte[] decodeId(UnsafeBuffer body) {
        return Buffers.copyRange(body, HEADER_BYTES, body.getChar(ID_LENGTH));
    }

    public static byte[] decodeMetadata(UnsafeBuffer body) {
        int length = body.getChar(METADATA_LENGTH);
        return Buffers.copyRange(
                body, decodeLength(body) - getVectorBytes(body.getChar(VECTOR_FORMAT)) - length, length);
    }

    /** Returns the length of the body that starts with {@code header}. */
    public static int decodeLength(UnsafeBuffer header) {
        return HEADER_BYTES
                + header.getChar(ID_LENGTH)
                + header.getChar(TAGS_LENGTH)
                + (header.getInt(TEXT_LENGTH) & TEXT_LENGTH_MASK)
                + header.getChar(METADATA_LENGTH)
                + getVectorBytes(header.getChar(VECTOR_FORMAT));
    }

    public static boolean hasVector(UnsafeBuffer body) {
        return body.getChar(VECTOR_FORMAT) != 0;
    }

    /** Returns what the memory counts towards {@code max-memory}. */
    public static int getLogicalBytes(UnsafeBuffer body) {
        return getLogicalBytes(body.capacity(), getTagCount(body));
    }

    public static int getLogicalBytes(int bodyLength, int tagCount) {
        return bodyLength - HEADER_BYTES - tagCount * Short.BYTES + FIXED_LOGICAL_BYTES;
    }

    /** Returns the logical bytes of the fields in {@code fieldMask}, which is a {@link Mutation#fieldMask}. */
    public static int computeFieldBytes(UnsafeBuffer body, int fieldMask) {
        return ((fieldMask & Mutation.TAGS) == 0 ? 0 : body.getChar(TAGS_LENGTH) - getTagCount(body) * Short.BYTES)
                + ((fieldMask & Mutation.TEXT) == 0 ? 0 : body.getInt(TEXT_LENGTH) & TEXT_LENGTH_MASK)
                + ((fieldMask & Mutation.METADATA) == 0 ? 0 : body.getChar(METADATA_LENGTH))
                + ((fieldMask & Mutation.VECTOR) == 0 ? 0 : getVectorBytes(body.getChar(VECTOR_FORMAT)));
    }

    /** Returns whether all lengths are consistent, which makes it safe to read an off-heap copy without checks. */
    public static boolean isWellFormed(UnsafeBuffer body, int dimension) {
        if (body.capacity() < HEADER_BYTES) {
            return false;
        }
        int position = HEADER_BYTES + body.getChar(ID_LENGTH);
        int tagsEnd = position + body.getChar(TAGS_LENGTH);
        int vectorFormat = body.getChar(VECTOR_FORMAT);
        if (position == HEADER_BYTES
                || (vectorFormat != 0 && getDimension(vectorFormat) != dimension)
                || vectorFormat >>> TYPE_SHIFT > VectorType.INT8.ordinal()
                || decodeLength(body) != body.capacity()) {
            return false;
        }
        int tagCount = 0;
        for (; position + Short.BYTES <= tagsEnd; tagCount++) {
            position += Short.BYTES + body.getChar(position);
        }
        return position == tagsEnd && tagCount == getTagCount(body);
    }

    public static int getTagCount(UnsafeBuffer body) {
        return Byte.toUnsignedInt(body.getByte(TAG_COUNT));
    }

    private static byte[] encodeTags(Set<byte[]> tags) {
        int length = 0;
        for (byte[] tag : tags) {
            length += Short.BYTES + tag.length;
        }
        byte[] encoded = new byte[length];
        ByteBuffer output = Buffers.wrap(encoded);
        for (byte[] tag : tags) {
            output.putChar((char) tag.length).put(tag);
        }
        return encoded;
    }

    private static byte[] encodeVector(float[] vector) {
        byte[] encoded = new byte[vector.length * Float.BYTES];
        Buffers.wrap(encoded).asFloatBuffer().put(vector);
        return encoded;
    }
}
