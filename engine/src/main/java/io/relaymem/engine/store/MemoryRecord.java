package io.relaymem.engine.store;

import static io.relaymem.engine.offheap.NativeMemory.NULL;
import static io.relaymem.engine.offheap.NativeMemory.compareBytes;
import static io.relaymem.engine.offheap.NativeMemory.copyFromArray;
import static io.relaymem.engine.offheap.NativeMemory.copyFromBuffer;
import static io.relaymem.engine.offheap.NativeMemory.getInt;
import static io.relaymem.engine.offheap.NativeMemory.getLong;
import static io.relaymem.engine.offheap.NativeMemory.getUnsigned48;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedByte;
import static io.relaymem.engine.offheap.NativeMemory.getUnsignedShort;
import static io.relaymem.engine.offheap.NativeMemory.hashBytes;
import static io.relaymem.engine.offheap.NativeMemory.putByte;
import static io.relaymem.engine.offheap.NativeMemory.putInt;
import static io.relaymem.engine.offheap.NativeMemory.putLong;
import static io.relaymem.engine.offheap.NativeMemory.putShort;
import static io.relaymem.engine.offheap.NativeMemory.putUnsigned48;
import static io.relaymem.engine.offheap.NativeMemory.readBytes;

import io.relaymem.api.vector.VectorType;
import io.relaymem.engine.format.MemoryBody;
import io.relaymem.engine.format.StableHash;
import io.relaymem.engine.offheap.Allocator;
import io.relaymem.engine.offheap.NativeChecksum;
import io.relaymem.engine.offheap.Prefetcher;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The off-heap layout of one memory. A record is its address. Its image, which is what digests cover and snapshots
 * store, never changes; a write replaces the whole record.
 *
 * <pre>
 * namespace (6) | reference count (2) | vector slot (4) | reply checksum (4) | image | checksum (4)
 * image: flags (1) | version (6) | created (6) | updated (6) | body | expiry time (8, if it expires) | history
 * </pre>
 *
 * <p>The six high bits of the flags extend the version to 54 bits. Only a rewritten memory has a {@link VersionHistory}.
 * The checksums are set when the record enters its namespace. The reply checksum omits the vector and the history, so that
 * most recalls need not load them, and the other covers those. No file holds either. A record without a vector has its
 * checksum in place of the vector slot.
 */
public final class MemoryRecord {
    /** The expiry time of a memory that does not expire. */
    public static final long NO_EXPIRY = Long.MAX_VALUE;

    private static final int NAMESPACE = 0;
    private static final int REFERENCE_COUNT = 6;
    private static final int VECTOR_SLOT = 8;
    private static final int REPLY_CHECKSUM = 12;
    private static final int IMAGE = 16;
    private static final int FLAGS = IMAGE;
    private static final int VERSION = FLAGS + 1;
    private static final int CREATED_AT = VERSION + 6;
    private static final int UPDATED_AT = CREATED_AT + 6;
    private static final int BODY = UPDATED_AT + 6;

    private static final int HAS_EXPIRY = 1;
    private static final int HAS_HISTORY = 2;
    private static final int FLAG_BITS = 2;
    private static final int LOW_VERSION_BITS = 48;

    static final int ID_LENGTH = BODY + MemoryBody.ID_LENGTH;
    static final int ID = BODY + MemoryBody.HEADER_BYTES;

    /** Prefetching this much does not have to wait for the lengths in the header. */
    private static final int TYPICAL_RECORD_BYTES = 9 * Prefetcher.LINE_BYTES;

    private MemoryRecord() {}

    /**
     * Allocates a record with one reference.
     *
     * @param contentVersion equal to {@code version}, unless this is a refresh of {@code predecessor}
     * @param predecessor the record whose versions become the history, or null
     */
    public static long create(
            Allocator allocator,
            UnsafeBuffer body,
            long version,
            long contentVersion,
            long predecessor,
            long createdAtMs,
            long updatedAtMs,
            long expiresAtMs) {
        boolean expires = expiresAtMs != NO_EXPIRY;
        byte[] history = predecessor == NULL
                ? VersionHistory.EMPTY
                : VersionHistory.encodeSuccessor(predecessor, version, contentVersion);
        int historyOffset = BODY + body.capacity() + (expires ? Long.BYTES : 0);
        long record = allocator.allocate(historyOffset + history.length + getTrailerLength(body));
        putShort(record + REFERENCE_COUNT, 1);
        int flags = (expires ? HAS_EXPIRY : 0) | (predecessor == NULL ? 0 : HAS_HISTORY);
        putByte(record + FLAGS, flags | ((int) (version >>> LOW_VERSION_BITS) << FLAG_BITS));
        putUnsigned48(record + VERSION, version);
        putUnsigned48(record + CREATED_AT, createdAtMs);
        putUnsigned48(record + UPDATED_AT, updatedAtMs);
        copyFromBuffer(body, record + BODY);
        if (expires) {
            putLong(record + BODY + body.capacity(), expiresAtMs);
        }
        if (predecessor != NULL) {
            copyFromArray(history, 0, record + historyOffset, history.length);
        }
        return record;
    }

