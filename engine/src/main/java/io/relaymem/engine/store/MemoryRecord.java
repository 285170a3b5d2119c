package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.compareBytes;
import static io.relaymem.engine.offheap.NativeMemory.copyFromArray;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedByte;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putShort;
import static io.relaymem.engine.offheap.NativeMemory.readBytes;

import io.relaymem.engine.format.Buffers;
import io.relaymem.engine.format.MemoryBody;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.Prefetcher;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;

/**
 * The off-heap layout of one memory. A record is its address. Its image, which is what digests cover and snapshots
 * store, never changes; a write replaces the whole record.
 *
 * <pre>
 * namespace (8) | vector slot (4) | reference count (2) | image | position in the expiry heap (4, if it expires)
 * image: has expiry (2) | version (8) | created (8) | updated (8) | body | expiry time (8, if it expires)
 * </pre>
 */
public final class MemoryRecord {
    /** The expiry time of a memory that does not expire. */
    public static final long NO_EXPIRY = Long.MAX_VALUE;

    private static final int NAMESPACE = 0;
    private static final int VECTOR_SLOT = 8;
    private static final int REFERENCE_COUNT = 12;
    private static final int IMAGE = 14;
    private static final int HAS_EXPIRY = 14;
    private static final int VERSION = 16;
    private static final int CREATED_AT = 24;
    private static final int UPDATED_AT = 32;
    private static final int BODY = 40;

    static final int ID = BODY + MemoryBody.HEADER_BYTES;

    private MemoryRecord() {}

    /** Allocates a record with one reference. */
    public static long create(
            Allocator allocator, byte[] body, long version, long createdAtMs, long updatedAtMs, long expiresAtMs) {
        boolean expires = expiresAtMs != NO_EXPIRY;
        long record = allocator.allocate(BODY + body.length + (expires ? Long.BYTES + Integer.BYTES : 0));
        putShort(record + REFERENCE_COUNT, 1);
        putShort(record + HAS_EXPIRY, expires ? 1 : 0);
        putLong(record + VERSION, version);
        putLong(record + CREATED_AT, createdAtMs);
        putLong(record + UPDATED_AT, updatedAtMs);
        copyFromArray(body, 0, record + BODY, body.length);
        if (expires) {
            putLong(record + BODY + body.length, expiresAtMs);
        }
        return record;
    }

    /** Allocates a record from the remaining bytes of {@code image}, after validating them. */
    public static long createFromImage(Allocator allocator, ByteBuffer image, int dimension) {
        boolean expires = image.getChar() != 0;
        long version = image.getLong();
        long createdAtMs = image.getLong();
        long updatedAtMs = image.getLong();
        byte[] body = Buffers.readArray(image, image.remaining() - (expires ? Long.BYTES : 0));
        if (!MemoryBody.isWellFormed(body, dimension)) {
            throw new IllegalArgumentException("the memory with version " + version + " is malformed");
        }
        return create(allocator, body, version, createdAtMs, updatedAtMs, expires ? image.getLong() : NO_EXPIRY);
    }

    public static long getVersion(long record) {
        return getLong(record + VERSION);
    }

    public static long getCreatedAtMs(long record) {
        return getLong(record + CREATED_AT);
    }

    public static long getUpdatedAtMs(long record) {
        return getLong(record + UPDATED_AT);
    }

    public static boolean hasExpiry(long record) {
        return getUnsignedShort(record + HAS_EXPIRY) != 0;
    }

    public static long getExpiresAtMs(long record) {
        return hasExpiry(record) ? getLong(getBodyEnd(record)) : NO_EXPIRY;
    }

    public static long getIdAddress(long record) {
        return record + ID;
    }

    public static int getIdLength(long record) {
        return getUnsignedShort(record + BODY + MemoryBody.ID_LENGTH);
    }

    public static byte[] copyId(long record) {
        return readBytes(record + ID, getIdLength(record));
    }

    public static int getTagCount(long record) {
        return getUnsignedByte(record + BODY + MemoryBody.TAG_COUNT);
    }

    /** Returns the first tag, for the accessors of {@link Tags}. */
    public static long getFirstTag(long record) {
        return record + ID + getIdLength(record);
    }