    /** Allocates a record from the remaining bytes of the heap buffer {@code image}, after validating them. */
    public static long createFromImage(Allocator allocator, ByteBuffer image, int dimension) {
        byte[] bytes = image.array();
        int start = image.arrayOffset() + image.position();
        int length = image.remaining();
        if (!isWellFormedImage(bytes, start, length, dimension)) {
            throw new IllegalArgumentException("malformed memory of " + length + " bytes for dimension " + dimension);
        }
        UnsafeBuffer header = new UnsafeBuffer(bytes, start + BODY - IMAGE, MemoryBody.HEADER_BYTES);
        long record = allocator.allocate(IMAGE + length + getTrailerLength(header));
        putShort(record + REFERENCE_COUNT, 1);
        copyFromArray(bytes, start, record + IMAGE, length);
        return record;
    }

    /** Returns a view of the body in the heap buffer {@code image}, or null if that is malformed. */
    public static @Nullable UnsafeBuffer findImageBody(ByteBuffer image, int dimension) {
        int start = image.arrayOffset() + image.position();
        if (!isWellFormedImage(image.array(), start, image.remaining(), dimension)) {
            return null;
        }
        UnsafeBuffer rest = new UnsafeBuffer(image.array(), start + BODY - IMAGE, image.remaining() - BODY + IMAGE);
        return new UnsafeBuffer(rest, 0, MemoryBody.decodeLength(rest));
    }

    /** Returns the index of the record's write, by which pins, snapshots, slot copies and lists order it. */
    public static long getVersion(long record) {
        return getUnsigned48(record + VERSION)
                | ((long) (getUnsignedByte(record + FLAGS) >>> FLAG_BITS) << LOW_VERSION_BITS);
    }

    /** Returns the version that clients see. It is below {@link #getVersion} if the last write was a refresh. */
    public static long getContentVersion(long record) {
        return getVersion(record) - getRefreshDistance(record);
    }

    /** Only a record that expires can have been refreshed, so the others need not load their history. */
    private static long getRefreshDistance(long record) {
        return (~getUnsignedByte(record + FLAGS) & (HAS_EXPIRY | HAS_HISTORY)) == 0
                ? VersionHistory.getRefreshDistance(getExpiryEnd(record))
                : 0;
    }

    public static long getCreatedAtMs(long record) {
        return getUnsigned48(record + CREATED_AT);
    }

    public static long getUpdatedAtMs(long record) {
        return getUnsigned48(record + UPDATED_AT);
    }

    public static boolean hasExpiry(long record) {
        return (getUnsignedByte(record + FLAGS) & HAS_EXPIRY) != 0;
    }

    public static long getExpiresAtMs(long record) {
        return hasExpiry(record) ? getLong(getBodyEnd(record)) : NO_EXPIRY;
    }

    /** Adds {@code shiftMs} to any expiry time of a record that has not entered a namespace. */
    static void shiftExpiry(long record, long shiftMs) {
        if (hasExpiry(record)) {
            putLong(getBodyEnd(record), getExpiresAtMs(record) + shiftMs);
        }
    }

    public static long getIdAddress(long record) {
        return record + ID;
    }

    public static int getIdLength(long record) {
        return getUnsignedShort(record + ID_LENGTH);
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
        return MemoryBody.getVectorBytes(getVectorFormat(record));
    }

    public static boolean hasVector(long record) {
        return getVectorFormat(record) != 0;
    }

    /** Returns whether the record has a float16 or int8 vector. */
    public static boolean hasCompactVector(long record) {
        return MemoryBody.isCompact(getVectorFormat(record));
    }

    public static VectorType getVectorType(long record) {
        return MemoryBody.getVectorType(getVectorFormat(record));
    }

    /** Returns 0 if the record has no vector. */
    public static int getDimension(long record) {
        return MemoryBody.getDimension(getVectorFormat(record));
    }

    /** Returns a view of the body, which is valid until the record is moved or freed. */
    public static UnsafeBuffer getBody(long record) {
        return new UnsafeBuffer(record + BODY, getBodyLength(record));
    }

    public static int getLogicalBytes(long record) {
        return MemoryBody.getLogicalBytes(getBodyLength(record), getTagCount(record));
    }

    public static long getImageAddress(long record) {
        return record + IMAGE;
    }

    public static int getImageLength(long record) {
        return (int) (getImageEnd(record) - getImageAddress(record));
    }

    /** Throws {@link DamagedStateException} if the image does not match the checksum. */
    public static void verifyChecksum(long record) {
        verifyReplyChecksum(record);
        long imageEnd = getImageEnd(record);
        if (computeEndChecksum(record, imageEnd) != getInt(getChecksumAddress(record, imageEnd))) {
            throw createDamageError(record);
        }
    }

    /** Like {@link #verifyChecksum}, for all fields but the vector and the history. */
    public static void verifyReplyChecksum(long record) {
        if (computeReplyChecksum(record) != getInt(record + REPLY_CHECKSUM)) {
            throw createDamageError(record);
        }
    }

    /** Returns the hash of the image, or throws {@link DamagedStateException} if it does not match the checksum. */
    public static long verifyImage(long record) {
        long imageHash = hashImage(record);
        // Second, so that it also detects a bit that flips before the hash has read it.
        verifyChecksum(record);
        return imageHash;
    }

    /** Sets the checksums of a new record, and returns the hash of its image. */
    static long initializeChecksums(long record) {
        putInt(record + REPLY_CHECKSUM, computeReplyChecksum(record));
        long imageEnd = getImageEnd(record);
        putInt(getChecksumAddress(record, imageEnd), computeEndChecksum(record, imageEnd));
        return hashImage(record);
    }

    public static int compareIds(long left, long right) {
        return compareBytes(left + ID, getIdLength(left), right + ID, getIdLength(right));
    }

    /** Compares in the order of a {@link VersionIndex}: by ascending version, then by descending id. */
    public static int compareVersionOrder(long first, long second) {
        int order = Long.compare(getVersion(first), getVersion(second));
        return order != 0 ? order : compareIds(second, first);
    }

    /** Loads the records' headers, ids and tags, and the start of their texts. */
    public static void prefetchReplyFields(LongArrayList records, Prefetcher prefetcher) {
        long[] elements = records.elements();
        prefetcher.loadFirstLines(elements, records.size());
        for (int i = 0; i < records.size(); i++) {
            prefetcher.loadEightLines(elements[i]);
        }
    }

    /** Loads the lengths of the records' fields. */
    public static void prefetchHeaders(LongArrayList records, Prefetcher prefetcher) {
        prefetcher.loadRanges(records.elements(), records.size(), ID);
    }

    /** Loads the records' headers, and then their histories. */
    public static void prefetchHistories(LongArrayList records, Prefetcher prefetcher) {
        for (int i = 0; i < records.size(); i++) {
            prefetcher.addRange(records.getLong(i), ID);
        }
        prefetcher.loadLines();
        for (int i = 0; i < records.size(); i++) {
            prefetcher.addLine(getExpiryEnd(records.getLong(i)));
        }
        prefetcher.loadLines();
    }

    /** Loads whole records, or the start of large ones. */
    public static void prefetchRecords(LongArrayList records, Prefetcher prefetcher) {
        long[] elements = records.elements();
        prefetcher.loadFirstLines(elements, records.size());
        for (int i = 0; i < records.size(); i++) {
            prefetcher.loadTwelveLines(elements[i]);
        }
    }

    static void prefetchCreation(Allocator allocator, int bodyLength, Prefetcher prefetcher) {
        allocator.prefetchAllocation(BODY + bodyLength + Integer.BYTES, prefetcher);
    }

    /** Loads the vectors, if they are too long for {@link #prefetchRecords}, which precedes this. */
    public static void prefetchLongVectors(LongArrayList records, int dimension, Prefetcher prefetcher) {
        if (dimension * Float.BYTES > TYPICAL_RECORD_BYTES / 2) {
            for (int i = 0; i < records.size(); i++) {
                prefetcher.loadRange(getVectorAddress(records.getLong(i)), getVectorLength(records.getLong(i)));
            }
        }
    }