    public static long getTextAddress(long record) {
        return getFirstTag(record) + getUnsignedShort(record + BODY + MemoryBody.TAGS_LENGTH);
    }

    public static int getTextLength(long record) {
        return getInt(record + BODY + MemoryBody.TEXT_LENGTH) & MemoryBody.TEXT_LENGTH_MASK;
    }

    public static long getMetadataAddress(long record) {
        return getTextAddress(record) + getTextLength(record);
    }

    public static int getMetadataLength(long record) {
        return getUnsignedShort(record + BODY + MemoryBody.METADATA_LENGTH);
    }

    public static long getVectorAddress(long record) {
        return getMetadataAddress(record) + getMetadataLength(record);
    }

    /** Returns the vector's length in bytes. */
    public static int getVectorLength(long record) {
        return getUnsignedShort(record + BODY + MemoryBody.DIMENSION) * Float.BYTES;
    }

    public static boolean hasVector(long record) {
        return getVectorLength(record) != 0;
    }

    public static byte[] copyBody(long record) {
        return readBytes(record + BODY, getBodyLength(record));
    }

    public static int getLogicalBytes(long record) {
        return MemoryBody.getLogicalBytes(getBodyLength(record), getTagCount(record));
    }

    public static long getImageAddress(long record) {
        return record + IMAGE;
    }

    public static int getImageLength(long record) {
        return BODY - IMAGE + getBodyLength(record) + (hasExpiry(record) ? Long.BYTES : 0);
    }

    public static int compareIds(long left, long right) {
        return compareBytes(left + ID, getIdLength(left), right + ID, getIdLength(right));
    }

    /** Compares in the order of a {@link VersionIndex}: by ascending version, then by descending id. */
    public static int compareVersionOrder(long first, long second) {
        int order = Long.compare(getVersion(first), getVersion(second));
        return order != 0 ? order : compareIds(second, first);
    }

    /** Loads the records' headers, which hold the lengths that the other prefetch methods need. */
    public static void prefetchHeaders(LongArrayList records, Prefetcher prefetcher) {
        for (int i = 0; i < records.size(); i++) {
            prefetcher.prefetchLine(records.getLong(i) + VERSION);
            prefetcher.prefetchLine(records.getLong(i) + ID);
        }
    }

    public static void prefetchVectors(LongArrayList records, Prefetcher prefetcher) {
        for (int i = 0; i < records.size(); i++) {
            long record = records.getLong(i);
            prefetcher.prefetchPrefix(getVectorAddress(record), getVectorLength(record));
        }
    }

    /** Loads the ids, the tags and the start of the texts. */
    public static void prefetchTexts(LongArrayList records, Prefetcher prefetcher) {
        for (int i = 0; i < records.size(); i++) {
            long record = records.getLong(i);
            prefetcher.prefetchPrefix(record + ID, (int) (getVectorAddress(record) - record - ID));
        }
    }

    /** Returns the namespace whose indexes refer to the record, or null if only pins do. */
    static long getNamespace(long record) {
        return getLong(record + NAMESPACE);
    }

    static void setNamespace(long record, long namespace) {
        putLong(record + NAMESPACE, namespace);
    }

    static int getVectorSlot(long record) {
        return getInt(record + VECTOR_SLOT);
    }

    static void setVectorSlot(long record, int slot) {
        putInt(record + VECTOR_SLOT, slot);
    }

    static long getExpiryPositionField(long record) {
        return getBodyEnd(record) + Long.BYTES;
    }

    /** Adds a reference. Only the writer thread changes reference counts. */
    static void retain(long record) {
        putShort(record + REFERENCE_COUNT, getUnsignedShort(record + REFERENCE_COUNT) + 1);
    }

    /** Drops a reference, and frees the record if it was the last. */
    static void release(Allocator allocator, long record) {
        int referenceCount = getUnsignedShort(record + REFERENCE_COUNT) - 1;
        putShort(record + REFERENCE_COUNT, referenceCount);
        if (referenceCount == 0) {
            allocator.free(record);
        }
    }

    private static long getBodyEnd(long record) {
        return getVectorAddress(record) + getVectorLength(record);
    }

    private static int getBodyLength(long record) {
        return (int) (getBodyEnd(record) - record - BODY);
    }
}