    /** Queues a record that is about to be removed, and the allocator's header before it. */
    static void prefetchRemoval(long record, Prefetcher prefetcher) {
        prefetcher.addRange(record - Long.BYTES, TYPICAL_RECORD_BYTES);
    }

    /** Queues the end of a record, and the allocator's header after it. */
    static void prefetchEnd(long record, Prefetcher prefetcher) {
        prefetcher.addRange(Math.max(record, getBodyEnd(record) - 96), 5 * Prefetcher.LINE_BYTES / 2);
    }

    /** Returns the namespace whose indexes refer to the record, or null if only pins do. */
    public static long getNamespace(long record) {
        return getUnsigned48(record + NAMESPACE);
    }

    static void setNamespace(long record, long namespace) {
        putUnsigned48(record + NAMESPACE, namespace);
    }

    /** Returns the record's rank in an {@link ExpiryTree}. */
    static int getRank(long record) {
        return getInt(record + REPLY_CHECKSUM);
    }

    static int getVectorSlot(long record) {
        return getInt(record + VECTOR_SLOT);
    }

    static void setVectorSlot(long record, int slot) {
        putInt(record + VECTOR_SLOT, slot);
    }

    /** Returns the address of the {@link VersionHistory}, or null if the record has none. */
    static long getHistoryAddress(long record) {
        return (getUnsignedByte(record + FLAGS) & HAS_HISTORY) == 0 ? NULL : getExpiryEnd(record);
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

    private static boolean isWellFormedImage(byte[] bytes, int start, int length, int dimension) {
        if (length < ID - IMAGE) {
            return false;
        }
        int flags = bytes[start + FLAGS - IMAGE];
        int bodyStart = start + BODY - IMAGE;
        int bodyLength = MemoryBody.decodeLength(new UnsafeBuffer(bytes, bodyStart, MemoryBody.HEADER_BYTES));
        int historyStart = bodyStart + bodyLength + ((flags & HAS_EXPIRY) == 0 ? 0 : Long.BYTES);
        int end = start + length;
        return ((flags & HAS_HISTORY) == 0
                        ? historyStart == end
                        : VersionHistory.isWellFormed(bytes, historyStart, end))
                && MemoryBody.isWellFormed(new UnsafeBuffer(bytes, bodyStart, bodyLength), dimension);
    }

    private static int getTrailerLength(UnsafeBuffer body) {
        return MemoryBody.hasVector(body) ? Integer.BYTES : 0;
    }

    private static long getChecksumAddress(long record, long imageEnd) {
        return hasVector(record) ? imageEnd : record + VECTOR_SLOT;
    }

    /** The shortest image is as long as the shortest range of a checksum. */
    private static int computeEndChecksum(long record, long imageEnd) {
        long start = Math.min(getVectorAddress(record), imageEnd - NativeChecksum.MIN_BYTES);
        return NativeChecksum.computeChecksum(start, (int) (imageEnd - start));
    }

    private static int computeReplyChecksum(long record) {
        long image = getImageAddress(record);
        return NativeChecksum.computeChecksum(image, (int) (getVectorAddress(record) - image))
                ^ Long.hashCode(getExpiresAtMs(record) ^ getRefreshDistance(record));
    }

    private static DamagedStateException createDamageError(long record) {
        return new DamagedStateException(
                "the memory with version " + getVersion(record) + " does not match its checksum");
    }

    private static long hashImage(long record) {
        return hashBytes(StableHash.HASHER, getImageAddress(record), getImageLength(record));
    }

    private static long getImageEnd(long record) {
        long history = getHistoryAddress(record);
        return history == NULL ? getExpiryEnd(record) : history + VersionHistory.getEncodedLength(history);
    }

    private static long getExpiryEnd(long record) {
        return getBodyEnd(record) + (hasExpiry(record) ? Long.BYTES : 0);
    }

    private static int getVectorFormat(long record) {
        return getUnsignedShort(record + BODY + MemoryBody.VECTOR_FORMAT);
    }

    private static long getBodyEnd(long record) {
        return getVectorAddress(record) + getVectorLength(record);
    }

    public static int getBodyLength(long record) {
        return (int) (getBodyEnd(record) - record - BODY);
    }
}
